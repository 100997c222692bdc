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
    @Nullable Mark reached) {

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
      @Nullable Long beganMicros) {}

  /** What became of a {@link Synced.Step}. */
  public record Ended(String effect, int attempt, Outcome outcome) {}

  public static Sync feeding(
      long journal, long enforced, List<Shape> tables, List<Entry> entries, boolean current) {
    return new Sync(
        journal, enforced, tables, entries, current, List.of(), List.of(), 0, false, false, null);
  }

  /** It reports nothing. */
  public static Sync asking(long journal) {
    return feeding(journal, NO_VERSION, List.of(), List.of(), false);
  }

  public static Sync undoing(
      long journal, List<Exposure> exposures, List<Ended> outcomes, int room, boolean anew) {
    return new Sync(
        journal, 0, List.of(), List.of(), false, exposures, outcomes, room, anew, false, null);
  }

  public static Sync detaching() {
    return new Sync(0, 0, List.of(), List.of(), false, List.of(), List.of(), 0, false, true, null);
  }

  public Sync reaching(Mark mark) {
    return new Sync(
        journal, enforced, tables, entries, current, exposures, outcomes, room, anew, detach, mark);
  }
}
