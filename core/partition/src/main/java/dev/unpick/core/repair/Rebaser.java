package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.Visit;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes into one attempt what another has published by overtaking it. As with live actions, each is
 * visited, since it may have seen values that this attempt has otherwise.
 */
record Rebaser(
    History history,
    Drafts drafts,
    OpenKeys keys,
    RepairQueue queue,
    Notices notices,
    Messenger messenger) {

  /** An epoch has judged an action. Before a position, that has had no {@link Collisions}. */
  void take(long epoch, Position position, Position settled) {
    StoredAction stored = history.stored(position, null);
    Revised after = stored.revised();
    Action action = after == null ? drafts.action(position) : after.action();
    if (action == null) {
      return;
    }
    keys.dropCache(action.key());
    if (position.isBefore(settled)) {
      return;
    }
    RevisionRef last = stored.refs().isEmpty() ? null : stored.refs().getLast();

    if (after != null && last != null && last.epoch() == epoch && last.revises()) {
      revised(stored.before(last).revised(), after);
    }
    queue.add(action.key(), position, Visit.REBASED);
  }

  private void revised(@Nullable Revised before, Revised after) {
    after.current().reads().remotes().forEach(notices::doubt);
    if (after.action().origin() instanceof Origin.Called call
        && (before == null || !Objects.equals(before.offered(), after.offered()))) {
      messenger.send(call.source(), new Message.Resend(call.parent(), call.index()));
    }
  }
}
