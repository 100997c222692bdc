package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.MemoryStore;
import java.util.HashSet;
import java.util.List;

/**
 * A call or a posting whose sender was lost is undone, or put to a person. Nothing else is undone
 * because of a loss. A restore leaves no such orphan.
 */
record OnlyOrphansAreUndone(Losses losses, Replicas replicas, Repairs repairs) implements Checker {
  @Override
  public void ended() {
    var orphans = new HashSet<Position>();
    for (MemoryStore store : replicas.stores()) {
      for (Revised each : Replicas.history(store).values()) {
        if (isOrphan(each.action())) {
          require(!losses.areOfACut(), () -> "The cut has this, and not its sender: " + each);
          orphans.add(each.action().position());
          require(
              !each.current().isDone()
                  || each.standing().doubt() != null
                  || !each.verdicts().entries().isEmpty(),
              () -> "Its sender is lost, and it stands: " + each + repairs);
        }
      }
    }
    for (RepairView repair : repairs.views()) {
      for (Ruling ruling : Repairs.isAutomatic(repair) ? repair.rulings() : List.<Ruling>of()) {
        if (ruling instanceof Ruling.Verdict verdict && verdict.choice() == Ruling.Choice.UNDO) {
          Position undone = verdict.action().position();
          require(
              orphans.contains(undone) || losses.has(undone),
              () -> "Undone, though its sender stands: " + verdict + repairs);
        }
      }
    }
  }

  /** A replay's call can outlive its parent. It is withdrawn, and reverses its own postings. */
  private boolean isLost(ActionId sender) {
    return losses.has(sender.position())
        && new Archive(replicas.stores().get(sender.partition() - 1)).revised(sender.position())
            == null;
  }

  private boolean isOrphan(Action action) {
    return switch (action.origin()) {
      case Origin.Called call -> losses.has(call.parent());
      case Origin.Request request -> request.sender() != null && isLost(request.sender());
      case Origin.Result _ -> false;
    };
  }
}
