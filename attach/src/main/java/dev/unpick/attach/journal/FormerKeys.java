package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.unpick.model.Hashes;
import dev.unpick.model.attach.RowName;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Links the insert that stands for a change of key with its delete, in the same transaction. */
public final class FormerKeys {
  private FormerKeys() {}

  /** The journal has only this of the former key, which may be erased by itself. */
  public static long hashOf(RowName row) {
    return Hashes.of(row.table(), row.key());
  }

  /** Whether an edit is the second half of a change of key. */
  public static boolean isMove(Edit edit) {
    return edit.before() == null && !edit.intent().named().isEmpty();
  }

  /**
   * For each edit of a commit, the hash of the key that its row had before, or 0.
   *
   * @param previous the edit before them all, if that is in the same transaction
   */
  public static long[] in(Commit commit, @Nullable Edit previous) {
    List<Edit> edits = commit.edits();
    long[] formers = edits.stream().mapToLong(it -> it.intent().formerKey()).toArray();
    if (edits.stream().noneMatch(it -> isMove(it) && it.intent().formerKey() == 0)) {
      return formers;
    }
    if (commit.part() == 0 && commit.last()) {
      IntStream.range(0, edits.size())
          .boxed()
          .collect(groupingBy(at -> edits.get(at).layout().id()))
          .values()
          .forEach(ofTable -> pairByOrder(edits, ofTable, formers));
      return formers;
    }
    for (int at = 0; at < edits.size(); at++) {
      Edit before = at == 0 ? previous : edits.get(at - 1);
      Edit next = at + 1 < edits.size() ? edits.get(at + 1) : null;
      if (formers[at] == 0 && before != null && areHalves(before, edits.get(at), next)) {
        formers[at] = hashOf(before.row());
      }
    }
    return formers;
  }

  /**
   * Format 4 stored no former key. In a whole transaction with no plain delete, the order tells.
   */
  private static void pairByOrder(List<Edit> edits, List<Integer> ofTable, long[] formers) {
    List<Integer> deletes = ofTable.stream().filter(at -> edits.get(at).after() == null).toList();
    List<Integer> moves = ofTable.stream().filter(at -> isMove(edits.get(at))).toList();
    for (int pair = 0; deletes.size() == moves.size() && pair < moves.size(); pair++) {
      if (formers[moves.get(pair)] == 0) {
        formers[moves.get(pair)] = hashOf(edits.get(deletes.get(pair)).row());
      }
    }
  }

  /**
   * In a part, two neighbours are halves unless {@link Arrivals} held the insert back. No delete
   * follows one that it did, and another row's values would differ.
   */
  private static boolean areHalves(Edit delete, Edit insert, @Nullable Edit next) {
    Layout table = insert.layout();
    if (!isMove(insert) || delete.after() != null || delete.layout().id() != table.id()) {
      return false;
    }
    Image moved = requireNonNull(delete.before()).copy();
    table.body().key().forEach(slot -> moved.set(slot, requireNonNull(insert.after()).get(slot)));
    return (next != null && next.after() == null)
        || (table.columns().size() > table.body().key().size()
            && table.agree(moved, insert.after()));
  }
}
