package dev.unpick.core.replay;

import dev.unpick.core.history.Add;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether an earlier repair's question about a fix by hand still hangs over an action. */
final class Suspicion {
  /** On a cancelled action. Nobody is asked unless that comes back. */
  static final Doubt DORMANT = new Doubt(Doubt.Cause.FIXED_BY_HAND, "", "", 0, true);

  private Suspicion() {}

  static boolean isAskedIn(@Nullable Revision revision) {
    Doubt doubt = revision == null ? null : revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }

  /**
   * It outlasts a time in which the action was cancelled, added other amounts or was in another
   * doubt. Only a revision that makes the add again, and does not ask, ends it.
   *
   * @param voids the repairs that are being taken back
   */
  static boolean remains(Revised stored, List<Long> voids) {
    List<Add> adds = stored.revisions().isEmpty() ? List.of() : Add.of(stored.action().run());
    if (adds.isEmpty()) {
      return false;
    }
    var ended = new HashSet<>(voids);
    for (Revision revision : stored.revisions().reversed()) {
      if (isAskedIn(revision)) {
        return true;
      }
      if (!ended.contains(revision.repair())
          && revision.isExecuted()
          && !Collections.disjoint(adds, Add.of(revision.run()))) {
        return false;
      }
      if (!ended.contains(revision.repair())) {
        ended.addAll(revision.voids());
      }
    }
    return false;
  }
}
