package dev.unpick.core.link;

import dev.unpick.core.books.BookMessage;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The frames from one group to another in one drain.
 *
 * @param stamps null if the frames are all {@linkplain Frame.Early early}, or about pages
 */
public record Envelope(int from, @Nullable Stamps stamps, List<Frame> frames) {
  private static final int FORMAT = 4;
  private static final int FETCH = 2;
  private static final int BOOKS = 40;

  public static final Codec<Envelope> CODEC =
      new Codec<>(
          (out, e) ->
              out.number(FORMAT)
                  .number(e.from)
                  .optional(e.stamps, Stamps::write)
                  .list(e.frames, Envelope::writeFrame),
          in ->
              new Envelope(
                  in.expectFormat("message", FORMAT).count(),
                  in.optional(Stamps::read),
                  in.list(Envelope::readFrame)));

  /**
   * The two histories that a message rests on.
   *
   * @param own how far the sender's has got
   * @param lastActions the last of that leader's batches with any action in it, or 0
   * @param earlier some of its earlier leaders, with batches of theirs that it has
   * @param disowned what the receiver had heard from a lost history, once the sender allows for
   *     that
   * @param heard the last that the sender has taken from the receiver
   */
  public record Stamps(
      Stamp own, long lastActions, List<Stamp> earlier, Stamp disowned, Stamp heard) {
    /** Whether the sender's history has all that a stamp of an earlier leader covers. */
    public boolean follow(Stamp stamp) {
      return stamp.equals(Stamp.NONE) || earlier.stream().anyMatch(end -> end.covers(stamp));
    }

    private static void write(Encoder out, Stamps stamps) {
      BiConsumer<Encoder, Stamp> stamp = Stamp.CODEC.writer();
      stamp.accept(out, stamps.own);
      stamp.accept(out.number(stamps.lastActions).list(stamps.earlier, stamp), stamps.disowned);
      stamp.accept(out, stamps.heard);
    }

    private static Stamps read(Decoder in) {
      Function<Decoder, Stamp> stamp = Stamp.CODEC.reader();
      return new Stamps(
          stamp.apply(in), in.number(), in.list(stamp), stamp.apply(in), stamp.apply(in));
    }
  }

  public Envelope(int from, List<Frame> early) {
    this(from, null, early);
  }

  /** Whether an encoded message needs no commit, and begins with a fetch. It reads a few bytes. */
  public static boolean isLookUp(byte[] message) {
    return isUnstamped(message, FETCH);
  }

  /**
   * Whether a partition's encoded message says that it has kept some pages. All that the
   * coordinator sends waits for those, so they must not queue behind reports.
   */
  public static boolean isAboutKeptPages(byte[] message) {
    return isUnstamped(message, BOOKS) && !isFromCoordinator(message);
  }

  private static boolean isFromCoordinator(byte[] message) {
    return new Decoder(message).expectFormat("message", FORMAT).count() == Catalog.COORDINATOR;
  }

  private static boolean isUnstamped(byte[] message, int firstTag) {
    var in = new Decoder(message);
    try {
      return in.number() == FORMAT
          && in.count() >= 0
          && !in.flag()
          && in.count() > 0
          && in.number() == firstTag;
    } catch (IllegalArgumentException _) {
      return false; // Whoever decodes it says what is wrong.
    }
  }

  private static void writeFrame(Encoder out, Frame frame) {
    switch (frame) {
      case Frame.Packet f -> out.number(0).number(f.epoch()).number(f.number()).bytes(f.messages());
      case Frame.Ack f -> out.number(1).number(f.epoch()).number(f.number());
      case Frame.Fetch f ->
          out.number(FETCH)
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
                  (o, s) ->
                      o.number(s.epoch()).mask(s.wrong()).mask(s.circulating()).flag(s.sealed()));
      case Frame.Control f -> out.number(4).bytes(f.bytes()).bytes(f.lineage());
      case Frame.Recall f -> out.number(13).bytes(f.bytes());
      case Frame.Gossip f -> out.number(6).bytes(f.bytes());
      case Frame.Inquiry f -> out.number(7).bytes(f.bytes());
      case Frame.Review f -> out.number(31).bytes(f.bytes());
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
              .flag(f.skipped())
              .optional(f.lost(), HistoryLost.CODEC.writer());
      case Frame.Ping _ -> out.number(14);
      case Frame.Unchanged f ->
          ControlCodec.VERSION
              .writer()
              .accept(out.number(32).number(f.clock()).number(f.pinClock()), f.last());
      case Frame.Missed _ -> out.number(33);
      case Frame.Store _ -> out.number(34);
      case Frame.Books f -> BookMessage.write(out.number(BOOKS), f.message());
      case Frame.Relayed f -> RelayMessage.write(out.number(30), f.message());
      case Frame.Callers f -> out.number(17).number(f.page()).list(f.callers(), Encoder::position);
      case Frame.LostCallers f ->
          out.number(18).number(f.page()).list(f.callers(), Encoder::position);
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
      case FETCH ->
          new Frame.Fetch(in.number(), in.row(), in.mask(), in.mask(), in.number(), in.number());
      case 3 ->
          new Frame.Fetched(
              in.number(),
              in.number(),
              in.cells(),
              in.mask(),
              in.list(i -> new Frame.Suspicion(i.number(), i.mask(), i.mask(), i.flag())));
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
              in.flag(),
              in.optional(HistoryLost.CODEC.reader()));
      case 11 -> new Frame.MissingCalls(in.number());
      case 12 ->
          new Frame.FoundCalls(
              in.number(), in.number(), in.list(Delivery.CODEC.reader()), in.number());
      case 13 -> new Frame.Recall(in.bytes());
      case 14 -> new Frame.Ping();
      case 17 -> new Frame.Callers(in.number(), in.list(Decoder::position));
      case 18 -> new Frame.LostCallers(in.number(), in.list(Decoder::position));
      case 30 -> new Frame.Relayed(RelayMessage.read(in));
      case 31 -> new Frame.Review(in.bytes());
      case 32 -> {
        long clock = in.number();
        long pinClock = in.number();
        yield new Frame.Unchanged(ControlCodec.VERSION.reader().apply(in), clock, pinClock);
      }
      case 33 -> new Frame.Missed();
      case 34 -> new Frame.Store();
      case BOOKS -> new Frame.Books(BookMessage.read(in));
      default -> throw Decoder.unknown("frame", tag);
    };
  }
}
