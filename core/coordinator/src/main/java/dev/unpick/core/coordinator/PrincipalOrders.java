package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The orders that revoke, reinstate and unblock. One that would change nothing is a repeat. */
final class PrincipalOrders {
  private final RepairStore repairStore;
  private final OrderPositions moments;
  private final RepairOrders courses;
  private final Catalog catalog;
  private final StateTable<String, Long> known;

  /** The table has repairs by the content of the order that made them. */
  PrincipalOrders(
      RepairStore repairStore,
      OrderPositions moments,
      RepairOrders courses,
      Catalog catalog,
      StateTable<String, Long> known) {
    this.repairStore = repairStore;
    this.moments = moments;
    this.courses = courses;
    this.catalog = catalog;
    this.known = known;
  }

  static void check(Control.Revoke command, Catalog catalog) {
    requireSome(command.revocations());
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
        check(revocation.only(), catalog);
      }
    }
  }

  Repair revoke(Control.Revoke command, long now) {
    check(command, catalog);
    String content = "revoke " + Hashes.of(0, Json.write(command.revocations()));
    Repair repair = twin(content);
    if (repair == null || !standsWhole(repair)) {

      Ruling.Moment moment = moments.of(Objects.requireNonNullElse(command.cuts(), Map.of()), now);
      List<Ruling.Revoke> stamped =
          command.revocations().stream().map(each -> stamp(each, now, moment)).toList();
      var blockedSince =
          repairStore.firstBlocks(stamped.stream().map(Ruling.Revoke::principal).toList());
      repair = repairStore.create(stamped, "revoke", command.author(), now);
      repairStore.place(repair, moment, blockedSince);
      known.put(content, repair.id);
    }
    return command.apply() ? approveIfPlan(repair, command.author(), now) : repair;
  }

  /** A principal that is blocked already may have slipped writes in ever since that order. */
  private Ruling.Revoke stamp(Ruling.Revoke revocation, long ordered, Ruling.Moment moment) {
    PrincipalState state = repairStore.stateOf(revocation.principal());
    if (!state.isBlocked()) {
      return revocation.orderedAt(ordered, moment);
    }
    return revocation.orderedAt(
        Math.min(state.blockedMicros(), ordered),
        state.isBlockedEarly() ? moment : blockedAt(state));
  }

  /** The moment of the first order since a principal was last unblocked. */
  private Ruling.Moment blockedAt(PrincipalState state) {
    Repair first = repairStore.findOrThrow(repairStore.firstBlock(state));
    if (first.moment != null) {
      return first.moment;
    }
    // A lost record leaves only its time. What is near that is asked about.
    long earliest = Math.max(0, state.blockedMicros() - Timestamps.MAX_SKEW_MICROS);
    return first.rulingsOf(Ruling.Revoke.class).stream()
        .filter(it -> it.principal().equals(state.principal()))
        .map(it -> new Ruling.Moment(it.cuts(), it.priorClocks(), it.unsureMicros()))
        .findFirst()
        .orElse(new Ruling.Moment(null, null, earliest));
  }

  private @Nullable Repair twin(String content) {
    Long id = known.get(content);
    Repair repair = id == null ? null : repairStore.findOrThrow(id);
    return repair == null || repair.phase() == Phase.DISCARDED || repair.phase().isStopped()
        ? null
        : repair;
  }

  /** Whether to give a repair's revocations again would change nothing. */
  private boolean standsWhole(Repair repair) {
    Set<String> ending =
        repairStore.open().stream()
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
                        && !repairStore.deciders().of(revocation.principal()).isEmpty())
                    && (repair.phase().isOpen()
                        || repairStore.stateOf(revocation.principal()).inForce().stream()
                            .anyMatch(
                                each ->
                                    each.repair() == repair.id
                                        && each.revocation().lastClock() == null)));
  }

  /** An order that repeats an approved one leaves its limit as it is. */
  private Repair approveIfPlan(Repair repair, Control.Author author, long now) {
    if (repair.phase() != Phase.PLAN) {
      return repair;
    }
    RepairOrders.requireNoneAdded(
        repair,
        repair.orders.stream().filter(order -> !order.principal().equals(author.principal())));
    courses.approve(
        repair, repair.approved.limits().outside(), repair.approved.limits().money(), author, now);
    repair.approved.awaitDefaults(true);
    repairStore.save(repair);
    return repair;
  }

  /** It leaves out the names that are not revoked, if any is. */
  Repair reinstate(Control.Reinstate command, long now) {
    List<PrincipalState> states = statesOf(command.principals());
    String content = content("reinstate", states);
    Repair repair = twin(content);
    if (repair == null || !reinstatesAll(repair, states)) {
      List<Ruling.Reinstate> rulings =
          those(
                  "revoked",
                  states,
                  state -> state.lastRevokedBy() != 0 || !state.inForce().isEmpty())
              .map(Ruling.Reinstate::new)
              .toList();
      repair = repairStore.create(rulings, "reinstate", command.author(), now);
      known.put(content, repair.id);
    }
    return command.apply() ? approveIfPlan(repair, command.author(), now) : repair;
  }

  /** Release 0.3.0 did not note which repair made a revocation. */
  private static boolean reinstatesAll(Repair repair, List<PrincipalState> states) {
    return states.stream()
        .allMatch(
            state ->
                repair.id >= state.lastRevokedBy()
                    && (repair.phase().isOpen() || state.inForce().isEmpty()));
  }

  /** It leaves out the names that are not blocked, if any is. */
  Repair unblock(Control.Unblock command, long now) {
    List<PrincipalState> states = statesOf(command.principals());
    String content = content("unblock", states);
    Repair repair = twin(content);
    if (repair == null
        || repair.id < states.stream().mapToLong(PrincipalState::blockedBy).max().orElse(0)) {
      List<Ruling.Unblock> rulings =
          those("blocked", states, PrincipalState::isBlocked)
              .map(name -> new Ruling.Unblock(name, 0))
              .toList();
      repair = repairStore.create(rulings, "unblock", command.author(), now);
      known.put(content, repair.id);
      repairStore.approve(repair);
    }
    return repair;
  }

  private List<PrincipalState> statesOf(List<String> names) {
    requireSome(names);
    return names.stream().distinct().sorted().map(repairStore::stateOf).toList();
  }

  private static void requireSome(List<?> named) {
    require(
        !named.isEmpty() && named.size() <= Orders.MAX_RULINGS,
        Problem.BAD_REQUEST,
        "Name from 1 to " + Orders.MAX_RULINGS + " principals");
  }

  private static String content(String verb, List<PrincipalState> states) {
    String names = states.stream().map(PrincipalState::principal).collect(Collectors.joining(" "));
    return verb + " " + (states.size() == 1 ? names : "$" + Hashes.of(0, names));
  }

  /**
   * The names that an order would change something for. Throws if there are none, or a plan would
   * revoke one.
   */
  private Stream<String> those(
      String word, List<PrincipalState> states, Predicate<PrincipalState> concerned) {
    Set<String> names =
        states.stream()
            .filter(concerned)
            .map(PrincipalState::principal)
            .collect(Collectors.toCollection(TreeSet::new));
    require(
        !names.isEmpty(),
        Problem.NOT_FOUND,
        (states.size() == 1 ? states.getFirst().principal() + " is not " : "None of them is ")
            + word);
    for (Repair plan : repairStore.active(it -> it.phase() == Phase.PLAN && !it.isAutomatic())) {
      for (Ruling.Revoke revocation : plan.rulingsOf(Ruling.Revoke.class)) {
        require(
            !names.contains(revocation.principal()),
            Problem.CONFLICT,
            "Repair "
                + plan.id
                + " plans to revoke "
                + revocation.principal()
                + ". Apply or discard it first");
      }
    }
    return names.stream();
  }

  /** A name that is mistyped would match nothing, and leave the damage in place. */
  private static void check(Selector only, Catalog catalog) {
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
}
