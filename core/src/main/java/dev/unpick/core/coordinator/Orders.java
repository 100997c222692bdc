package dev.unpick.core.coordinator;

import dev.unpick.core.query.GroupKey;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.AmendmentOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks and records operators' commands. Each takes effect once, however often it is sent. */
final class Orders {
  static final int MAX_RULINGS = 200_000;
  private static final int REASON_CHARS = 2000;

  private final Docket docket;
  private final Reversals reversals;
  private final Answers answers;
  private final Moments moments;
  private final Catalog catalog;
  private final ToLongFunction<Repair> outsideCount;

  /** Repairs by the idempotency key or the content of the command that made them. */
  private final Shelf<String, Long> known;

  Orders(
      Staging staging,
      Docket docket,
      Reversals reversals,
      Moments moments,
      Catalog catalog,
      ToLongFunction<Repair> outsideCount) {
    this.docket = docket;
    this.reversals = reversals;
    answers = new Answers(staging, docket);
    this.moments = moments;
    this.catalog = catalog;
    this.outsideCount = outsideCount;
    known =
        staging.shelf(Spaces.CONTROL, 'k', key -> new Encoder().text(key).toBytes(), Codec.NUMBER);
  }

  /** Runs a command, unless its author's key has been used for it before. */
  Repair once(Control command, Control.Author author, Supplier<Repair> effect) {
    require(
        !author.reason().isBlank() && author.reason().length() <= REASON_CHARS,
        Problem.BAD_REQUEST,
        "Give a reason of 1 to " + REASON_CHARS + " characters");
    if (author.idempotencyKey().isEmpty()) {
      requireUnrevoked(author);
      return effect.get();
    }
    String key = "key " + Json.write(List.of(author.principal(), author.idempotencyKey()));
    String keyAndContent = key + Hashes.of(0, Json.write(command));
    // A node expands a group into verdicts, and a retry's expansion differs. With none, it asks.
    boolean asks = command instanceof Control.Decide decide && decide.verdicts().isEmpty();
    Long first = known.get(asks ? key : keyAndContent);
    if (first != null) {
      return findOrThrow(first);
    }
    requireUnrevoked(author);
    require(
        known.get(key) == null,
        Problem.KEY_REUSED,
        "This idempotency key was used for a different command");
    Repair repair = effect.get();
    known.put(key, repair.id);
    known.put(keyAndContent, repair.id);
    return repair;
  }

  /** Otherwise a revoked operator could discard its own repair, or reinstate itself. */
  private void requireUnrevoked(Control.Author author) {
    List<String> names = Authority.withDelegators(author.principal());
    names.addAll(Objects.requireNonNullElse(author.via(), List.of()));
    for (String name : names) {
      require(
          !docket.stateOf(name).isBlocked(),
          Problem.REVOKED,
          name + " is revoked. Another operator must give this order");
    }
  }

  Repair findOrThrow(long id) {
    Repair repair = docket.find(id);
    if (repair == null) {
      throw new Refusal(Problem.NOT_FOUND, "There is no repair " + id);
    }
    return repair;
  }

  Repair revoke(Control.Revoke command, long now) {
    require(
        !command.revocations().isEmpty() && command.revocations().size() <= MAX_RULINGS,
        Problem.BAD_REQUEST,
        "Name from 1 to " + MAX_RULINGS + " principals");
    for (Ruling.Revoke revocation : command.revocations()) {
      require(
          !revocation.principal().isBlank() && !revocation.principal().startsWith("$"),
          Problem.BAD_REQUEST,
          "\"" + revocation.principal() + "\" cannot be revoked");
      require(
          revocation.sinceMicros() < revocation.untilMicros(),
          Problem.BAD_REQUEST,
          "The time range ends before it starts");
      if (revocation.only() != null) {
        check(revocation.only());
      }
    }
    String content = "revoke " + Hashes.of(0, Json.write(command.revocations()));
    Repair repair = twin(content);
    if (repair == null || !standsWhole(repair)) {
      long ordered = command.dateAt(now);
      Ruling.Moment moment = moments.of(Objects.requireNonNullElse(command.cuts(), Map.of()), now);
      List<Ruling.Revoke> stamped =
          command.revocations().stream().map(each -> stamp(each, ordered, moment)).toList();
      var blockedSince = new TreeMap<String, Long>();
      stamped.stream()
          .map(each -> docket.stateOf(each.principal()))
          .filter(PrincipalState::isBlocked)
          .forEach(state -> blockedSince.put(state.principal(), firstBlock(state)));
      repair = docket.create(stamped, "revoke", command.author(), now, ordered);
      repair.moment = moment;
      repair.blockedSince = blockedSince;
      docket.save(repair);
      known.put(content, repair.id);
    }
    return command.apply() ? approveIfPlan(repair, command.author(), now) : repair;
  }

  /** A principal that is blocked already may have slipped writes in ever since that order. */
  private Ruling.Revoke stamp(Ruling.Revoke revocation, long ordered, Ruling.Moment moment) {
    PrincipalState state = docket.stateOf(revocation.principal());
    return state.isBlocked()
        ? revocation.orderedAt(Math.min(state.blockedMicros(), ordered), blockedAt(state))
        : revocation.orderedAt(ordered, moment);
  }

  /** The moment of the first order since a principal was last unblocked. */
  private Ruling.Moment blockedAt(PrincipalState state) {
    Repair first = findOrThrow(firstBlock(state));
    return first.moment != null
        ? first.moment
        : first.rulingsOf(Ruling.Revoke.class).stream()
            .filter(earlier -> earlier.principal().equals(state.principal()))
            .map(earlier -> new Ruling.Moment(null, earlier.priorClocks(), earlier.unsureMicros()))
            .findFirst()
            .orElse(Ruling.Moment.UNKNOWN);
  }

  private long firstBlock(PrincipalState state) {
    return findOrThrow(state.blockedBy())
        .blockedSince
        .getOrDefault(state.principal(), state.blockedBy());
  }

  private @Nullable Repair twin(String content) {
    Long id = known.get(content);
    Repair repair = id == null ? null : findOrThrow(id);
    return repair == null || repair.discarded || repair.stopped ? null : repair;
  }

  /** Whether to give a repair's revocations again would change nothing. */
  private boolean standsWhole(Repair repair) {
    Set<String> ending =
        docket.open().stream()
            .filter(later -> later.id > repair.id)
            .flatMap(later -> later.rulingsOf(Ruling.OnPrincipal.class).stream())
            .filter(each -> each instanceof Ruling.Reinstate || each instanceof Ruling.Unblock)
            .map(Ruling.OnPrincipal::principal)
            .collect(Collectors.toSet());
    return repair.rulingsOf(Ruling.Revoke.class).stream()
        .allMatch(
            revocation ->
                !ending.contains(revocation.principal())
                    && !(repair.isOfEarlierFormat()
                        && !docket.deciders().of(revocation.principal()).isEmpty())
                    && (docket.isOpen(repair)
                        || docket.stateOf(revocation.principal()).inForce().stream()
                            .anyMatch(
                                each ->
                                    each.repair() == repair.id
                                        && each.revocation().lastClock() == null)));
  }

  /** An order that repeats an approved one leaves its limit as it is. */
  private Repair approveIfPlan(Repair repair, Control.Author author, long now) {
    return docket.isOpen(repair) && !docket.isApproved(repair)
        ? approve(repair, null, author, now)
        : repair;
  }

  Repair reinstate(Control.Reinstate command, long now) {
    String principal = command.principal();
    Repair repair = twin("reinstate " + principal);
    PrincipalState state = docket.stateOf(principal);
    // Release 0.3.0 did not note which repair made a revocation.
    if (repair == null
        || repair.id < state.lastRevokedBy()
        || (!docket.isOpen(repair) && !state.inForce().isEmpty())) {
      require(
          state.lastRevokedBy() != 0 || !state.inForce().isEmpty(),
          Problem.NOT_FOUND,
          principal + " is not revoked");
      requireNoPlanToRevoke(principal);
      repair =
          docket.create(
              List.of(new Ruling.Reinstate(principal)), "reinstate", command.author(), now);
      known.put("reinstate " + principal, repair.id);
    }
    return command.apply() ? approveIfPlan(repair, command.author(), now) : repair;
  }

  Repair unblock(Control.Unblock command, long now) {
    String principal = command.principal();
    PrincipalState state = docket.stateOf(principal);
    Repair repair = twin("unblock " + principal);
    if (repair == null || repair.id < state.blockedBy()) {
      require(state.isBlocked(), Problem.NOT_FOUND, principal + " is not blocked");
      requireNoPlanToRevoke(principal);
      repair =
          docket.create(
              List.of(new Ruling.Unblock(principal, 0)), "unblock", command.author(), now);
      known.put("unblock " + principal, repair.id);
      docket.approve(repair);
    }
    return repair;
  }

  private void requireNoPlanToRevoke(String principal) {
    for (Repair other : docket.open()) {
      boolean revokes =
          other.rulingsOf(Ruling.Revoke.class).stream()
              .anyMatch(revocation -> revocation.principal().equals(principal));
      require(
          !revokes || docket.isApproved(other),
          Problem.CONFLICT,
          "Repair " + other.id + " plans to revoke " + principal + ". Apply or discard it first");
    }
  }

  Repair apply(Control.Apply command, long now) {
    Repair repair = findOrThrow(command.repair());
    require(!repair.discarded, Problem.CONFLICT, "Repair " + repair.id + " was discarded");
    require(!repair.stopped, Problem.CONFLICT, "Repair " + repair.id + " was stopped");
    Integer seen = command.ordersSeen();
    require(
        seen == null
            || repair.orders.stream()
                .skip(Math.max(seen, 0))
                .allMatch(order -> order.command().equals("apply")),
        Problem.CONFLICT,
        "Plan " + repair.id + " has been added to since you read it. Read it again");
    Long limit = command.outsideLimit();
    require(
        limit == null || (repair.takesBack == 0 && !repair.isAutomatic()),
        Problem.CONFLICT,
        "Repair " + repair.id + " completes another, and takes no limit");
    if (limit != null && (docket.isOpen(repair) || docket.isWithheld(repair))) {
      long count = outsideCount.applyAsLong(repair);
      require(
          count <= limit,
          Problem.CONFLICT,
          "The plan has " + count + " outside effects, past the limit of " + limit);
    }
    return approve(repair, limit, command.author(), now);
  }

  private Repair approve(Repair repair, @Nullable Long limit, Control.Author author, long now) {
    require(
        repair.cascades.isEmpty(),
        Problem.CONFLICT,
        "Plan " + repair.id + " is still following a cascade. Apply it once it is planned");
    require(
        !repair.incomplete,
        Problem.CONFLICT,
        "Plan " + repair.id + " has only a part of its amendments. Send the rest, or discard it");
    for (Ruling.Reinstate reinstated : repair.rulingsOf(Ruling.Reinstate.class)) {
      long revoked = docket.stateOf(reinstated.principal()).lastRevokedBy();
      require(
          revoked < repair.id || !docket.isOpen(repair) || docket.isApproved(repair),
          Problem.CONFLICT,
          "Repair "
              + revoked
              + " has revoked "
              + reinstated.principal()
              + " since. Discard this plan, and reinstate again if you mean to");
    }
    if (docket.isOpen(repair)
        && (!docket.isApproved(repair) || !Objects.equals(limit, repair.outsideLimit))) {
      repair.outsideLimit = limit;
      repair.overLimit = false;
      repair.record("apply", author, now);
      docket.approve(repair);
      docket.save(repair);
    } else if (!docket.isOpen(repair) && docket.isWithheld(repair)) {
      repair.outsideLimit = limit;
      repair.record("apply", author, now);
      docket.release(repair);
    }
    return repair;
  }

  Repair discard(Control.Discard command, long now) {
    Repair repair = findOrThrow(command.repair());
    if (!repair.discarded) {
      require(
          !docket.isApproved(repair) && docket.isOpen(repair),
          Problem.CONFLICT,
          "Repair " + repair.id + " has been approved, and cannot be discarded. Stop it instead");
      repair.record("discard", command.author(), now);
      docket.discard(repair);
    }
    return repair;
  }

  Repair stop(Control.Stop command, long now) {
    Repair repair = findOrThrow(command.repair());
    if (repair.discarded || repair.stopped) {
      return repair;
    }
    require(
        docket.isOpen(repair) || docket.isWithheld(repair),
        Problem.CONFLICT,
        "Repair " + repair.id + " is done. Reinstate its agents, or reopen its decisions");
    require(
        repair.takesBack == 0 && !repair.isAutomatic(),
        Problem.CONFLICT,
        "Repair " + repair.id + " only completes another, and ends by itself");

    repair.record("stop", command.author(), now);
    if (docket.isOpen(repair) && !repair.mayHavePublished()) {
      docket.discard(repair);
      return repair;
    }
    repair.stopped = true;
    docket.withhold(repair);
    docket.save(repair);
    if (!docket.isOpen(repair)) {
      reversals.takeBack(repair, now);
    }
    return repair;
  }

  Repair reopen(Control.Reopen command, long now) {
    Repair repair = findOrThrow(command.repair());

    require(
        repair.doneMicros != 0
            && !repair.isAutomatic()
            && repair.verdicts() > repair.lastingVerdicts(),
        Problem.CONFLICT,
        "Repair "
            + repair.id
            + " has applied nobody's decision to keep or undo. A replacement cannot be taken"
            + " back, nor can a run");
    Repair earlier = docket.find(repair.reopenedBy);
    require(
        !repair.stopped
            && (earlier == null
                || earlier.discarded
                || (earlier.stopped && !docket.isWithheld(earlier))),
        Problem.CONFLICT,
        "The decisions of repair " + repair.id + " have been taken back already");
    return reversals.reopen(repair, command.author(), now);
  }

  Repair decide(Control.Decide command, long now) {
    require(
        !command.verdicts().isEmpty() && command.verdicts().size() <= MAX_RULINGS,
        Problem.BAD_REQUEST,
        "Decide from 1 to " + MAX_RULINGS + " items at once");
    command.verdicts().forEach(this::check);
    String cascade = command.cascade() == null ? null : checked(command.cascade());
    Repair repair = command.plan() == null ? null : planOrThrow(command.plan());
    Control.Basis basis = command.basis();
    if (basis != null) {
      answers.requireUnanswered(command, basis);
    }
    if (repair == null) {
      repair = docket.create(List.of(), "decide", command.author(), now);
    } else {
      repair.record("decide", command.author(), now);
    }
    int order = repair.orders.size() - 1;
    docket.addDecisions(repair, command.verdicts(), order);
    note(repair, command.verdicts());
    if (cascade != null) {
      repair.cascades.add(cascade);
      repair.cascadeOrders.put(cascade, order);
      if (basis != null) {
        repair.cascadeBounds.put(cascade, new Cascade.Bounds(basis.lastClock(), basis.spared()));
      }
    } else if (command.plan() == null) {
      docket.approve(repair);
    }
    docket.save(repair);
    return repair;
  }

  /** Indexes the verdicts of a repair's last order. */
  private void note(Repair repair, List<Ruling.Verdict> verdicts) {
    for (Ruling.Verdict verdict : verdicts) {
      repair.earliestClock = Math.min(repair.earliestClock, verdict.action().position().clock());
    }
    answers.note(repair, repair.orders.size() - 1, verdicts);
    repair.lastRepairs.put(repair.orders.size() - 1, docket.books().lastRepair);
    docket.deciders().add(repair);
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
      plan = docket.create(marker, "amend", author, now);
    } else {
      plan = planOrThrow(command.plan());
      require(
          plan.amendedActions() + page.size() <= AmendmentOrder.MAX_PER_REPAIR,
          Problem.CONFLICT,
          "One repair takes " + AmendmentOrder.MAX_PER_REPAIR + " amendments");
      RepairView.Order last = plan.orders.getLast();
      if (!plan.incomplete
          || !last.equals(
              new RepairView.Order(
                  "amend", author.principal(), author.reason(), last.atMicros()))) {
        plan.record("amend", author, now);
      }
      plan.add(marker, plan.orders.size() - 1);
    }
    docket.verdicts().putLast(plan, page);
    note(plan, page);
    plan.incomplete = command.more();
    docket.save(plan);
    return plan;
  }

  private Repair planOrThrow(long id) {
    Repair plan = findOrThrow(id);
    require(
        docket.isOpen(plan) && !docket.isApproved(plan),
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

  /** A name that is mistyped would match nothing, and leave the damage in place. */
  private void check(Selector only) {
    String name = only.service();
    String handler = only.handler();
    String prefix = only.keyPrefix();
    require(
        prefix == null
            || (!prefix.isEmpty() && !prefix.contains("/") && prefix.length() <= Limits.KEY_CHARS),
        Problem.BAD_REQUEST,
        "A key prefix is the start of a partition key, so it is not empty and has no /");
    if (name == null) {
      require(handler == null, Problem.BAD_REQUEST, "Name the handler's service too");
      return;
    }
    Deployment service =
        catalog
            .find(name)
            .orElseThrow(() -> new Refusal(Problem.NOT_FOUND, "There is no service " + name));
    require(
        handler == null || handler.equals(Action.EDIT) || service.latest(handler) != null,
        Problem.NOT_FOUND,
        "%s has no handler %s. It has %s, and %s for direct edits"
            .formatted(
                name, handler, new TreeSet<>(service.latestVersions().keySet()), Action.EDIT));
  }

  private void check(Ruling.Verdict verdict) {
    int partition = verdict.action().partition();
    require(
        partition >= 1 && partition <= catalog.partitionCount(),
        Problem.NOT_FOUND,
        "There is no action " + verdict.action());
    require(
        verdict.action().position().clock() >= docket.books().horizon,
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

  private static void require(boolean condition, Problem problem, String detail) {
    if (!condition) {
      throw new Refusal(problem, detail);
    }
  }
}
