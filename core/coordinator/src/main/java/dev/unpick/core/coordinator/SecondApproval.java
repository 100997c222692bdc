package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.topology.Safeguards;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repair that is past the cluster's policy from publishing until two operators have applied
 * it. The test is made when its turn comes, so it covers every order that queues one.
 */
record SecondApproval(
    Supplier<Safeguards> safeguards, RepairStore repairStore, LoneSpending spending) {

  private static final String SIZE_UNKNOWN = "Its size is unknown while a service is away";

  /** The approval of somebody who has been revoked since does not count. */
  boolean isLacking(Repair repair) {
    return covers(repair)
        && standing(repair).stream().map(Caller::operatorOf).distinct().count() < 2;
  }

  private boolean covers(Repair repair) {
    return !policy().equals(ApprovalPolicy.NONE)
        && (repair.kind == Repair.Kind.ORDERED || repair.kind == Repair.Kind.LOST)
        && !repair.orders.getFirst().command().equals("unblock");
  }

  /** Those whose approvals count. */
  List<String> standing(Repair repair) {
    return repair.approved.approvers().stream().filter(name -> counts(name, repair)).toList();
  }

  /** Whether one approver would be too few for a plan, or for what waits. */
  boolean takesTwo(Repair payer, List<RepairView.Share> shares, RepairView.Total total) {
    if (!covers(payer)) {
      return false;
    }
    return payer.phase() == Phase.PLAN
        ? excess(payer, shares) != null
        : outsideExcess(payer, total) != null || whyHeld(payer, shares) != null;
  }

  /** Null if a plan needs no more approvers than it has, or than one. */
  @Nullable String whyNeeded(Repair plan, List<RepairView.Share> shares) {
    return isLacking(plan) ? excess(plan, shares) : null;
  }

  /** Whether a repair has to be drafted whole before it may have its turn. */
  boolean mustSize(Repair repair) {
    return repair.phase() == Phase.QUEUED
        && isLacking(repair)
        && (repair.attempt == null || repair.approved.sizedEpoch() != repair.epoch())
        // Either of these means that it has already published, in a lost history.
        && !repair.isWithheld()
        && !repair.endedBefore;
  }

  /** Call it for each open repair in each step. */
  void review(Repair repair, @Nullable RepairProgress progress, long now) {
    if (progress != null && progress.hasCaughtUp() && awaitsItsSize(repair)) {
      explainSize(repair, excess(repair, progress.shares()), now);
    }
    if (progress == null
        || !mustSize(repair)
        || !(repair.overtakes() || repair.equals(repairStore.applying()))) {
      return;
    }
    if (progress.hasCaughtUp()) {
      String excess =
          precedesATakeBack(repair)
              ? "A repair that is being stopped may hide its size"
              : excess(repair, progress.shares());
      if (excess == null) {
        repair.approved.sized(repair.epoch());
        repairStore.save(repair);
      } else {
        ask(repair, excess, now);
        repairStore.move(repair, Phase.PLAN);
      }
    } else if (progress.isInLongOutage(now)) {
      ask(repair, SIZE_UNKNOWN, now);
      repairStore.move(repair, Phase.PLAN);
    }
  }

  private boolean precedesATakeBack(Repair repair) {
    return policy().actions() != null
        && repairStore.approved().stream()
            .anyMatch(
                it ->
                    it.phase() == Phase.STOPPING
                        || (it.kind == Repair.Kind.TAKE_BACK && !repair.overtakes()));
  }

  private static boolean awaitsItsSize(Repair repair) {
    RepairView.Order last = repair.orders.getLast();
    return repair.phase() == Phase.PLAN
        && last.command().equals("lapse")
        && last.reason().startsWith(SIZE_UNKNOWN);
  }

  private void explainSize(Repair plan, @Nullable String excess, long now) {
    if (excess != null) {
      ask(plan, excess, now);
      return;
    }
    String reason = "Its size is known now, and one operator may apply it.";
    plan.record("size", new Control.Author("$unpick", reason, ""), now);
    repairStore.save(plan);
  }

  /**
   * Whether the stop that a repair has just recorded needs another operator's. What two have
   * applied, one alone may withhold, and not take back.
   */
  boolean holdsStop(Repair repair, long now) {
    String why = whyTwoMustStop(repair);
    if (why == null) {
      return false;
    }
    var since = repair.ordersSince("apply");
    if (authorsOf("stop", since.filter(this::stands)).count() >= 2) {
      return false;
    }
    String reason = why + ", so two must stop it. Its outside effects wait meanwhile.";
    repair.approved.withdraw(repair.orders.getLast().principal()::equals);
    repair.record("lapse", new Control.Author("$unpick", reason, ""), now);
    if (repair.phase().isOpen()) {
      repairStore.hold(repair, Repair.Hold.UNCOUNTED);
    }
    repairStore.save(repair);
    return true;
  }

  private @Nullable String whyTwoMustStop(Repair repair) {
    if (!policy().equals(ApprovalPolicy.NONE)
        && authorsOf("apply", repair.orders.stream()).count() >= 2) {
      return "Two operators have applied it";
    }
    boolean isFollowed =
        repair.order < repairStore.coordinatorState().lastOrder
            || repairStore.approved().stream().anyMatch(it -> it.id != repair.id);
    return policy().actions() != null && isFollowed
        ? "Later repairs may change much more without it"
        : null;
  }

  private boolean counts(String approver, Repair repair) {
    return repair.orders.reversed().stream()
        .anyMatch(
            it -> it.principal().equals(approver) && it.command().equals("apply") && stands(it));
  }

  private boolean stands(RepairView.Order order) {
    PrincipalState author = repairStore.stateOf(order.principal());
    Repair revocation = repairStore.find(author.lastRevokedBy());
    return !author.isBlocked()
        && repairStore.lastRevokedMicros(order.principal()) < order.atMicros()
        && (revocation == null || revocation.createdMicros < order.atMicros());
  }

  private static Stream<String> authorsOf(String command, Stream<RepairView.Order> orders) {
    return orders
        .filter(it -> it.command().equals(command))
        .map(RepairView.Order::principal)
        .map(Caller::operatorOf)
        .distinct();
  }

  /** Whether the outside effects of one that publishes, or has, are more than one may let go. */
  boolean holds(Repair repair, Supplier<List<RepairView.Share>> shares) {
    return isLacking(repair) && whyHeld(repair, shares.get()) != null;
  }

  /** Lets a published repair's outside effects go, unless that takes another approver. */
  void release(Repair repair, long now) {
    if (repair.hasUnansweredStop()) {
      return;
    }
    if (holds(repair, () -> repair.shares)) {
      explainHold(repair, repair.shares, now);
    } else if (Relapses.areHeld(repair, repair.shares)) {
      new Relapses(repairStore).accept(repair, now);
    } else if (!repair.awaitsRelapses) {
      repairStore.release(repair);
    }
  }

  /** Says on its record why it waits, if that is for a second approval. */
  void explainHold(Repair repair, List<RepairView.Share> shares, long now) {
    String excess = whyHeld(repair, shares);
    if (excess != null && isLacking(repair) && !repair.phase().isStopped()) {
      ask(repair, excess, now);
    }
  }

  private ApprovalPolicy policy() {
    return safeguards.get().approvals();
  }

  /** Its actions count too, unless it began with few enough for one approver. */
  private @Nullable String whyHeld(Repair repair, List<RepairView.Share> shares) {
    return repair.approved.sizedEpoch() == 0 && RepairProgress.sum(shares, Tally::outsideCount) > 0
        ? excess(repair, shares)
        : outsideExcess(repair, RepairView.Total.of(shares));
  }

  private void ask(Repair repair, String why, long now) {
    String reason = why + ", so two operators must apply it.";
    repair.record("lapse", new Control.Author("$unpick", reason, ""), now);
    repairStore.save(repair);
  }

  private @Nullable String excess(Repair repair, List<RepairView.Share> shares) {
    Long most = policy().actions();
    return most != null && RepairProgress.sum(shares, Tally::actionCount) > most
        ? "It changes more than " + most + " actions"
        : outsideExcess(repair, RepairView.Total.of(shares));
  }

  private @Nullable String outsideExcess(Repair repair, RepairView.Total total) {
    var limits = new ApprovalLimits(policy().outsideEffects(), policy().money());
    String own = limits.excess(total);
    Claimed more = new Claimed(0, total.outside(), total.money()).beyond(repair.allGranted());
    if (own != null || more.isNothing()) {
      return own;
    }
    Claimed all = spending.of(repair).plus(more);
    return limits.excess(new RepairView.Total(all.count(), all.money())) == null
        ? null
        : "With its approver's other repairs, more would leave than one operator may send in a day";
  }

  /** Whether a repair has enough approvers for all that it has caused. */
  boolean allows(Repair payer, RepairView.Total total) {
    return !isLacking(payer) || outsideExcess(payer, total) == null;
  }

  /** Says on a repair's record if what it has caused still awaits a second approval. */
  void explainClaims(Repair repair, Repair payer, RepairView.Total total, long now) {
    String excess = outsideExcess(payer, total);
    if (excess != null && isLacking(payer)) {
      ask(repair, excess, now);
    }
  }

  void noteGranted(Repair payer, Claimed more) {
    if (isLacking(payer) && !more.isNothing()) {
      spending.add(payer, more);
    }
  }
}
