package dev.unpick.core.coordinator;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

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

  /**
   * Indexes a page of a repair that has begun to publish and is too large to take back. Returns
   * whether it is ready to be finished.
   */
  boolean indexSome(Repair repair) {
    if (repair.canBeTakenBack() || repair.indexed == repair.rulings.size()) {
      return true;
    }
    index(docket.verdicts().at(repair, repair.indexed++).stream(), repair);
    repair.unpublished = false;
    docket.save(repair);
    return false;
  }

  private void index(Stream<Ruling.Verdict> verdicts, Repair repair) {
    verdicts
        .filter(verdict -> !verdict.isRetry())
        .forEach(verdict -> index.published(verdict.action(), repair.id));
  }

  /** Ends a repair whose values are all published. */
  void finish(Repair repair, List<RepairView.Share> shares, long now) {
    if (docket.isWithheld(repair) && repair.canBeTakenBack()) {
      repair.overruled.addAll(RevocationDelta.of(repair, docket.revocations().current()).ended());
      repair.overruled.addAll(verdictsOverruledBy(repair));
    }
    if (repair.canBeTakenBack()) {
      index(docket.verdicts().of(repair), repair);
    }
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
    Set<ActionId> actions = lastByAction(docket.verdicts().of(repair)).keySet();
    for (ActionId action : actions) {
      long earlier = index.repairOf(action);
      if (earlier != 0) {
        overruled.add(
            Objects.requireNonNull(
                byRepair
                    .computeIfAbsent(
                        earlier,
                        id ->
                            lastByAction(
                                docket
                                    .verdicts()
                                    .of(Objects.requireNonNull(docket.find(id)))
                                    .filter(verdict -> actions.contains(verdict.action()))))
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
    repair
        .rulingsOf(Ruling.Patch.class)
        .forEach(patch -> rulings.add(new Ruling.Unpatch(repair.id, patch)));
    Map<ActionId, Ruling.Verdict> earlier = lastByAction(repair.overruled.stream());
    for (Ruling.Verdict reopening : reopenings(repair)) {
      Ruling.Verdict restored = earlier.getOrDefault(reopening.action(), reopening);
      // A keep would go on with the amended input.
      rulings.add(
          restored.choice() == Ruling.Choice.KEEP && reopening.choice() == Ruling.Choice.REPLACE
              ? reopening
              : restored);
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
   * Verdicts that take back those of a repair's keeps, undos and amendments that are still the last
   * word. A decision to keep that has seen nothing holds for nothing, so each action asks again.
   */
  List<Ruling.Verdict> reopenings(Repair repair) {
    Map<ActionId, Ruling.Verdict> own = lastByAction(docket.verdicts().of(repair));
    for (Repair queued : docket.open()) {
      if (docket.isApproved(queued)) {
        docket
            .verdicts()
            .of(queued)
            .filter(verdict -> !verdict.isRetry())
            .forEach(verdict -> own.remove(verdict.action()));
      }
    }
    var decisions = new HashSet<>(repair.rulingsOf(Ruling.Verdict.class));
    return own.values().stream()
        .filter(
            verdict -> verdict.choice() != Ruling.Choice.REPLACE || !decisions.contains(verdict))
        .filter(verdict -> verdict.action().position().clock() >= docket.books().horizon)
        .filter(verdict -> index.repairOf(verdict.action()) == repair.id)
        .map(
            verdict ->
                verdict.choice() == Ruling.Choice.REPLACE
                    ? Ruling.Verdict.run(verdict.action())
                    : new Ruling.Verdict(verdict.action(), Ruling.Choice.KEEP, "", 0))
        .toList();
  }

  private static Map<ActionId, Ruling.Verdict> lastByAction(Stream<? extends Ruling> rulings) {
    var last = new LinkedHashMap<ActionId, Ruling.Verdict>();
    rulings.forEachOrdered(
        ruling -> {
          if (ruling instanceof Ruling.Verdict verdict && !verdict.isRetry()) {
            last.put(verdict.action(), verdict);
          }
        });
    return last;
  }
}
