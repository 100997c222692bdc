package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.erase.Sought.Referred;
import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Spans;
import dev.unpick.attach.journal.Spans.Spot;
import dev.unpick.attach.undo.KnownCells;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the rows in the journal that an erasure has deleted, or would have if they had still been
 * there. It follows the work that stands, and leaves the rest to {@link UndoneWork}. It reads
 * backwards, since a row's former keys and dead children lie before its own delete.
 */
final class Search {
  /** An erased row's time under one key, of which only the end is known so far. */
  private record Stay(Spot end, List<Referred> referred) {}

  private interface Reader {
    /** It gets the {@link FormerKeys} of the commit's edits too. */
    void read(Commit commit, long[] formerKeys);
  }

  private final Journal journal;
  private final Sought sought;
  private final Predicate<Commit> isOwn;
  private final KnownCells pins;
  private final Set<Long> cancelled;
  private final Spans found = new Spans();

  /** The stays that cover the place which has been reached. */
  private final Map<RowName, Stay> open = new HashMap<>();

  /** The keys of the open stays that no undo has written. Even an undone insert begins those. */
  private final Set<RowName> unbroken = new HashSet<>();

  /** The same for the stays that an undone delete ends. Their rows may be alive elsewhere. */
  private final Set<RowName> doubtful = new HashSet<>();

  /** The places at which work that is now undone gave an erased row a key. */
  private final Set<Spot> undoneArrivals = new HashSet<>();

  /** The keys under which an undo has since put a row. */
  private final Set<RowName> restored = new HashSet<>();

  /** For each value that children are sought by, the end of the earliest stay that has it. */
  private final Map<Referred, Spot> referrers = new HashMap<>();

  /** The hashes of the keys that rows have left for others, in the transaction that is read. */
  private final Set<Long> keysLeft = new HashSet<>();

  /** Those whose deletes are still to be met, each with whether its row is erased. */
  private final Map<Long, Boolean> moves = new HashMap<>();

  private final List<Stay> begun = new ArrayList<>();
  private Handovers handovers = new Handovers();
  private boolean valuesChanged;

  /**
   * @param isOwn tells the erasure's own commits
   * @param pins gets what each update wrote whose undo would put a row back under an erased one
   */
  Search(Journal journal, Sought sought, Predicate<Commit> isOwn, KnownCells pins)
      throws SQLException {
    this.journal = journal;
    this.sought = sought;
    this.isOwn = isOwn;
    this.pins = pins;
    cancelled = journal.cancelled();
  }

  Spans through(long last) throws SQLException {
    long next = last;
    long lastUndo = 0;
    for (List<Commit> page = journal.upTo(next); !page.isEmpty(); page = journal.upTo(next)) {
      sought.learn(page);
      for (Commit commit : page) {
        lastUndo = Math.max(lastUndo, commit.isUndo() ? commit.number() : 0);
        if (commit.number() <= next) {
          next = commit.number() - commit.part() - 1;
          if (takeTransaction(commit)) {
            sought.learn(page);
          }
        }
      }
    }
    open.forEach((key, stay) -> found.add(key, Spot.FIRST, stay.end));
    return lastUndo != 0 || !cancelled.isEmpty()
        ? new UndoneWork(sought, found, undoneArrivals, cancelled, lastUndo).follow(journal, last)
        : found;
  }

  /** Takes its last part. Returns whether other values are sought from now on. */
  private boolean takeTransaction(Commit last) throws SQLException {
    readBack(last, (_, formerKeys) -> Arrays.stream(formerKeys).forEach(keysLeft::add));
    boolean changed = false;
    // A cascade's deletes come after their parent's, so the parents are found first.
    do {
      valuesChanged = false;
      var parents = new ArrayList<Runnable>();
      readBack(last, (commit, _) -> findHandovers(commit));
      readBack(last, (commit, _) -> findParents(commit, parents));
      parents.forEach(Runnable::run);
      if (valuesChanged) {
        changed = true;
        sought.learn(List.of(last));
      }
    } while (valuesChanged);
    readBack(last, this::follow);
    begun.forEach(this::release);
    begun.clear();
    keysLeft.clear();
    moves.clear();
    handovers = new Handovers();
    return changed || valuesChanged;
  }

  /** A transaction of several parts may not fit in memory, so those are fetched each time. */
  private void readBack(Commit last, Reader reader) throws SQLException {
    Commit commit = last;
    while (commit.part() > 0) {
      List<Commit> page = journal.upTo(commit.number() - 1);
      if (page.isEmpty()) {
        break;
      }
      sought.learn(page);
      for (Commit earlier : page) {
        if (commit.part() > 0) {
          List<Edit> edits = earlier.edits();
          reader.read(commit, FormerKeys.in(commit, edits.isEmpty() ? null : edits.getLast()));
          commit = earlier;
        }
      }
    }
    reader.read(commit, FormerKeys.in(commit, null));
  }

  private void findHandovers(Commit commit) {
    for (int index = commit.edits().size() - 1; index >= 0; index--) {
      Edit edit = commit.edits().get(index);
      if (edit.isUpdate()) {
        continue;
      }
      for (Referred value : sought.referredIn(edit.layout(), edit.images().getFirst())) {
        if (value.isSought() || keysLeft.contains(FormerKeys.hashOf(edit.row()))) {
          handovers.take(value, Spot.before(commit, index), edit.before() == null);
        }
      }
    }
  }

  /** Their children are sought only once the handovers of those values are known. */
  private void findParents(Commit commit, List<Runnable> referrals) {
    for (int index = 0; index < commit.edits().size(); index++) {
      Edit edit = commit.edits().get(index);
      if (edit.after() == null
          && endsErased(commit, index)
          && !sought.referredIn(edit.layout(), edit.before()).isEmpty()
          && !keysLeft.contains(FormerKeys.hashOf(edit.row()))) {
        Spot spot = Spot.before(commit, index);
        referrals.add(() -> refer(edit, spot, spot));
      }
    }
  }

  /** An undone delete still ends its row if that has not come back, as when another has its key. */
  private boolean endsErased(Commit commit, int index) {
    Edit delete = commit.edits().get(index);
    Spot spot = Spot.before(commit, index);
    return isOwn.test(commit)
        || (!commit.isUndo()
            && sought.has(delete.layout(), delete.before(), it -> handovers.isAnothers(it, spot))
            && !(cancelled.contains(commit.number()) && restored.contains(delete.row())));
  }

  private void follow(Commit commit, long[] formerKeys) {
    List<Edit> edits = commit.edits();
    boolean stands = !commit.isUndo() && !cancelled.contains(commit.number());
    commit.seen().forEach(this::takeIfLeftBehind);
    for (int index = edits.size() - 1; index >= 0; index--) {
      Edit edit = edits.get(index);
      if (commit.isUndo()) {
        unbroken.remove(edit.row());
        doubtful.remove(edit.row());
      }
      if (edit.after() == null) {
        takeDelete(commit, index, stands);
        continue;
      }
      takeIfLeftBehind(edit);
      if (stands && edit.isUpdate() && edit.layout().hasKey() && !isOwn.test(commit)) {
        pinIfItLeft(edit, Spot.before(commit, index));
      }
      if (commit.isUndo() && sought.covers(edit.layout())) {
        restored.add(edit.row());
      }
      if (!stands && formerKeys[index] != 0 && doubtful.remove(edit.row())) {
        // Only undone work ever had the row here, so its former key tells whose it is.
        begun.add(open.remove(edit.row()));
        continue;
      }
      boolean isErased =
          edit.before() == null
              && (stands || unbroken.contains(edit.row()) || doubtful.contains(edit.row()))
              && close(edit, Spot.after(commit, index));
      if (isErased && !stands) {
        undoneArrivals.add(Spot.after(commit, index));
      }
      if (formerKeys[index] != 0) {
        moves.put(formerKeys[index], isErased);
      }
    }
  }

  private void pinIfItLeft(Edit update, Spot spot) {
    List<Layout.Column> columns = sought.leftIn(update, it -> handovers.isAnothers(it, spot));
    if (!columns.isEmpty()) {
      pins.add(update.layout(), requireNonNull(update.after()), columns);
    }
  }

  private void takeIfLeftBehind(Edit edit) {
    if (sought.hasLeftBehind(edit.layout(), edit.after())) {
      open.putIfAbsent(edit.row(), new Stay(Spot.LAST, List.of()));
    }
  }

  private void takeDelete(Commit commit, int index, boolean stands) {
    Edit edit = commit.edits().get(index);
    if (!edit.layout().hasKey()) {
      // Equal rows have one name, and several may have it at once.
      boolean isErased = isOwn.test(commit) || sought.has(edit.layout(), edit.before());
      if (isErased && !found.has(edit.row(), Spot.LAST)) {
        found.add(edit.row(), Spot.FIRST, Spot.LAST);
      }
      return;
    }
    if (stands) {
      // The row that had this key next was put there by work that is undone.
      close(edit, Spot.after(commit, index));
    }
    Boolean wentOnErased = moves.isEmpty() ? null : moves.remove(FormerKeys.hashOf(edit.row()));
    if (wentOnErased != null ? wentOnErased : endsErased(commit, index)) {
      Stay later = open.get(edit.row());
      Spot end = later != null ? later.end : Spot.before(commit, index);
      open.put(edit.row(), new Stay(end, refer(edit, Spot.before(commit, index), end)));
      if (later == null) {
        (stands || wentOnErased != null ? unbroken : doubtful).add(edit.row());
      }
    }
  }

  /** Returns whether an erased row's stay began there. */
  private boolean close(Edit edit, Spot start) {
    Stay stay = open.isEmpty() ? null : open.remove(edit.row());
    if (stay != null) {
      found.add(edit.row(), start, stay.end);
      begun.add(stay);
      unbroken.remove(edit.row());
      doubtful.remove(edit.row());
    }
    return stay != null;
  }

  /** Seeks the children of a deleted row from here back. */
  private List<Referred> refer(Edit delete, Spot spot, Spot end) {
    List<Referred> all = sought.referredIn(delete.layout(), delete.before());
    for (Referred referred : all) {
      referrers.put(referred, end);
      valuesChanged |= handovers.heldAt(referred, spot);
      valuesChanged |= referred.seek();
    }
    return all;
  }

  /** Before a row had its values, their children were another's. */
  private void release(Stay stay) {
    for (Referred referred : stay.referred) {
      if (referrers.remove(referred, stay.end)) {
        referred.drop();
        valuesChanged = true;
      }
    }
  }
}
