package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.AmendmentOrder;
import java.util.List;

/** The orders about single actions: decisions and amendments. */
final class VerdictOrders {
  private final RepairStore repairStore;
  private final Answers answers;
  private final Catalog catalog;

  VerdictOrders(Staging staging, RepairStore repairStore, Catalog catalog) {
    this.repairStore = repairStore;
    this.catalog = catalog;
    answers = new Answers(staging, repairStore);
  }

  Repair decide(Control.Decide command, long now) {
    require(
        !command.verdicts().isEmpty() && command.verdicts().size() <= Orders.MAX_RULINGS,
        Problem.BAD_REQUEST,
        "Decide from 1 to " + Orders.MAX_RULINGS + " items at once");
    command.verdicts().forEach(this::check);
    String cascade = command.cascade() == null ? null : checked(command.cascade());
    Repair repair = command.plan() == null ? null : planOrThrow(command.plan());
    if (repair != null) {
      requireLive(command.verdicts());
    }
    Control.Basis basis = command.basis();
    if (basis != null) {
      answers.requireUnanswered(command, basis);
    }
    if (repair == null) {
      repair = repairStore.create(List.of(), "decide", command.author(), now);
    } else {
      repair.record("decide", command.author(), now);
    }
    int order = repair.orders.size() - 1;
    add(repair, command.verdicts(), order);
    noteAuthor(repair);
    if (cascade != null) {
      repair.cascading.add(cascade, order, basis == null ? null : boundsOf(command, basis));
    } else if (command.plan() == null) {
      repair.approved.awaitDefaults(true);
      repairStore.approve(repair);
    }
    repairStore.save(repair);
    return repair;
  }

  private static Cascade.Bounds boundsOf(Control.Decide command, Control.Basis basis) {
    Ruling.Verdict first = command.verdicts().getFirst();
    ObjectNode recast =
        first.choice() == Ruling.Choice.EDIT
            ? Json.read(first.input(), ObjectNode.class).retain("as")
            : null;
    return new Cascade.Bounds(basis.lastClock(), basis.spared(), recast);
  }

  /** Adds a page of decisions that one of a repair's orders has given. */
  void add(Repair repair, List<Ruling.Verdict> page, int order) {
    repairStore.addDecisions(repair, page, order);
    note(repair, page, order);
  }

  private void note(Repair repair, List<Ruling.Verdict> verdicts, int order) {
    RepairRange.cover(repair, verdicts);
    answers.note(repair, order, verdicts);
  }

  /** Indexes who gave a repair's last order. */
  private void noteAuthor(Repair repair) {
    repair.lastRepairs.put(repair.orders.size() - 1, repairStore.coordinatorState().lastRepair);
    repairStore.deciders().add(repair);
  }

  Repair amend(Control.Amend command, long now) {
    List<Ruling.Verdict> page = command.verdicts();
    page.forEach(this::check);
    require(
        !page.isEmpty() || command.more() || command.plan() != null,
        Problem.BAD_REQUEST,
        "Give one amendment or more");
    var marker = List.of(new Ruling.Amend(page.size()));
    Control.Author author = command.author();
    Repair plan;
    if (command.plan() == null) {
      plan = repairStore.create(marker, "amend", author, now);
    } else {
      plan = planOrThrow(command.plan());
      // The later pages of a plan's first order were written before it had a draft.
      if (!plan.incomplete || plan.orders.size() > 1) {
        requireLive(page);
      }
      require(
          plan.amendedActions() + page.size() <= AmendmentOrder.MAX_PER_REPAIR,
          Problem.CONFLICT,
          "One repair takes " + AmendmentOrder.MAX_PER_REPAIR + " amendments");
      requireNoOtherSender(plan, author.principal());
      RepairView.Order last = plan.orders.getLast();
      if (!plan.incomplete
          || !last.equals(
              new RepairView.Order(
                  "amend", author.principal(), author.reason(), last.atMicros()))) {
        plan.record("amend", author, now);
      }
      plan.add(marker, plan.orders.size() - 1);
    }
    repairStore.verdicts().putLast(plan, page);
    note(plan, page, plan.orders.size() - 1);
    noteAuthor(plan);
    plan.incomplete = command.more();
    repairStore.save(plan);
    return plan;
  }

  /** Another's last order would mark the plan complete, with a part of the first one's missing. */
  private static void requireNoOtherSender(Repair plan, String principal) {
    String sender =
        plan.orders.reversed().stream()
            .filter(order -> order.command().equals("amend"))
            .map(RepairView.Order::principal)
            .findFirst()
            .orElse(principal);
    require(
        !plan.incomplete || sender.equals(principal),
        Problem.CONFLICT,
        "Plan %d awaits the rest of %s's amendments. Wait for those, or discard it"
            .formatted(plan.id, sender));
  }

  /** A call that only a draft makes may vanish, and then has nowhere to keep its order. */
  private static void requireLive(List<Ruling.Verdict> verdicts) {
    for (Ruling.Verdict verdict : verdicts) {
      require(
          verdict.action().position().isLive(),
          Problem.CONFLICT,
          "Only a replay makes the call %s, so an order about it cannot join a plan. Apply the plan, with --limit 0 to withhold its outside effects, and give the order then"
              .formatted(verdict.action()));
    }
  }

  private Repair planOrThrow(long id) {
    Repair plan = repairStore.findOrThrow(id);
    require(
        plan.phase() == Phase.PLAN && !plan.isAutomatic(),
        Problem.CONFLICT,
        "Repair " + plan.id + " is no longer a plan");
    return plan;
  }

  private static String checked(String group) {
    try {
      require(
          !GroupKey.parse(group).cause().isOutside(), Problem.BAD_REQUEST, "Only actions cascade");
      return group;
    } catch (IllegalArgumentException e) {
      throw new Refusal(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private void check(Ruling.Verdict verdict) {
    int partition = verdict.action().partition();
    require(
        partition >= 1 && partition <= catalog.partitionCount(),
        Problem.NOT_FOUND,
        "There is no action " + verdict.action());
    require(
        verdict.action().position().clock() >= repairStore.coordinatorState().horizon,
        Problem.CONFLICT,
        "The action " + verdict.action() + " has expired");
    require(
        (verdict.choice() == Ruling.Choice.REPLACE
                || verdict.choice() == Ruling.Choice.EDIT
                || verdict.input().isEmpty())
            && verdict.input().length() <= Limits.INPUT_CHARS,
        Problem.BAD_REQUEST,
        "Only a replacement takes an input, of up to " + Limits.INPUT_CHARS + " characters");
  }
}
