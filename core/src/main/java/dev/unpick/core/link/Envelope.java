package dev.unpick.core.link;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/** The frames from one group to another in one drain. */
public record Envelope(int from, List<Frame> frames) {
  private static final int FORMAT = 1;
  private static final int RETIRED_HINT = 5;

  public static final Codec<Envelope> CODEC = new Codec<>(Envelope::write, Envelope::read);

  /** Hints follow the counted frames, where release 0.1.0, whose hints differ, does not look. */
  private static void write(Encoder out, Envelope envelope) {
    var counted = new ArrayList<>(envelope.frames);
    counted.removeIf(Frame.Hint.class::isInstance);
    out.number(FORMAT).number(envelope.from).list(counted, Envelope::writeFrame);
    for (Frame frame : envelope.frames) {
      if (frame instanceof Frame.Hint) {
        writeFrame(out, frame);
      }
    }
  }

  private static Envelope read(Decoder in) {
    int from = in.expectFormat("message", FORMAT).count();
    var frames = new ArrayList<Frame>();
    for (int counted = in.length(); counted > 0 || in.hasMore(); counted--) {
      int tag = in.count();
      if (tag == RETIRED_HINT) {
        skipRetiredHint(in);
      } else {
        frames.add(readFrame(tag, in));
      }
    }
    return new Envelope(from, frames);
  }

  private static void skipRetiredHint(Decoder in) {
    in.number();
    in.number();
    in.number();
    in.bytes();
  }

  private static void writeFrame(Encoder out, Frame frame) {
    switch (frame) {
      case Frame.Packet f -> out.number(0).number(f.epoch()).number(f.number()).bytes(f.messages());
      case Frame.Ack f -> out.number(1).number(f.epoch()).number(f.number());
      case Frame.Fetch f ->
          out.number(2)
              .number(f.id())
              .row(f.row())
              .mask(f.mask())
              .number(f.readClock())
              .number(f.clock());
      case Frame.Fetched f ->
          out.number(3)
              .number(f.id())
              .number(f.clock())
              .cells(f.values())
              .list(
                  f.suspicions(), (o, s) -> o.number(s.epoch()).mask(s.wrong()).mask(s.awaited()));
      case Frame.Control f -> out.number(4).bytes(f.bytes());
      case Frame.Hint f -> out.number(6).number(f.epoch()).bytes(f.signal());
    }
  }

  private static Frame readFrame(int tag, Decoder in) {
    return switch (tag) {
      case 0 -> new Frame.Packet(in.number(), in.number(), in.bytes());
      case 1 -> new Frame.Ack(in.number(), in.number());
      case 2 -> new Frame.Fetch(in.number(), in.row(), in.mask(), in.number(), in.number());
      case 3 ->
          new Frame.Fetched(
              in.number(),
              in.number(),
              in.cells(),
              in.list(i -> new Frame.Suspicion(i.number(), i.mask(), i.mask())));
      case 4 -> new Frame.Control(in.bytes());
      case 6 -> new Frame.Hint(in.number(), in.bytes());
      default -> throw Decoder.unknown("frame", tag);
    };
  }
}
