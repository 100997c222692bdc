package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Sums of hashes of what one draft changes in one partition. Live traffic only adds later actions,
 * so two drafts of a plan can be compared up to a clock value.
 *
 * @param compared ends where the plan's last draft did
 * @param settled ends where nothing is left to draft
 * @param pending takes its place once that is true of it
 */
public record Digests(Sum compared, Sum settled, Sum pending, Sum all) {
  public static final Digests NONE = new Digests(Sum.NONE, Sum.NONE, Sum.NONE, Sum.NONE);
  public static final Codec<Digests> CODEC =
      new Codec<>(
          (out, it) -> it.sums().forEach(sum -> out.number(sum.through).signed(sum.hash)),
          in -> new Digests(read(in), read(in), read(in), read(in)));

  /** That of the actions up to a clock value. */
  public record Sum(long through, long hash) {
    static final Sum NONE = new Sum(0, 0);

    private Sum plus(long clock, long change) {
      return clock <= through ? new Sum(through, hash + change) : this;
    }
  }

  private static Sum read(Decoder in) {
    return new Sum(in.number(), in.signed());
  }

  private Stream<Sum> sums() {
    return Stream.of(compared, settled, pending, all);
  }

  /** Those of an empty draft. */
  public static Digests comparedThrough(long clock) {
    return new Digests(new Sum(clock, 0), Sum.NONE, Sum.NONE, Sum.NONE);
  }

  public Digests plus(long clock, long change) {
    return new Digests(
        compared.plus(clock, change),
        settled.plus(clock, change),
        pending.plus(clock, change),
        new Sum(Math.max(all.through, clock), all.hash + change));
  }

  /** Nothing before a clock value is left to draft anywhere. */
  public Digests draftedBefore(long clock) {
    return pending.through < clock && pending.through < all.through
        ? new Digests(compared, pending, all, all)
        : this;
  }

  /** The sum that comes closest to a clock value without passing it. */
  public Sum upTo(long clock) {
    return all.through <= clock
        ? new Sum(clock, all.hash)
        : sums()
            .filter(it -> it.through <= clock)
            .max(Comparator.comparingLong(Sum::through))
            .orElse(Sum.NONE);
  }
}
