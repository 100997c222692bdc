package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;

/**
 * What partitions must know of decisions and lists whose history has expired.
 *
 * @param before a decision about an action before this clock value can no longer be answered
 * @param repair the one whose question lists what lapses
 * @param listsFrom open questions need the lists that have changed since this clock value
 */
public record Lapse(long before, long repair, long listsFrom) {
  public static final Lapse NONE = new Lapse(0, 0, 0);

  static final Codec<Lapse> CODEC =
      new Codec<>(
          (out, it) -> out.number(it.before).number(it.repair).number(it.listsFrom),
          in -> new Lapse(in.number(), in.number(), in.number()));
}
