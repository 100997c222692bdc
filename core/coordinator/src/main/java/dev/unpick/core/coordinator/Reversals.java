package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a finished repair's rulings back, with a new repair. That only names them, so it is small
 * however many they are, and leaves every other repair's as they are. A repair that is stopped
 * while it publishes runs to its end first, since partitions publish at their own pace, and only a
 * whole repair leaves history consistent.
 */
final class Reversals {
  private final RepairStore repairStore;

  Reversals(RepairStore repairStore) {
    this.repairStore = repairStore;
  }

  /** Ends a repair whose values are all published. */
  void finish(Repair repair, List<RepairView.Share> shares, long now) {
    for (long id : reversedBy(repair).distinct().toList()) {
      // A revocation of release 0.3.0 names no repair.
      Repair earlier = repairStore.find(id);
      if (earlier != null && id != repair.id) {
        earlier.reversedBy.add(repair.id);
        repairStore.save(earlier);
      }
    }
    for (Repair earlier : repairStore.inHand(it -> mayHide(it, repair) && !it.mayHideOrders)) {
      earlier.mayHideOrders = true;
      repairStore.save(earlier);
    }
    repairStore.finish(repair, shares, now);
    new Relapses(repairStore).announce(repair, now);
    if (repair.kind == Repair.Kind.TAKE_BACK) {
      repairStore.release(repairStore.findOrThrow(Objects.requireNonNull(repair.follows)));
    } else if (repair.phase().isStopped()) {
      takeBack(repair, now);
    }
  }

  /** An overtaker shares no value with the repair that it has passed. */
  private static boolean mayHide(Repair earlier, Repair later) {
    return !earlier.phase().isOpen()
        && !later.isAutomatic()
        && !Objects.equals(later.follows, earlier.id)
        && !Objects.equals(earlier.overtook, later.id);
  }

  /** The repairs whose rulings one ends or restores. Ask before its own are in force. */
  private Stream<Long> reversedBy(Repair repair) {
    if (repair.kind == Repair.Kind.TAKE_BACK) {
      return Stream.ofNullable(repair.follows);
    }
    return repair.rulings.stream()
        .flatMap(
            ruling ->
                switch (ruling) {
                  case Ruling.Recall recall when recall.choice() == Ruling.Choice.RESTORE ->
                      Stream.concat(
                          Stream.of(recall.repair()),
                          Stream.ofNullable(repairStore.findOrThrow(recall.repair()).reopenedBy));
                  case Ruling.Recall recall -> Stream.of(recall.repair());
                  case Ruling.Reinstate(String principal) ->
                      repairStore.stateOf(principal).inForce().stream()
                          .map(PrincipalState.InForce::repair);
                  default -> Stream.empty();
                });
  }

  /** What later repairs have done to one's rulings, but for those that were taken back in turn. */
  List<RepairView.Reversal> of(Repair repair) {
    // Releases before 0.5.0 noted only a reopening.
    return Stream.concat(repair.reversedBy.stream(), Stream.ofNullable(repair.reopenedBy))
        .distinct()
        .map(repairStore::findOrThrow)
        .filter(later -> later.phase().isPublished() && later.phase() != Phase.STOPPED)
        .map(later -> new RepairView.Reversal(later.id, describe(later), later.orders.getFirst()))
        .toList();
  }

  private static String describe(Repair later) {
    return switch (later.rulings.getFirst()) {
      case Ruling.TakeBack back when back.stopped() -> "took it back";
      case Ruling.Reinstate(String principal) -> {
        int others = later.rulingsOf(Ruling.Reinstate.class).size() - 1;
        yield "reinstated " + principal + (others == 0 ? "" : " and " + others + " more");
      }
      case Ruling.Revoke _ -> "revoked an author of its decisions, or of their reopening";
      default -> "took its decisions back";
    };
  }

  /** Queues the reverse of a stopped repair. Its effects stay withheld until that is done. */
  void takeBack(Repair repair, long now) {
    List<Ruling> rulings = withoutVerdicts(repair, true, repair.verdicts());
    for (Ruling ruling : repair.rulings) {
      switch (ruling) {
        case Ruling.Revoke revocation ->
            rulings.add(new Ruling.Retract(revocation.principal(), repair.id));
        case Ruling.Reinstate(String principal) -> {
          repairStore.reinstated().inherit(repair, principal);
          rulings.add(new Ruling.Restore(principal, repair.id));
        }
        case Ruling.Patch patch -> rulings.add(new Ruling.Unpatch(repair.id, patch));
        case Ruling.Recall(long reopened, int from, int to, Ruling.Choice choice, Boolean whole)
            when choice == Ruling.Choice.TAKE_BACK
                && !Objects.requireNonNull(repairStore.find(reopened)).phase().isStopped() ->
            rulings.add(new Ruling.Recall(reopened, from, to, Ruling.Choice.RESTORE, whole));
        default -> {}
      }
    }
    if (rulings.size() == 1) {
      repairStore.release(repair);
      return;
    }
    if (Relapses.areHeld(repair, repair.shares)) {
      rulings.add(Relapses.rulingOn(repair, false));
    }
    RepairView.Order stop = repair.orders.getLast();
    var author = new Control.Author(stop.principal(), stop.reason(), "");
    Repair reverse =
        repairStore.create(
            Repair.Kind.TAKE_BACK, rulings.stream().distinct().toList(), author, now);
    reverse.follows = repair.id;
    repairStore.chargeTakeBack(reverse, repair);
    repairStore.approve(reverse);
    repairStore.save(reverse);
  }

  @Nullable String whyNotReopen(Repair repair) {
    if (!repair.phase().isPublished() || repair.isAutomatic() || repair.verdicts() == 0) {
      return "Repair " + repair.id + " has applied nobody's decision or amendment";
    }
    Repair earlier = repair.reopenedBy == null ? null : repairStore.findOrThrow(repair.reopenedBy);
    boolean stand =
        !repair.phase().isStopped()
            && (earlier == null
                || earlier.phase() == Phase.DISCARDED
                || earlier.phase() == Phase.STOPPED
                || !of(earlier).isEmpty());
    return stand ? null : "The decisions of repair " + repair.id + " have been taken back already";
  }

  /** Queues a repair that takes back another's decisions and amendments. */
  Repair reopen(Repair repair, Control.Author author, long now) {
    long all = repair.verdicts();
    long horizon = repairStore.coordinatorState().horizon;
    long taken =
        repair.earliestClock >= Math.max(1, horizon)
            ? all
            : repairStore.verdicts().recallable(repair, horizon);
    if (taken == 0) {
      throw new Refusal(
          Problem.CONFLICT,
          "The actions that repair "
              + repair.id
              + " decided about have expired, or were ruled on again under an earlier release");
    }
    Repair reverse =
        repairStore.create(withoutVerdicts(repair, false, taken), "decide", author, now);
    RepairRange.takeOver(reverse, repair, taken < all ? horizon : 0);
    repairStore.deciders().add(reverse);
    repair.reopenedBy = reverse.id;
    reverse.approved.awaitDefaults(true);
    repairStore.approve(reverse);
    repairStore.save(repair);
    repairStore.save(reverse);
    return reverse;
  }

  /** The rulings that take back all of a repair's verdicts. */
  private static List<Ruling> withoutVerdicts(Repair repair, boolean stopped, long taken) {
    var rulings = new ArrayList<Ruling>();
    rulings.add(new Ruling.TakeBack(repair.id, stopped, taken, repair.verdicts() - taken));
    if (taken > 0) {
      rulings.addAll(Verdicts.recalls(repair, Ruling.Choice.TAKE_BACK, _ -> true));
    }
    return rulings;
  }
}
