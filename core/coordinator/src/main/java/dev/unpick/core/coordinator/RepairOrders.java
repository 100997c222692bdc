package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The orders that say what becomes of a repair: apply, discard, stop and reopen. */
final class RepairOrders {
  private static final String READ_AGAIN = ". Read it again";
  private static final String RAISE_MONEY =
      ". Somebody has named that limit, so name a higher one (--max, or moneyLimit)";

  private final RepairStore repairStore;
  private final Reversals reversals;
  private final SecondApproval second;
  private final Function<Repair, RepairView> views;

  RepairOrders(
      RepairStore repairStore,
      Reversals reversals,
      SecondApproval second,
      Function<Repair, RepairView> views) {
    this.repairStore = repairStore;
    this.reversals = reversals;
    this.second = second;
    this.views = views;
  }

  Repair apply(Control.Apply command, long now) {
    Repair repair = repairStore.findOrThrow(command.repair());
    require(
        repair.phase() != Phase.DISCARDED || repair.needed != null,
        Problem.CONFLICT,
        "Repair " + repair.id + " was discarded");
    RepairView view = views.apply(repair);
    boolean hasCausedMore = view.needed() != null;
    require(
        hasCausedMore || !repair.phase().isStopped(),
        Problem.CONFLICT,
        "Repair " + repair.id + " was stopped");
    requireSeen(repair, command.ordersSeen());
    require(
        command.ordersSeen() == null
            || repair.orders.stream()
                .skip(Math.max(command.ordersSeen(), 0))
                .noneMatch(it -> it.command().equals("stop")),
        Problem.CONFLICT,
        "Somebody has stopped repair " + repair.id + " since you read it" + READ_AGAIN);
    Relapses.requireSeen(repair, command.ordersSeen());
    RepairView.Draft seen =
        command.draftSeen() == null && command.withDefaults() ? view.draft() : command.draftSeen();
    RepairView.Draft latest =
        view.draft() == null && repair.phase() == Phase.PLAN
            ? repair.approved.draft()
            : view.draft();
    require(
        seen == null
            || latest == null
            || view.state() == RepairView.State.NEEDS_APPROVAL
            || latest.after() < seen.after()
            || !latest.hasOutgrown(seen),
        Problem.CONFLICT,
        "Another repair has made plan "
            + repair.id
            + " grow since you read it, or has changed it. Read it again");
    require(
        (command.outsideLimit() == null && command.moneyLimit() == null)
            || repair.kind == Repair.Kind.ORDERED
            || repair.isWithheld()
            || hasCausedMore,
        Problem.CONFLICT,
        "Repair " + repair.id + " completes another, and takes no limit");
    Repair limited = hasCausedMore ? repairStore.payerOf(repair) : repair;
    var asked = new AskedLimits(command, view, limited);
    ApprovalLimits limits = asked.limits();
    Long limit = limits.outside();
    Map<String, BigDecimal> money = limits.money();
    boolean waits = repair.isWithheld() || hasCausedMore;
    boolean isOpen = repair.phase().isOpen();
    // Who allows none expects the plan to pass that, and wants its values without its effects.
    if (limit != null
        && (waits || (isOpen && limit != 0 && limit.equals(command.outsideLimit())))) {
      long count = view.total().outside();
      require(
          count <= limit,
          Problem.CONFLICT,
          "The plan has "
              + count
              + " outside effects, past the limit of "
              + limit
              + (command.outsideLimit() == null ? READ_AGAIN : ""));
    }
    if (money != null && (waits || (isOpen && command.moneyLimit() != null))) {
      String advice = asked.isMoneyDefault() ? READ_AGAIN : RAISE_MONEY;
      requireWithin(view, money, command.moneyLimit() == null ? advice : "");
    }
    boolean isMoneyDefault = asked.isMoneyDefault();
    long losses = repairStore.coordinatorState().losses;
    if (hasCausedMore) {
      limited.approved.takeMoneyForDefault(isMoneyDefault);
      limited.approved.outlast(losses);
      var standing = limited.approved.limits();
      boolean joins = seconds(limited, command.author()) && standing.excess(view.total()) == null;
      raise(repair, limited, joins ? limits.lowerOf(standing) : limits, command.author(), now);
      second.explainClaims(repair, limited, view.total(), now);
      return repairStore.findOrThrow(repair.id);
    }
    var named =
        new ApprovalLimits(command.outsideLimit() == null ? null : limit, command.moneyLimit());
    if (repair.phase() == Phase.DONE) {
      lower(repair, named);
    }
    boolean wasPlan = repair.phase() == Phase.PLAN;
    if (view.state() == RepairView.State.PLANNED && seconds(repair, command.author())) {
      repair.approved.setAwaitedDefaults(view.total());
    }
    boolean awaitsDefaults =
        repair.phase().isOpen()
            && (asked.wantsDefaults()
                || (repair.approved.awaitsDefaults() && seconds(repair, command.author())));
    ApprovalLimits before = repair.approved.expectedLimits(view.total());
    approve(repair, limit, money, command.author(), now);
    if (repair.payer != null && waits) {
      limitPayer(repairStore.payerOf(repair), named);
    }
    if (waits) {
      repair.approved.outlast(losses);
    }
    repair.approved.awaitDefaults(awaitsDefaults);
    if (repair.approved.expectedLimits(view.total()).allowMoreThan(before)) {
      repair.approved.withdraw(name -> !name.equals(command.author().principal()));
    }
    repair.approved.takeMoneyForDefault(isMoneyDefault);
    if (wasPlan && (repair.approved.approvers().size() == 1 || repair.approved.draft() == null)) {
      repair.approved.cover(seen);
    }
    repairStore.save(repair);
    return repair;
  }

  /** A repair that is done can still cause more. */
  private static void lower(Repair done, ApprovalLimits named) {
    Claimed granted = done.allGranted();
    String excess = named.excess(new RepairView.Total(granted.count(), granted.money()));
    require(excess == null, Problem.CONFLICT, "It is too late for that limit. " + excess);
    done.approved.restrict(named);
  }

  /** What a take-back or a follow-up sends is granted under its payer's limits. */
  private void limitPayer(Repair payer, ApprovalLimits named) {
    payer.approved.restrict(named);
    payer.approved.takeMoneyForDefault(payer.approved.moneyIsDefault() && named.money() == null);
    repairStore.save(payer);
  }

  /** Approves what a repair has caused since it ended. */
  private void raise(
      Repair repair, Repair payer, ApprovalLimits limits, Control.Author author, long now) {
    payer.approved.give(author.principal(), limits);
    payer.record("apply", author, now);
    if (!payer.isWithheld()) {
      repairStore.hold(payer, Repair.Hold.LIFTED);
    }
    repairStore.save(payer);
    if (payer.id != repair.id) {
      repair.record("apply", author, now);
      repairStore.save(repair);
    }
  }

  private static void requireWithin(RepairView plan, Map<String, BigDecimal> limit, String advice) {
    require(
        limit.values().stream().allMatch(most -> most != null && most.signum() >= 0),
        Problem.BAD_REQUEST,
        "A limit in money must be 0 or more");
    require(
        plan.state() != RepairView.State.PLANNED
            || plan.total().outside() == 0
            || !plan.money().isEmpty()
            || plan.moneyLimit() != null,
        Problem.CONFLICT,
        "The plan counts no money, so that limit would check nothing. A kind's worth counts in"
            + " plans that are drafted after it is deployed");
    List<String> past = plan.total().past(limit);
    require(
        past.isEmpty(),
        Problem.CONFLICT,
        "The plan moves "
            + String.join(" and ", past)
            + " gross, past the limit of "
            + new ApprovalLimits(null, limit).moneyText()
            + advice);
  }

  private static void requireSeen(Repair plan, @Nullable Integer ordersSeen) {
    if (ordersSeen != null) {
      requireNoneAdded(plan, plan.orders.stream().skip(Math.max(ordersSeen, 0)));
    }
  }

  /** Refuses an order about a whole plan if some that its author has not seen add to it. */
  static void requireNoneAdded(Repair plan, Stream<RepairView.Order> unseen) {
    require(
        unseen.noneMatch(
            order -> order.command().equals("amend") || order.command().equals("decide")),
        Problem.CONFLICT,
        "Plan " + plan.id + " has been added to since you read it. Read it again");
  }

  Repair approve(
      Repair repair,
      @Nullable Long limit,
      @Nullable Map<String, BigDecimal> money,
      Control.Author author,
      long now) {
    require(
        repair.cascading.areOver(),
        Problem.CONFLICT,
        "Plan " + repair.id + " is still following a cascade. Apply it once it is planned");
    require(
        !repair.incomplete,
        Problem.CONFLICT,
        "Plan " + repair.id + " has only a part of its amendments. Send the rest, or discard it");

    require(
        repair.phase() != Phase.WITHHELD || !repairStore.questions().hold(repair),
        Problem.CONFLICT,
        "A question holds the outside effects of repair " + repair.id + ". Close that first");
    boolean joins = joins(repair, author);
    var standing = repair.approved.limits();
    var asked = new ApprovalLimits(limit, money);
    ApprovalLimits limits = joins ? asked.lowerOf(standing) : asked;
    if (repair.phase() == Phase.PLAN
        || repair.phase() == Phase.WITHHELD
        || (repair.phase().isApproved() && (joins || !limits.equals(standing)))) {
      repair.approved.give(author.principal(), limits);
      repair.record("apply", author, now);
      switch (repair.phase()) {
        case PLAN -> repairStore.approve(repair);
        case WITHHELD -> second.release(repair, now);
        default -> {
          repairStore.hold(repair, repair.isWithheld() ? Repair.Hold.OVER_LIMIT : Repair.Hold.NONE);
          repairStore.save(repair);
        }
      }
    } else if (!isRepeat(repair, author)) {
      if (repair.phase().isApproved()) {
        repair.approved.join(author.principal());
      }
      repair.record("apply", author, now);
      repairStore.save(repair);
    }
    return repair;
  }

  private static boolean isRepeat(Repair repair, Control.Author author) {
    return repair.orders.stream()
        .anyMatch(
            order ->
                order.equals(
                    new RepairView.Order(
                        "apply", author.principal(), author.reason(), order.atMicros())));
  }

  /** Whether an approval seconds somebody else's, which still holds. The lower limit then does. */
  private boolean joins(Repair repair, Control.Author author) {
    return seconds(repair, author)
        && (!repair.isWithheld()
            || repair.approved.limits().excess(views.apply(repair).partitions()) == null);
  }

  private boolean seconds(Repair repair, Control.Author author) {
    return second.isLacking(repair)
        && !repair.approved.approvers().isEmpty()
        && !repair.approved.approvers().contains(author.principal());
  }

  Repair discard(Control.Discard command, long now) {
    Repair repair = repairStore.findOrThrow(command.repair());
    if (repair.phase() != Phase.DISCARDED) {
      require(
          repair.phase() == Phase.PLAN,
          Problem.CONFLICT,
          "Repair %d has been approved, and cannot be discarded%s"
              .formatted(repair.id, repair.phase().isOpen() ? ". Stop it instead" : ""));
      requireSeen(repair, command.ordersSeen());
      repair.record("discard", command.author(), now);
      repairStore.discard(repair);
    }
    return repair;
  }

  Repair stop(Control.Stop command, long now) {
    Repair repair = repairStore.findOrThrow(command.repair());
    if (repair.phase() == Phase.DISCARDED || repair.phase().isStopped()) {
      return repair;
    }
    String refusal = whyNotStop(repairStore, repair);
    if (refusal != null) {
      throw new Refusal(Problem.CONFLICT, refusal);
    }
    boolean hasEnded = repair.phase() == Phase.DONE;
    if (repair.phase() == Phase.PLAN) {
      String author = command.author().principal();
      requireNoneAdded(
          repair,
          repair.orders.subList(1, repair.orders.size()).reversed().stream()
              .takeWhile(it -> !(it.principal().equals(author) && it.command().equals("apply")))
              .filter(it -> !it.principal().equals(author)));
    }
    repair.record("stop", command.author(), now);
    new Relapses(repairStore).withdraw(repair);

    if (hasEnded) {
      repairStore.move(repair, Phase.WITHHELD);
    }
    if (repair.phase().mayHavePublished() && second.holdsStop(repair, now)) {
      return repair;
    }
    switch (repair.phase()) {
      case PUBLISHING -> repairStore.move(repair, Phase.STOPPING);
      case WITHHELD -> {
        repairStore.move(repair, Phase.TAKING_BACK);
        reversals.takeBack(repair, now);
      }
      default -> repairStore.discard(repair);
    }
    return repair;
  }

  /** Whether a stop would be taken, and change anything. */
  static boolean wouldStop(RepairStore repairStore, Repair repair) {
    return repair.phase() != Phase.DISCARDED
        && !repair.phase().isStopped()
        && whyNotStop(repairStore, repair) == null;
  }

  private static @Nullable String whyNotStop(RepairStore repairStore, Repair repair) {
    boolean hasEnded = repair.phase() == Phase.DONE;
    String name = "Repair " + repair.id;
    if (hasEnded
        && !(repair.rulingsOf(Ruling.Reinstate.class).isEmpty()
            && repair.rulingsOf(Ruling.Unblock.class).isEmpty())) {
      return name + " has let its agents in again. Revoke them instead";
    }
    if (repairStore.reinstated().hasLostTrackOf(repair)) {
      return name
          + " went on in the time that a resume has lost, and cannot be taken back. Revoke its"
          + " agents instead, and then apply it";
    }
    if (repair.mayHavePublishedAnywhere() && !repair.phase().mayHavePublished()) {
      return name + " has published in the time that a resume has lost. Wait until it is applying";
    }
    if (hasEnded && repair.unfinishedIn.isEmpty()) {
      return name
          + (repair.needed == null
              ? " is done"
              : " has ended, and only what it has caused since waits for approval")
          + ". Reinstate its agents, or reopen its decisions";
    }
    return repair.kind == Repair.Kind.ORDERED
        ? null
        : name + " only completes another, and ends by itself";
  }

  Repair reopen(Control.Reopen command, long now) {
    Repair repair = repairStore.findOrThrow(command.repair());
    String refusal = reversals.whyNotReopen(repair);
    if (refusal != null) {
      throw new Refusal(Problem.CONFLICT, refusal);
    }
    return reversals.reopen(repair, command.author(), now);
  }
}
