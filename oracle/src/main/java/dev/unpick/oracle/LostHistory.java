package dev.unpick.oracle;

import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import java.util.List;

/** What resumes and restores have lost. */
public interface LostHistory {
  /** Whether it is a live action that was lost, or a call that only a replay of one made. */
  boolean has(Position action);

  /** Whether a read's partition has gone back. */
  boolean mayHaveShown(Reads.Remote read);

  /** The live calls that are left, and whose callers are lost. */
  List<Action> orphans();

  /** Whether a repair has redone others, or may share its number with one that is lost. */
  boolean mayRepeatWork(long repair);
}
