package dev.unpick.model.attach;

import dev.unpick.model.api.Outcome;
import java.util.List;
import java.util.Map;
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
 * @param unrecorded with the blocks: some tables that the installation has no right to record
 * @param history the {@link Synced#history} that its entries and its room are meant for
 * @param search it only asks for this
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
    @Nullable Long lostAfter,
    @Nullable String unrecorded,
    @Nullable Erased erased,
    @Nullable Long history,
    @Nullable RowSearch search) {

  /** Not 0, at which nobody is revoked: the database may have blocks that a restore has lost. */
  public static final long NO_VERSION = -1;

  /** To ask who the cluster is and whom it blocks, whichever journal it follows. */
  public static final long NO_JOURNAL = 0;

  /**
   * What a {@link Synced.Erasing} has come to.
   *
   * @param names of some rows, after those that have been named. None once all have been
   * @param rows how many it has deleted
   * @param rowless how many times a key had none in a table
   * @param heirs those of the names under which other rows have since been inserted
   */
  public record Erased(
      long stamp,
      long from,
      List<RowName> names,
      long rows,
      int rowless,
      List<String> refusals,
      @Nullable List<Heir> heirs) {}

  /** An erased row's key, and the numbers of the entries that have since inserted others there. */
  public record Heir(RowName row, List<Long> inserts) {}

  /** An entry, with the time that tells it from one that took its number after a loss. */
  public record Mark(long number, long micros) {}

  /**
   * A transaction, or one part of it.
   *
   * @param principal empty if the adapter itself made it, to undo others
   * @param parents the rows that its rows refer to
   * @param beganMicros when the transaction began, if that is known
   * @param dropped by the ids of its parents' tables, the slots that they had lost by then
   * @param ruled with no derivation tried yet, and no children
   * @param again true if another cluster, or a history that is lost, may have sent its rows. For an
   *     undo, if such a one has ordered it
   * @param visibleMicros for an undo, a time by which it had been committed, if that is known
   * @param heard if it has been recorded before, the {@link Synced#heard} of that time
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
      @Nullable List<Alias> aliases,
      @Nullable Map<Long, List<Integer>> dropped,
      @Nullable Ruled ruled,
      @Nullable Sources sources,
      @Nullable Boolean again,
      @Nullable Long visibleMicros,
      @Nullable Long heard) {}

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
          step.effect(),
          step.attempt(),
          outcome,
          outcome.isCarriedOut() ? step.withoutValues() : null);
    }
  }

  public static Sync feeding(
      long journal,
      long enforced,
      List<Shape> tables,
      List<Entry> entries,
      boolean current,
      @Nullable Erased erased) {
    var draft = new Draft(journal, enforced);
    draft.tables = tables;
    draft.entries = entries;
    draft.current = current;
    draft.erased = erased;
    return draft.build();
  }

  /** It reports nothing. */
  public static Sync asking(long journal) {
    return new Draft(journal, NO_VERSION).build();
  }

  public static Sync undoing(
      long journal, List<Exposure> exposures, List<Ended> outcomes, int room, boolean anew) {
    var draft = new Draft(journal, 0);
    draft.exposures = exposures;
    draft.outcomes = outcomes;
    draft.room = room;
    draft.anew = anew;
    return draft.build();
  }

  public static Sync blocking(long journal, List<String> blocks, String unrecorded) {
    var draft = new Draft(journal, NO_VERSION);
    draft.blocks = blocks;
    draft.unrecorded = unrecorded;
    return draft.build();
  }

  public static Sync losing(long journal, long after, List<Ended> outcomes) {
    var draft = new Draft(journal, NO_VERSION);
    draft.outcomes = outcomes;
    draft.lostAfter = after;
    return draft.build();
  }

  public static Sync searching(long journal, RowSearch search) {
    var draft = new Draft(journal, NO_VERSION);
    draft.search = search;
    return draft.build();
  }

  public static Sync detaching() {
    var draft = new Draft(NO_JOURNAL, 0);
    draft.detach = true;
    return draft.build();
  }

  /** An adapter is about to serve. */
  public static Sync starting(long journal) {
    var draft = new Draft(journal, NO_VERSION);
    draft.anew = true;
    return draft.build();
  }

  public Sync reaching(Mark mark) {
    return with(mark, history);
  }

  public Sync meantFor(long partitionHistory) {
    return with(reached, partitionHistory);
  }

  private Sync with(@Nullable Mark mark, @Nullable Long meant) {
    return new Sync(
        journal,
        enforced,
        tables,
        entries,
        current,
        exposures,
        outcomes,
        room,
        anew,
        detach,
        mark,
        blocks,
        lostAfter,
        unrecorded,
        erased,
        meant,
        search);
  }

  /** It starts with nothing to say. */
  private static final class Draft {
    final long journal;
    final long enforced;
    List<Shape> tables = List.of();
    List<Entry> entries = List.of();
    boolean current;
    List<Exposure> exposures = List.of();
    List<Ended> outcomes = List.of();
    int room;
    boolean anew;
    boolean detach;
    @Nullable List<String> blocks;
    @Nullable Long lostAfter;
    @Nullable String unrecorded;
    @Nullable Erased erased;
    @Nullable RowSearch search;

    Draft(long journal, long enforced) {
      this.journal = journal;
      this.enforced = enforced;
    }

    Sync build() {
      return new Sync(
          journal,
          enforced,
          tables,
          entries,
          current,
          exposures,
          outcomes,
          room,
          anew,
          detach,
          null,
          blocks,
          lostAfter,
          unrecorded,
          erased,
          null,
          search);
    }
  }
}
