package dev.unpick.model.attach;

import dev.unpick.model.api.ErasureCommand;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partition's answer to a {@link Sync}.
 *
 * @param journal the one that it records, or recorded last. At first 0
 * @param number of the last entry that is recorded, or 0
 * @param micros that entry's time, by which a journal that was restored can be told
 * @param revocations a version of who is revoked
 * @param blocked the principals, unless that version is enforced already
 * @param oldest no repair can reach an entry before this one
 * @param claim tells this cluster from any other that has been shown the same journal
 * @param history changes whenever the partition has lost some of its history. At first 0
 * @param reached the last {@link Sync#reached}
 * @param erasing no entry after its deletes may be reported until it has gone from here
 * @param erasuresFrom no order to erase with an earlier stamp is given again. Null if that is not
 *     known
 * @param found for a {@link Sync#search}
 * @param heard the stamp of the last order to erase. Null if the partition may have missed one
 */
public record Synced(
    long journal,
    long number,
    long micros,
    long revocations,
    @Nullable List<String> blocked,
    long oldest,
    List<Step> steps,
    long claim,
    long history,
    Sync.@Nullable Mark reached,
    @Nullable Erasing erasing,
    @Nullable Long erasuresFrom,
    RowSearch.@Nullable Found found,
    @Nullable Long heard) {

  /** The number of the last entry that it has of some journal. */
  public long numberIn(long other) {
    return other == journal ? number : 0;
  }

  /**
   * An order to erase. Once all its rows have been named, it has no tables.
   *
   * @param named how many have been
   * @param doubtful true if another installation may have carried it out
   * @param recorded the names of all tables that have been recorded, by the ids of their shapes
   */
  public record Erasing(
      ErasureCommand.Part part,
      long named,
      @Nullable Boolean doubtful,
      @Nullable Map<Long, String> recorded) {}

  /** To make something stand in the database, or to end that, once for each key. */
  public record Step(
      String effect, int attempt, long repair, String key, boolean ends, Attached.Stands what) {
    Step withoutValues() {
      return what.values() == null
          ? this
          : new Step(
              effect,
              attempt,
              repair,
              key,
              ends,
              new Attached.Stands(
                  what.journal(), what.number(), what.part(), what.last(), null, List.of()));
    }
  }
}
