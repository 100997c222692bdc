package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes the orders that make or change repairs. */
final class Orders {
  static final int MAX_RULINGS = 200_000;

  private static final String AMENDMENTS_AS_SENT = "amendments ";

  private final RepairStore repairStore;
  private final SecondApproval second;
  private final StandingOrders standing;
  private final PrincipalOrders principals;
  private final RepairOrders courses;
  private final VerdictOrders verdicts;

  private final FirstAnswers answers;
  private final EarlyBlocks earlyBlocks;
  private final Catalog catalog;

  Orders(
      Staging staging,
      RepairStore repairStore,
      FirstAnswers answers,
      EarlyBlocks earlyBlocks,
      Reversals reversals,
      SecondApproval second,
      StandingOrders standing,
      OrderPositions moments,
      Catalog catalog,
      Function<Repair, RepairView> views) {
    this.repairStore = repairStore;
    this.second = second;
    this.standing = standing;
    this.answers = answers;
    this.earlyBlocks = earlyBlocks;
    this.catalog = catalog;
    courses = new RepairOrders(repairStore, reversals, second, views);
    principals = new PrincipalOrders(repairStore, moments, courses, catalog, answers.results());
    verdicts = new VerdictOrders(staging, repairStore, catalog);
  }

  /** Returns the repair that it has made or changed. */
  Repair take(Control order, long now) {
    long last = repairStore.coordinatorState().lastRepair;
    Repair repair = carryOut(order, now);
    if (repair.id > last) {
      standing.ask(repairStore, repair, now);
    }
    standing.note(repair);
    return repair;
  }

  private Repair carryOut(Control order, long now) {
    return switch (order) {
      case Control.Revoke c ->
          repairStore.findOrThrow(
              answers.once(
                  FirstAnswers.ABOUT_REPAIRS,
                  c.author(),
                  c.asGiven(),
                  () -> blockEarly(c),
                  () -> principals.revoke(c, now).id));
      case Control.Reinstate c -> once(c, c.author(), () -> principals.reinstate(c, now));
      case Control.Unblock c -> once(c, c.author(), () -> principals.unblock(c, now));
      case Control.Apply c -> once(c, c.author(), () -> courses.apply(c, now));
      case Control.Discard c -> once(c, c.author(), () -> courses.discard(c, now));
      case Control.Stop c -> once(c, c.author(), () -> courses.stop(c, now));
      case Control.Reopen c -> once(c, c.author(), () -> courses.reopen(c, now));
      case Control.CloseQuestion c ->
          once(c, c.author(), () -> repairStore.questions().close(c, second, now));
      case Control.Decide c when c.verdicts().isEmpty() ->
          earlierOrRefuse(c.author(), "", () -> verdicts.decide(c, now));
      case Control.Decide c -> decide(c, now);
      case Control.Amend c -> amend(c, now);
      case Control.Patch c ->
          once(
              c,
              c.author(),
              () -> {
                require(
                    c.patch().sinceMicros() <= Math.max(now, c.patch().lastClock()),
                    Problem.BAD_REQUEST,
                    "The patch starts in the future, so it would find no action. Check its time");
                return repairStore.create(List.of(c.patch()), "patch", c.author(), now);
              });
      case Control.Refuse c ->
          earlierOrRefuse(
              c.author(),
              ": " + c.why(),
              () -> {
                throw new Refusal(Problem.CONFLICT, c.why());
              });
      case Control.Show _, Control.ListRepairs _ ->
          throw new IllegalArgumentException("It is no order: " + order);
    };
  }

  /** Adds a round of a cascade to its plan, in the name of the order that asked for it. */
  void cascade(Repair plan, List<Ruling.Verdict> round) {
    verdicts.add(plan, round, plan.cascading.order());
  }

  private Repair once(Control command, Control.Author author, Supplier<Repair> effect) {
    return repairStore.findOrThrow(
        answers.once(FirstAnswers.ABOUT_REPAIRS, author, command, () -> effect.get().id));
  }

  private Repair amend(Control.Amend order, long now) {
    Control.Amend.Sent sent = order.sent();
    Supplier<Repair> save =
        () -> once(order.asGiven(), order.author(), () -> verdicts.amend(order, now));
    if (sent == null) {
      return save.get();
    }
    return repairStore.findOrThrow(
        answers.once(
            AMENDMENTS_AS_SENT,
            order.author(),
            sent.digest(),
            () -> {
              if (sent.refusal() != null) {
                throw new Refusal(sent.refusal());
              }
              return save.get().id;
            }));
  }

  /** A node expands a group into verdicts. A retry's differ, so a refusal holds for the key. */
  private Repair decide(Control.Decide order, long now) {
    try {
      return once(order, order.author(), () -> verdicts.decide(order, now));
    } catch (Refusal e) {
      answers.refuseKey(order.author(), e);
      throw e;
    }
  }

  /** A node is about to refuse an order, unless another try of it has made a repair. */
  private Repair earlierOrRefuse(Control.Author author, String why, Supplier<Repair> refusal) {
    Long first = answers.repairOf(author);
    if (first != null) {
      return repairStore.findOrThrow(first);
    }
    answers.admit(author, FirstAnswers.WAIT);
    answers.refuseKey(author, new Refusal(Problem.CONFLICT, "This order was refused" + why));
    return refusal.get();
  }

  private String blockEarly(Control.Revoke order) {
    // A refusal of a repeat would be stored, and would then end the order that was saved.
    if (!earlyBlocks.has(order)) {
      answers.requireUnrevoked(order.author());
      PrincipalOrders.check(order, catalog);
      earlyBlocks.add(order);
    }
    return EarlyBlocks.SAVED;
  }

  static void require(boolean condition, Problem problem, String detail) {
    if (!condition) {
      throw new Refusal(problem, detail);
    }
  }
}
