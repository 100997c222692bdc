package dev.unpick.core.replay;

import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import org.jspecify.annotations.Nullable;

/**
 * Asks about the requests of which nothing but two clocks could say whether they came after the
 * order to revoke their principal. Their replays count meanwhile, so the {@link Judge} is shown
 * each revision without this question.
 */
final class Slips {
  private Slips() {}

  static Revision plain(Revision revision) {
    Doubt doubt = revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.MAYBE_SLIPPED
        ? revision.withDoubt(null)
        : revision;
  }

  /** The question about an action with a run, if it is due. */
  static @Nullable Doubt question(Action action, Run run, Ruled ruled, Setting setting) {
    if (!setting.rulings().revocations().mayHaveSlipped(action)
        || !run.isDone()
        || run.changesNothing()
        || ruled.isReplaced()) {
      return null;
    }
    long seen = action.position().hash();
    return new Doubt(
        Doubt.Cause.MAYBE_SLIPPED,
        "",
        "The revocation does not select it, but it may have come after the order. Its partition"
            + " could not be reached then",
        seen,
        ruled.keeps(seen));
  }
}
