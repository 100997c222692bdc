package dev.unpick.attach.undo;

import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.Synced;
import org.jspecify.annotations.Nullable;

/** What Unpick has said about one commit. */
record Standing(boolean cancelled, @Nullable Recast recast) {
  static final Standing AS_RECORDED = new Standing(false, null);

  Standing after(Synced.Step step) {
    Recast as = step.what().as();
    return as == null
        ? new Standing(step.ends(), recast)
        : new Standing(cancelled, step.ends() ? null : as);
  }
}
