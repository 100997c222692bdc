package dev.unpick.attach.journal;

import dev.unpick.model.Hashes;
import dev.unpick.model.attach.RowName;
import java.util.List;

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
   * The hash of the key that an inserted row had before, or 0. Format 4 did not store that. There
   * the order tells, unless the commit has plain deletes in that table too.
   */
  public static long of(Commit commit, Edit insert) {
    if (!isMove(insert) || insert.intent().formerKey() != 0) {
      return insert.intent().formerKey();
    }
    List<Edit> ofTable =
        commit.edits().stream().filter(it -> it.layout().id() == insert.layout().id()).toList();
    List<Edit> deletes = ofTable.stream().filter(it -> it.after() == null).toList();
    List<Edit> moves = ofTable.stream().filter(FormerKeys::isMove).toList();
    return deletes.size() == moves.size() ? hashOf(deletes.get(moves.indexOf(insert)).row()) : 0;
  }
}
