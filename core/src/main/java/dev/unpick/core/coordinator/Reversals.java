package dev.unpick.core.coordinator;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Takes a finished repair's rulings back, with a new repair. It never touches what a later repair
 * has ruled. A repair that is stopped while it publishes runs to its end first, since partitions
 * publish at their own pace, and only a whole repair leaves history consistent.
 */
final class Reversals {
  private final Docket docket;
  private final VerdictIndex index;

  Reversals(Docket docket, VerdictIndex index) {
    this.docket = docket;
    this.index = index;
  }

  /** Ends a repair whose values are all published. */
  void finish(Repair repair, List<RepairView.Share> shares, long now) {
    if (docket.isWithheld(repair)) {
      repair.overruled.addAll(RevocationDelta.of(repair, docket.revocations().current()).ended());
      repair.overruled.addAll(verdictsOverruledBy(repair));
    }
    lastByAction(repair.rulings).keySet().forEach(action -> index.published(action, repair.id));
    docket.finish(repair, shares, now);
    if (repair.takesBack != 0) {
      docket.release(Objects.requireNonNull(docket.find(repair.takesBack)));
    } else if (repair.stopped) {
      takeBack(repair, now);
    }
  }

  private List<Ruling.Verdict> verdictsOverruledBy(Repair repair) {
    var byRepair = new HashMap<Long, Map<ActionId, Ruling.Verdict>>();
    var overruled = new ArrayList<Ruling.Verdict>();
    for (ActionId action : lastByAction(repair.rulings).keySet()) {
      long earlier = index.repairOf(action);
      if (earlier != 0) {
        overruled.add(
            Objects.requireNonNull(
                byRepair
                    .computeIfAbsent(
                        earlier,
                        id -> lastByAction(Objects.requireNonNull(docket.find(id)).rulings))
                    .get(action)));
      }
    }
    return overruled;
  }

  /** Queues the reverse of a stopped repair. Its effects stay withheld until that is done. */
  void takeBack(Repair repair, long now) {
    var rulings = new ArrayList<Ruling>();
    repair.rulingsOf(Ruling.Revoke.class).stream()
        .map(revocation -> new Ruling.Retract(revocation.principal(), repair.id))
        .distinct()
        .forEach(rulings::add);
    repair.overruled.stream().filter(Ruling.Revoke.class::isInstance).forEach(rulings::add);
    Map<ActionId, Ruling.Verdict> earlier = lastByAction(repair.overruled);
    for (Ruling.Verdict reopening : reopenings(repair)) {
      rulings.add(earlier.getOrDefault(reopening.action(), reopening));
    }
    if (rulings.isEmpty()) {
      docket.release(repair);
      return;
    }
    RepairView.Order stop = repair.orders.getLast();
    Repair reverse =
        docket.create(
            rulings, "take-back", new Control.Author(stop.principal(), stop.reason(), ""), now);
    reverse.takesBack = repair.id;
    docket.approve(reverse);
    docket.save(reverse);
  }

  /**
   * Verdicts that take back those of a repair's keeps and undos that are still the last word. A
   * decision to keep that has seen nothing holds for nothing, so each action asks again.
   */
  List<Ruling.Verdict> reopenings(Repair repair) {
    Map<ActionId, Ruling.Verdict> own = lastByAction(repair.rulings);
    for (Repair queued : docket.open()) {
      if (docket.isApproved(queued)) {
        lastByAction(queued.rulings).keySet().forEach(own::remove);
      }
    }
    return own.values().stream()
        .filter(verdict -> verdict.choice() != Ruling.Choice.REPLACE)
        .map(Ruling.Verdict::action)
        .filter(action -> action.position().clock() >= docket.books().horizon)
        .filter(action -> index.repairOf(action) == repair.id)
        .map(action -> new Ruling.Verdict(action, Ruling.Choice.KEEP, "", 0))
        .toList();
  }

  private static Map<ActionId, Ruling.Verdict> lastByAction(List<Ruling> rulings) {
    var last = new LinkedHashMap<ActionId, Ruling.Verdict>();
    for (Ruling ruling : rulings) {
      if (ruling instanceof Ruling.Verdict verdict && !verdict.isRetry()) {
        last.put(verdict.action(), verdict);
      }
    }
    return last;
  }
}
