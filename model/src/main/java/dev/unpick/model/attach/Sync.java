package dev.unpick.model.attach;

import dev.unpick.model.api.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an adapter tells its partition. All of it is safe to repeat.
 *
 * @param journal tells this installation in a database from every other
 * @param enforced the {@link Synced#revocations} that the database enforces, once all that was
 *     committed before then has been recorded. At first -1
 * @param tables those of the entries that the partition may not know
 * @param entries with consecutive numbers
 * @param current the journal has nothing after them
 * @param outcomes of steps
 * @param room for how many more steps
 * @param anew the adapter has started, so the steps that were fetched before have no answer coming
 * @param detach the journal is being removed, so no repair is to wait for it until an adapter
 *     starts
 * @param reached with outcomes: a journal that has this entry has their undos
 * @param blocks the principals whom the database refuses, if it says so
 * @param lostAfter the journal has lost what followed this entry. It asks for the steps that it had
 *     confirmed since, and its outcomes say which of those stand
 */
public record Sync(
    long journal,
    long enforced,
    List<Shape> tables,
    List<Entry> entries,
    boolean current,
    List<Exposure> exposures,
    List<Ended> outcomes,
    int room,
    boolean anew,
    boolean detach,
    @Nullable Mark reached,
    @Nullable List<String> blocks,
    @Nullable Long lostAfter) {

  /** Not 0, at which nobody is revoked: the database may have blocks that a restore has lost. */
  public static final long NO_VERSION = -1;

  /** To ask who the cluster is and whom it blocks, whichever journal it follows. */
  public static final long NO_JOURNAL = 0;

  /** An entry, with the time that tells it from one that took its number after a loss. */
  public record Mark(long number, long micros) {}

  /**
   * A transaction, or one part of it.
   *
   * @param principal empty if the adapter itself made it, to undo others
   * @param parents the rows that its rows refer to
   * @param beganMicros when the transaction began, if that is known
   */
  public record Entry(
      long number,
      long xid,
      int part,
      boolean last,
      long micros,
      String principal,
      List<String> via,
      List<String> receipts,
      List<RowChange> rows,
      List<RowName> parents,
      @Nullable Long beganMicros,
      @Nullable List<Alias> aliases) {}

  /**
   * A name by which later entries' parents may mean a row that an entry has written.
   *
   * @param row it has cells only if its table has no key
   */
  public record Alias(RowName name, RowChange row) {}

  /**
   * What became of a {@link Synced.Step}.
   *
   * @param undo the step, if it was carried out
   */
  public record Ended(String effect, int attempt, Outcome outcome, Synced.@Nullable Step undo) {
    public static Ended of(Synced.Step step, Outcome outcome) {
      return new Ended(
          step.effect(), step.attempt(), outcome, outcome.isCarriedOut() ? step : null);
    }
  }

  public static Sync feeding(
      long journal, long enforced, List<Shape> tables, List<Entry> entries, boolean current) {
    return new Sync(
        journal, enforced, tables, entries, current, List.of(), List.of(), 0, false, false, null,
        null, null);
  }

  /** It reports nothing. */
  public static Sync asking(long journal) {
    return feeding(journal, NO_VERSION, List.of(), List.of(), false);
  }

  public static Sync undoing(
      long journal, List<Exposure> exposures, List<Ended> outcomes, int room, boolean anew) {
    return new Sync(
        journal, 0, List.of(), List.of(), false, exposures, outcomes, room, anew, false, null, null,
        null);
  }

  public static Sync blocking(long journal, List<String> blocks) {
    return new Sync(
        journal,
        NO_VERSION,
        List.of(),
        List.of(),
        false,
        List.of(),
        List.of(),
        0,
        false,
        false,
        null,
        blocks,
        null);
  }

  public static Sync losing(long journal, long after, List<Ended> outcomes) {
    return new Sync(
        journal,
        NO_VERSION,
        List.of(),
        List.of(),
        false,
        List.of(),
        outcomes,
        0,
        false,
        false,
        null,
        null,
        after);
  }

  public static Sync detaching() {
    return new Sync(
        0, 0, List.of(), List.of(), false, List.of(), List.of(), 0, false, true, null, null, null);
  }

  public Sync reaching(Mark mark) {
    return new Sync(
        journal, enforced, tables, entries, current, exposures, outcomes, room, anew, detach, mark,
        blocks, lostAfter);
  }
}
