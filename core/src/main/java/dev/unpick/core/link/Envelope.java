package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/** The frames from one group to another in one drain. */
public record Envelope(int from, List<Frame> frames) {
  private static final int FORMAT = 3;

  public static final Codec<Envelope> CODEC =
      new Codec<>(
          (out, e) -> out.number(FORMAT).number(e.from).list(e.frames, Envelope::writeFrame),
          in ->
              new Envelope(
                  in.expectFormat("message", FORMAT).count(), in.list(Envelope::readFrame)));

  private static void writeFrame(Encoder out, Frame frame) {
    switch (frame) {
      case Frame.Packet f -> out.number(0).number(f.epoch()).number(f.number()).bytes(f.messages());
      case Frame.Ack f -> out.number(1).number(f.epoch()).number(f.number());
      case Frame.Fetch f ->
          out.number(2)
              .number(f.id())
              .row(f.row())
              .mask(f.mask())
              .mask(f.watched())
              .number(f.readClock())
              .number(f.clock());
      case Frame.Fetched f ->
          out.number(3)
              .number(f.id())
              .number(f.clock())
              .cells(f.values())
              .mask(f.withheld())
              .list(
                  f.suspicions(),
                  (o, s) -> o.number(s.epoch()).mask(s.wrong()).mask(s.circulating()));
      case Frame.Control f -> out.number(4).bytes(f.bytes()).bytes(f.lineage());
      case Frame.Recall f -> out.number(13).bytes(f.bytes());
      case Frame.Gossip f -> out.number(6).bytes(f.bytes());
      case Frame.Inquiry f -> out.number(7).bytes(f.bytes());
      case Frame.Peek f -> out.number(8).number(f.id()).row(f.row());
      case Frame.Preview f -> out.number(9).number(f.id()).row(f.row()).cells(f.values());
      case Frame.Hint f -> out.number(5).number(f.epoch()).bytes(f.signal());
      case Frame.Align f ->
          out.number(10)
              .number(f.epoch())
              .signed(f.question())
              .signed(f.answers())
              .number(f.acknowledged())
              .number(f.received())
              .optional(f.lostAfter(), Encoder::number);
      case Frame.Resumed f -> out.number(19).number(f.clock());
      case Frame.Stamped f -> Stamp.CODEC.writer().accept(out.number(14), f.stamp());
      case Frame.Challenge f -> Stamp.CODEC.writer().accept(out.number(15), f.heard());
      case Frame.Vouch f -> {
        Stamp.CODEC.writer().accept(out.number(16), f.heard());
        Stamp.CODEC.writer().accept(out, f.own());
      }
      case Frame.Relayed f -> RelayMessage.write(out.number(30), f.message());
      case Frame.Callers f -> out.number(17).number(f.page()).list(f.clocks(), Encoder::number);
      case Frame.LostCallers f -> out.number(18).number(f.page()).list(f.clocks(), Encoder::number);
      case Frame.MissingCalls f -> out.number(11).number(f.afterClock());
      case Frame.FoundCalls f ->
          out.number(12)
              .number(f.afterClock())
              .number(f.throughClock())
              .list(f.calls(), Delivery.CODEC.writer())
              .number(f.packets());
    }
  }

  private static Frame readFrame(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Frame.Packet(in.number(), in.number(), in.bytes());
      case 1 -> new Frame.Ack(in.number(), in.number());
      case 2 ->
          new Frame.Fetch(in.number(), in.row(), in.mask(), in.mask(), in.number(), in.number());
      case 3 ->
          new Frame.Fetched(
              in.number(),
              in.number(),
              in.cells(),
              in.mask(),
              in.list(i -> new Frame.Suspicion(i.number(), i.mask(), i.mask())));
      case 4 -> new Frame.Control(in.bytes(), in.bytes());
      case 5 -> new Frame.Hint(in.number(), in.bytes());
      case 6 -> new Frame.Gossip(in.bytes());
      case 7 -> new Frame.Inquiry(in.bytes());
      case 8 -> new Frame.Peek(in.number(), in.row());
      case 9 -> new Frame.Preview(in.number(), in.row(), in.cells());
      case 10 ->
          new Frame.Align(
              in.number(),
              in.signed(),
              in.signed(),
              in.number(),
              in.number(),
              in.optional(Decoder::number));
      case 11 -> new Frame.MissingCalls(in.number());
      case 12 ->
          new Frame.FoundCalls(
              in.number(), in.number(), in.list(Delivery.CODEC.reader()), in.number());
      case 13 -> new Frame.Recall(in.bytes());
      case 14 -> new Frame.Stamped(Stamp.CODEC.reader().apply(in));
      case 15 -> new Frame.Challenge(Stamp.CODEC.reader().apply(in));
      case 16 -> new Frame.Vouch(Stamp.CODEC.reader().apply(in), Stamp.CODEC.reader().apply(in));
      case 17 -> new Frame.Callers(in.number(), in.list(Decoder::number));
      case 18 -> new Frame.LostCallers(in.number(), in.list(Decoder::number));
      case 19 -> new Frame.Resumed(in.number());
      case 30 -> new Frame.Relayed(RelayMessage.read(in));
      default -> throw Decoder.unknown("frame", tag);
    };
  }
}
