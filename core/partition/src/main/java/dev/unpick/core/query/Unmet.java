package dev.unpick.core.query;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * That an attached database lacks what the last repair made of a transaction.
 *
 * @param stands whether the database has the transaction
 */
record Unmet(Status status, boolean stands) {
  static @Nullable Unmet of(Evidence evidence, Revised revised) {
    if (!revised.action().isReported() || revised.revisions().isEmpty()) {
      return null;
    }
    var action = new ActionId(evidence.parts.id(), revised.action().position());
    for (String name : List.of(Attached.COMMIT, Attached.RECAST, Attached.VALUES)) {
      Status status = evidence.outbox.views().unmet(new EffectId(action, name));
      if (status != null) {
        return new Unmet(status, name.equals(Attached.COMMIT) == revised.current().isCancelled());
      }
    }
    return null;
  }

  static @Nullable Unmet of(Evidence evidence, Touch touch) {
    return touch.isDraft() || touch.resolving().index() < touch.revised().revisions().size() - 1
        ? null
        : of(evidence, touch.revised());
  }

  String note() {
    return stands ? "The database still has it as it was." : "The database still has it undone.";
  }
}
