package dev.unpick.model.history;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a request stands among the orders to erase. Every call, result and posting that the request
 * leads to has the same era, however late it runs. An order's stamp is only its name here, and
 * later orders have higher ones. See journal/erasure-eras.md.
 *
 * @param heard the stamp of the last order that the request's partition had heard of. It is 1 for
 *     none, and 0 in what releases up to 0.7.0 began
 * @param clock 0 if the partition was in touch with the coordinator. Otherwise it may have missed
 *     orders, and only its clock value can keep the request from counting as earlier than those
 * @param reusesKey whether the request's own key had been erased
 * @param pending for a database's transaction, the stamps of orders that had been heard of, but
 *     which that database had yet to carry out
 * @param late hashes of the keys and handlers of the erased actions on the way from the request.
 *     Only this grows as the era is handed on
 */
public record Era(long heard, long clock, boolean reusesKey, List<Long> pending, List<Long> late) {
  public static final Codec<Era> CODEC = new Codec<>(Era::write, Era::read);

  /** What releases up to 0.7.0 stored has no era. */
  public static final Era UNRECORDED = new Era(0, 0, false);

  /** Before every order. */
  public static final Era FIRST = new Era(1, 0, false);

  public Era(long heard, long clock, boolean reusesKey) {
    this(heard, clock, reusesKey, List.of());
  }

  public Era(long heard, long clock, boolean reusesKey, List<Long> pending) {
    this(heard, clock, reusesKey, pending, List.of());
  }

  private static void write(Encoder out, Era era) {
    int flags = (era.reusesKey ? 1 : 0) | (era.late.isEmpty() ? 0 : 2);
    out.number(era.heard).number(era.clock).count(4 * era.pending.size() + flags);
    era.pending.forEach(out::number);
    if (!era.late.isEmpty()) {
      out.list(era.late, Encoder::fixed);
    }
  }

  private static Era read(Decoder in) {
    long heard = in.number();
    long clock = in.number();
    int packed = in.count();
    List<Long> pending =
        packed < 4 ? List.of() : Stream.generate(in::number).limit(packed / 4).toList();
    List<Long> late = (packed & 2) == 0 ? List.of() : in.list(Decoder::fixed);
    return new Era(heard, clock, (packed & 1) != 0, pending, late);
  }

  /** The same, for what comes of an erased action with this hash. */
  Era past(long erased) {
    return new Era(
        heard, clock, reusesKey, pending, Stream.concat(late.stream(), Stream.of(erased)).toList());
  }

  /** The era that begins with an order. A stamp of 0 stands for no order. */
  public static Era after(long stamp) {
    return stamp == 0 ? FIRST : new Era(stamp, 0, false);
  }

  public boolean isRecorded() {
    return heard != 0 || clock != 0;
  }

  /** This era, or if none was recorded, a stand-in from the action that came first. */
  public Era orThatOf(Position cause) {
    return isRecorded() ? this : new Era(0, cause.clock(), false);
  }

  /** Whether the request came before an order, which deleted a key's rows at a position. */
  public boolean precedes(long stamp, Position erasure) {
    return (heard < stamp && clock < Math.min(stamp, erasure.clock())) || pending.contains(stamp);
  }
}
