package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a partition is told so that the fields which have switched in an {@link Outage} stay final,
 * also once the absent partitions are back.
 *
 * @param missed the rounds that were cleared before this partition was deployed, oldest first. It
 *     guards their reach as if it had taken part
 * @param deferred the partitions that are up, but count as absent in this round because they are
 *     catching up. Their packets wait until it is over, or the others could never come to rest
 * @param awaited it is told of these also if their code leaves no room for a round
 */
public record Guarding(List<Outage> missed, Set<Integer> deferred, Awaited awaited) {
  public static final Guarding NONE = new Guarding(List.of(), Set.of(), Awaited.NONE);

  /**
   * The silent partitions while the repair is held up, and from when they may have yet to draft.
   */
  public record Awaited(Set<Integer> partitions, long since) {
    public static final Awaited NONE = new Awaited(Set.of(), 0);
  }

  public static final Codec<Guarding> CODEC =
      new Codec<>(
          (out, it) ->
              out.list(it.missed, Outage.CODEC.writer())
                  .list(it.deferred, Encoder::count)
                  .list(it.awaited.partitions, Encoder::count)
                  .number(it.awaited.since),
          in ->
              new Guarding(
                  in.list(Outage.CODEC.reader()),
                  new TreeSet<>(in.list(Decoder::count)),
                  new Awaited(new TreeSet<>(in.list(Decoder::count)), in.number())));
}
