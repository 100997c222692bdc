package dev.unpick.model.history;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;

/**
 * Where a request stands among the orders to erase. Every call, result and posting that the request
 * leads to has the same era, however late it runs. No clock is compared: an order's stamp is only
 * its name, and later orders have higher ones. See journal/erasure-eras.md.
 *
 * @param value the stamp of the last order that the request's partition had heard of. Releases up
 *     to 0.7.0 recorded none, so what they began has the negated clock value of its earliest known
 *     action
 */
public record Era(long value) {
  public static final Codec<Era> CODEC =
      new Codec<>((out, era) -> out.signed(era.value), in -> new Era(in.signed()));

  /** What releases up to 0.7.0 stored has no era. */
  public static final Era UNRECORDED = new Era(0);

  /** Before every order. */
  public static final Era FIRST = new Era(1);

  /** The era that begins with an order. A stamp of 0 stands for no order. */
  public static Era after(long stamp) {
    return stamp == 0 ? FIRST : new Era(stamp);
  }

  public boolean isRecorded() {
    return value != 0;
  }

  /** This era, or if none was recorded, a stand-in from the action that came first. */
  public Era orThatOf(Position cause) {
    return isRecorded() ? this : new Era(-cause.clock());
  }

  /** Whether the request came before an order, which deleted a key's rows at a position. */
  public boolean precedes(long stamp, Position erasure) {
    return value > 0 ? value < stamp : -value < Math.min(stamp, erasure.clock());
  }

  /** Whether the request's partition had heard of more orders than those of another era. */
  public boolean isAfter(Era other) {
    return value > other.value;
  }
}
