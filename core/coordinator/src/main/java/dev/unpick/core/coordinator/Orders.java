package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Takes operators' commands. Each takes effect once or is refused for good, however often it is
 * sent.
 */
final class Orders {
  static final int MAX_RULINGS = 200_000;
  private static final int REASON_CHARS = 2000;

  private final RepairStore repairStore;
  private final SecondApproval second;
  private final StandingOrders standing;
  private final PrincipalOrders principals;
  private final RepairOrders courses;
  private final VerdictOrders verdicts;

  /** Repairs by the idempotency key or the content of the command that made them. */
  private final StateTable<String, Long> known;

  /** Why orders were refused as conflicts. A copy of one may still wait in a paused node. */
  private final StateTable<String, String> conflicts;

  Orders(
      Staging staging,
      RepairStore repairStore,
      Reversals reversals,
      SecondApproval second,
      StandingOrders standing,
      OrderPositions moments,
      Catalog catalog,
      Function<Repair, RepairView> views) {
    this.repairStore = repairStore;
    this.second = second;
    this.standing = standing;
    known =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.ORDER_KEYS,
            key -> new Encoder().text(key).toBytes(),
            Codec.NUMBER);
    conflicts =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REFUSED_ORDERS,
            key -> new Encoder().text(key).toBytes(),
            Codec.json(String.class));
    courses = new RepairOrders(repairStore, reversals, second, views);
    principals = new PrincipalOrders(repairStore, moments, courses, catalog, known);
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
      case Control.Revoke c -> once(c.asGiven(), c.author(), () -> principals.revoke(c, now));
      case Control.Reinstate c -> once(c, c.author(), () -> principals.reinstate(c, now));
      case Control.Unblock c -> once(c, c.author(), () -> principals.unblock(c, now));
      case Control.Apply c -> once(c, c.author(), () -> courses.apply(c, now));
      case Control.Discard c -> once(c, c.author(), () -> courses.discard(c, now));
      case Control.Stop c -> once(c, c.author(), () -> courses.stop(c, now));
      case Control.Reopen c -> once(c, c.author(), () -> courses.reopen(c, now));
      case Control.CloseQuestion c ->
          once(c, c.author(), () -> repairStore.questions().close(c, second, now));
      case Control.Decide c -> once(c, c.author(), () -> verdicts.decide(c, now));
      case Control.Amend c -> once(c.asGiven(), c.author(), () -> verdicts.amend(c, now));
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
          once(
              c,
              c.author(),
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

  /** Runs a command, unless its author's key has been used for it before. */
  private Repair once(Control command, Control.Author author, Supplier<Repair> effect) {
    requireReason(author);
    if (author.idempotencyKey().isEmpty()) {
      requireUnrevoked(author);
      return effect.get();
    }
    String key = keyOf(author);
    String keyAndContent = key + Hashes.of(0, Json.write(command));
    // A node expands a group into verdicts, and a retry's expansion differs. With none, it asks.
    boolean asks =
        command instanceof Control.Refuse
            || (command instanceof Control.Decide decide && decide.verdicts().isEmpty());
    Long first = known.get(asks ? key : keyAndContent);
    if (first != null) {
      return repairStore.findOrThrow(first);
    }
    requireUnrevoked(author);
    require(
        known.get(key) == null,
        Problem.KEY_REUSED,
        "This idempotency key was used for a different command");
    if (asks) {
      // Its node now refuses it.
      if (conflicts.get(key) == null) {
        conflicts.put(
            key,
            "This order was refused" + (command instanceof Control.Refuse c ? ": " + c.why() : ""));
      }
      return effect.get();
    }
    requireUnrefused(author);
    Repair repair = unlessRefused(command instanceof Control.Decide ? key : keyAndContent, effect);
    known.put(key, repair.id);
    known.put(keyAndContent, repair.id);
    return repair;
  }

  /** For a new order that is about no repair. */
  void requireValid(Control.Author author) {
    requireReason(author);
    requireUnrevoked(author);
  }

  private static void requireReason(Control.Author author) {
    require(
        !author.reason().isBlank() && author.reason().length() <= REASON_CHARS,
        Problem.BAD_REQUEST,
        "Give a reason of 1 to " + REASON_CHARS + " characters");
  }

  /** Clients take a conflict as the last word on all their attempts. */
  private Repair unlessRefused(String order, Supplier<Repair> effect) {
    requireUnrefused(order);
    try {
      return effect.get();
    } catch (Refusal e) {
      if (e.problem() == Problem.CONFLICT) {
        conflicts.put(order, e.getMessage());
      }
      throw e;
    }
  }

  /** For an order that is only put on record here, before its node carries it out. */
  void requireUnrefused(Control.Author author) {
    requireUnrefused(keyOf(author));
  }

  private void requireUnrefused(String order) {
    String conflict = conflicts.get(order);
    require(
        conflict == null,
        Problem.CONFLICT,
        conflict + ". That was this idempotency key's answer, so use another to try again");
  }

  private static String keyOf(Control.Author author) {
    return "key " + Json.write(List.of(author.principal(), author.idempotencyKey()));
  }

  /** Otherwise a revoked operator could discard its own repair, or reinstate itself. */
  private void requireUnrevoked(Control.Author author) {
    List<String> names = Authority.withDelegators(author.principal());
    names.addAll(Objects.requireNonNullElse(author.via(), List.of()));
    for (String name : names) {
      require(
          !repairStore.stateOf(name).isBlocked(),
          Problem.REVOKED,
          name + " is revoked. Another operator must give this order");
    }
  }

  static void require(boolean condition, Problem problem, String detail) {
    if (!condition) {
      throw new Refusal(problem, detail);
    }
  }
}
