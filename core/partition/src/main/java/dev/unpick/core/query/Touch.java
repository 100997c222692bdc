package dev.unpick.core.query;

import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;

/**
 * What one repair does to one action.
 *
 * @param index the place of that repair's revision among the action's
 * @param isDraft whether that revision is not published yet
 */
record Touch(Revised revised, int index, boolean isDraft) {
  Action action() {
    return revised.action();
  }

  Position position() {
    return action().position();
  }

  Revision revision() {
    return revised.revisions().get(index);
  }

  Run before() {
    return index == 0 ? action().run() : revised.revisions().get(index - 1).run();
  }

  Run after() {
    return revision().run();
  }

  /** Its own revision, or else the first later one that no longer awaits a decision. */
  Revision resolution() {
    return resolving().revision();
  }

  /** What the repair of that revision does to the action. */
  Touch resolving() {
    return new Touch(revised, revised.resolving(index), isDraft);
  }
}
