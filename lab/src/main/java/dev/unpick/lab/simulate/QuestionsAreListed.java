package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * An operator sees every action that awaits a decision, live calls that failed included, and none
 * that only awaited code which has since come.
 */
final class QuestionsAreListed implements Checker {
  private final Inspector inspector;
  private final Replicas replicas;
  private final Rollout rollout;
  private final Lapsed lapsed;

  QuestionsAreListed(Inspector inspector, Replicas replicas, Rollout rollout, Lapsed lapsed) {
    this.lapsed = lapsed;
    this.inspector = inspector;
    this.replicas = replicas;
    this.rollout = rollout;
  }

  @Override
  public void ended() {
    var open = new TreeSet<String>();
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      addOpen(partition, open);
    }
    Set<String> listed =
        Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).stream()
            .filter(decision -> decision.action() != null)
            .map(Decision::id)
            .collect(Collectors.toCollection(TreeSet::new));
    lapsed.actions().stream().filter(id -> !listed.contains(id)).forEach(open::remove);
    require(listed.equals(open), () -> "Listed are " + listed + ", but open are " + open);
  }

  private void addOpen(int partition, Set<String> open) {
    Store store = replicas.stores().get(partition - 1);
    var archive = new Archive(store);
    for (Action action : Replicas.actions(store, 0)) {
      if (action.run().status() == Run.Status.FAILED
          && !(action.origin() instanceof Origin.Request)) {
        open.add(new ActionId(partition, action.position()).toString());
      }
    }
    archive.forEachRevised(
        revised -> {
          String id = new ActionId(partition, revised.action().position()).toString();
          Revision latest = revised.latest();
          if (latest != null && latest.doubt() != null && latest.awaitsDecision()) {
            open.add(id);
            require(
                latest.doubt().cause() != Doubt.Cause.HANDLER_MISSING || rollout.lacksARelease(),
                () -> id + " still awaits code that is there: " + revised);
          } else if (latest != null) {
            open.remove(id);
          }
        });
  }
}
