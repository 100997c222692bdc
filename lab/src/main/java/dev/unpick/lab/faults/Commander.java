package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.terminal.RepairText;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator who never lets the cluster rest. They revoke and reinstate the pricing agent, revoke
 * handfuls of other agents and grants, approve, limit and discard plans, decide and take decisions
 * back, with several repairs open.
 */
final class Commander {
  private static final int MOST_UNFINISHED = 3;
  private static final int AGENTS_AT_ONCE = 25;
  private static final int MOST_DECISIONS_AT_ONCE = 200;
  private static final Duration THINKING = Duration.ofMillis(700);

  private final Operator operator;
  private final Inspector inspector;
  private final Board board;
  private final Witness witness;
  private final Deputies deputies;
  private final Logbook logbook;
  private final RandomGenerator random;
  private final String since;
  private final Map<String, Long> acknowledged = new HashMap<>();
  private final Map<Long, List<String>> blocking = new HashMap<>();
  private final Map<String, ObjectNode> replacements = new HashMap<>();
  private long pricingRepair;
  private long lastDecided;
  private boolean pricingIsRevoked;
  private long nextOrderMicros;
  private int orders;

  Commander(
      Testbed bed,
      Board board,
      Witness witness,
      Deputies deputies,
      Logbook logbook,
      long seed,
      long sinceMicros) {
    this.operator = bed.operator();
    this.inspector = bed.inspector();
    this.board = board;
    this.witness = witness;
    this.deputies = deputies;
    this.logbook = logbook;
    this.random = new SplittableRandom(seed);
    this.since = Instant.EPOCH.plus(sinceMicros, ChronoUnit.MICROS).toString();
  }

  /** Looks at the repairs, and perhaps gives an order. */
  void work(boolean mayReinstate) {
    tolerating(
        () -> {
          board.refresh();
          noteBlocks();
          if (Span.nowMicros() >= nextOrderMicros) {
            nextOrderMicros = Span.starting(Span.nowMicros(), THINKING).toMicros();
            // Contractors approve their own amendments, and a second approval leaves no record.
            board
                .in(Stage.PLANNED)
                .filter(plan -> plan.amendedActions() == 0)
                .findFirst()
                .ifPresent(this::review);
            if (hasRoom()) {
              order(mayReinstate);
            }
          }
        });
  }

  /** Starts nothing new and approves what waits. Returns whether every repair has settled. */
  boolean windDown() {
    return tolerating(
            () -> {
              board.refreshFrom(1); // One that had settled may wait again.
              board.anyIn(Stage.PLANNED).ifPresent(plan -> apply(plan, null));
            })
        && board.open().isEmpty();
  }

  /** Each acknowledged order must be on the record of the repair that its answer named, alone. */
  void audit(List<RepairView> repairs) {
    var recorded = new HashMap<String, Set<Long>>();
    for (RepairView repair : repairs) {
      for (var order : repair.orders()) {
        // The approval of a follow-up raises its payer's limit, and is on both records.
        if (!repair.followUps().contains(acknowledged.getOrDefault(order.reason(), 0L))) {
          recorded.computeIfAbsent(order.reason(), _ -> new TreeSet<>()).add(repair.id());
        }
        auditReplacement(repair, order.reason());
      }
    }
    acknowledged.forEach(
        (reason, repair) -> {
          if (!Set.of(repair).equals(recorded.get(reason))) {
            logbook.violation(
                Violation.LOST_ORDERS,
                "%s went to repair %s, and is in %s"
                    .formatted(reason, repair, recorded.get(reason)));
          }
        });
  }

  private boolean hasRoom() {
    return board.open().stream().filter(one -> !Board.hasEnded(one)).count() < MOST_UNFINISHED;
  }

  private void order(boolean mayReinstate) {
    boolean pricingRests = board.find(pricingRepair).map(Board::hasEnded).orElse(true);
    int dice = random.nextInt(10);
    if (pricingRests && !pricingIsRevoked) {
      var target = new Orders.Target(Firm.PRICING_AGENT, since, null);
      pricingRepair = revoke("Revoke the pricing agent", List.of(target));
      pricingIsRevoked = true;
    } else if (pricingRests && mayReinstate && dice < 2) {
      // If the answer is lost, a second revocation is right whether or not this was carried out.
      pricingIsRevoked = false;
      pricingRepair =
          give(
              "Reinstate the pricing agent",
              reason -> operator.reinstate(Firm.PRICING_AGENT, reason, random.nextBoolean()));
    } else if (dice < 5) {
      revokeOthers();
    } else if (dice < 8) {
      decide(null);
    } else if (dice == 8 && board.find(lastDecided).filter(Board::hasEnded).isPresent()) {
      long decided = lastDecided;
      lastDecided = 0;
      String reason = announce("Reopen " + decided);
      note(reason, inspector.reopen(decided, reason));
    }
  }

  private void revokeOthers() {
    List<String> agents =
        Stream.generate(() -> Firm.agent(new SplittableRandom(random.nextLong())))
            .limit(AGENTS_AT_ONCE)
            .distinct()
            .toList();
    var names = new ArrayList<>(agents);
    var blocked = new ArrayList<>(agents);
    deputies
        .chooseRevocation(random)
        .ifPresent(
            target -> {
              names.add(target.name());
              // The first of them goes on trying every node.
              blocked.addAll(random.nextBoolean() ? 0 : blocked.size(), target.grants());
            });
    var targets = names.stream().map(name -> new Orders.Target(name, since, null)).toList();
    blocking.put(revoke("Revoke other agents and " + names.getLast(), targets), blocked);
  }

  private long revoke(String what, List<Orders.Target> targets) {
    return give(
        what, reason -> operator.revoke(new Orders.Revoke(targets, reason, random.nextBoolean())));
  }

  private void review(RepairView plan) {
    int dice = random.nextInt(10);
    if (plan.state() != RepairView.State.PLANNED || dice > 2) {
      apply(plan, null);
    } else if (dice == 0 && plan.id() != pricingRepair) {
      give("Discard " + plan.id(), reason -> operator.discard(plan.id(), reason));
    } else if (dice == 1) {
      decide(plan.id());
    } else {
      apply(plan, RepairText.sum(plan, Tally::outsideCount));
    }
  }

  private void apply(RepairView plan, @Nullable Long limit) {
    give("Apply " + plan.id(), reason -> operator.apply(plan.id(), reason, limit));
  }

  /** Of the outside effects only the late ones are settled, since sending them excuses nothing. */
  private void decide(@Nullable Long plan) {
    List<DecisionGroup> groups =
        inspector.decisionGroups(new DecisionFilter(plan, null, null)).stream()
            .filter(group -> !group.outside() || group.cause().equals("late"))
            .toList();
    if (groups.isEmpty()) {
      return;
    }
    DecisionGroup group = Loops.pick(groups, random);
    Paging some = Paging.first(1 + random.nextInt(MOST_DECISIONS_AT_ONCE));
    List<Decision> open =
        inspector.decisions(new DecisionFilter(plan, group.id(), null), some).items().stream()
            .filter(decision -> !Contractors.owns(decision))
            // A plan takes no answer about a call that only a replay makes.
            .filter(
                it ->
                    plan == null || group.outside() || ActionId.parse(it.id()).position().isLive())
            .toList();
    if (!open.isEmpty()) {
      String seen = String.join(",", open.stream().map(Decision::seen).toList());
      DecisionOrder order = choose(group, open).onPlan(plan).asSeen(seen);
      Decided decided = inspector.decide(order);
      note(order.reason(), decided);
      if (plan == null && decided.repair() != null) {
        lastDecided = decided.repair();
      }
    }
  }

  /**
   * A replacement changes one value of an edit. For a handler it vouches for the input as it is.
   */
  private DecisionOrder choose(DecisionGroup group, List<Decision> open) {
    Decision first = open.getFirst();
    if (first.input() instanceof ObjectNode input && !group.outside() && random.nextInt(4) == 0) {
      ObjectNode change = input.get("fields") instanceof ObjectNode fields ? alter(fields) : input;
      String reason = announce("replace " + first.id() + " with " + change);
      replacements.put(reason, change);
      return DecisionOrder.of("replace", reason, List.of(first.id())).withInput(change);
    }
    List<String> choices =
        group.options().stream()
            .map(DecisionGroup.Option::choice)
            .filter(List.of("send", "keep", "undo", "rerun")::contains)
            .toList();
    String choice = Loops.pick(choices, random);
    String reason = announce(choice + " " + open.size() + " of " + group.id());
    return DecisionOrder.of(choice, reason, open.stream().map(Decision::id).toList());
  }

  private static ObjectNode alter(ObjectNode fields) {
    String name = fields.fieldNames().next();
    JsonNode old = fields.get(name);
    ObjectNode change = Json.MAPPER.createObjectNode();
    ObjectNode altered = change.putObject("fields");
    if (old.isNumber()) {
      altered.put(name, old.asInt() + 1);
    } else {
      altered.put(name, old.asText() + " (amended)");
    }
    return change;
  }

  /** The oracle takes a replacement from the record, so the record is held to the order. */
  private void auditReplacement(RepairView repair, String reason) {
    ObjectNode change = replacements.get(reason);
    // A discarded plan keeps its orders, and drops their verdicts.
    if (change != null
        && repair.state() != RepairView.State.DISCARDED
        && repair.rulings().stream()
            .noneMatch(
                ruling ->
                    ruling instanceof Ruling.Verdict verdict
                        && !verdict.input().isEmpty()
                        && includes(Json.read(verdict.input(), JsonNode.class), change))) {
      logbook.violation(Violation.WRONG_RECORDS, reason + " became " + repair.rulings());
    }
  }

  private static boolean includes(JsonNode whole, JsonNode part) {
    return part.isObject()
        ? part.properties().stream()
            .allMatch(one -> includes(whole.path(one.getKey()), one.getValue()))
        : Json.write(part).equals(Json.write(whole));
  }

  private void note(String reason, Decided decided) {
    if (decided.repair() != null) {
      acknowledged.put(reason, decided.repair());
    }
  }

  private long give(String what, Function<String, CompletableFuture<RepairView>> order) {
    String reason = announce(what);
    RepairView repair = UnpickClient.await(order.apply(reason));
    acknowledged.put(reason, repair.id());
    board.update(repair);
    return repair.id();
  }

  private String announce(String what) {
    String reason = "Order " + ++orders + ": " + what;
    logbook.note(reason);
    return reason;
  }

  private void noteBlocks() {
    for (long id : List.copyOf(blocking.keySet())) {
      if (board.find(id).orElseThrow().blockedMicros() != 0) {
        witness.noteBlocked(Objects.requireNonNull(blocking.remove(id)));
      }
    }
  }

  /** An order may find its group down, or be overtaken by another repair. */
  private boolean tolerating(Runnable work) {
    try {
      work.run();
      return true;
    } catch (RefusedException refusal) {
      logbook.note("The operator was refused: " + refusal.refusal());
      return false;
    }
  }
}
