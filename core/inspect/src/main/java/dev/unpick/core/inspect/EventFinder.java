package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.EventCursor;
import dev.unpick.model.webhook.EventType;
import dev.unpick.model.webhook.Subscription;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Finds a webhook's events by comparing the cluster with its cursor, as an operator who polls
 * would. So the engine knows nothing of webhooks, and nothing piles up for a receiver that is away.
 * See journal/webhooks.md.
 */
public final class EventFinder {
  private static final int MAX_WAITING = 100;
  private static final int MAX_WATCHED = 1000;
  private static final int REPAIRS_PER_LOOK = 200;
  private static final long COUNT_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** The least time between two events about decisions. */
  private static final long QUIET_MICROS = TimeUnit.MINUTES.toMicros(1);

  record Payload(EventType type, String timestamp, String cluster, Object data) {}

  record RepairData(
      long repair,
      String command,
      String by,
      String reason,
      long actions,
      long awaitingDecision,
      long outsideEffects) {}

  /** The count is exact unless a partition did not answer, or has more than is counted. */
  record DecisionData(long open, boolean exact, int questions) {}

  private final Partitions partitions;
  private final String cluster;
  private final Subscription webhook;
  private final long now;
  private final Map<Long, List<String>> watched;
  private final List<DeliveryQueue.Event> found = new ArrayList<>();
  private boolean raisedDecisions;

  private EventFinder(Partitions partitions, String cluster, Subscription webhook, long now) {
    this.partitions = partitions;
    this.cluster = cluster;
    this.webhook = webhook;
    this.now = now;
    watched = new TreeMap<>(webhook.cursor().watched());
  }

  /** The webhook's next version, with any new events in its queue. Empty if nothing has changed. */
  public static Optional<Subscription> advance(
      Catalog catalog, Leaders leaders, String cluster, Subscription webhook, long now) {
    if (webhook.queue().waiting().size() >= MAX_WAITING) {
      return Optional.empty();
    }
    var finder = new EventFinder(new Partitions(catalog, leaders), cluster, webhook, now);
    long lastRepair = finder.lookAtRepairs();
    var cursor = new EventCursor(lastRepair, finder.watched, finder.lookAtDecisions());
    return cursor.equals(webhook.cursor())
        ? Optional.empty()
        : Optional.of(webhook.next(cursor, webhook.queue().plus(finder.found)));
  }

  private long lookAtRepairs() {
    watchThoseThatWaitAgain();
    for (long id : List.copyOf(watched.keySet())) {
      partitions.repairs(id + 1, 1).forEach(this::lookAt);
    }
    long last = webhook.cursor().lastRepair();
    long newest = partitions.repairs(Long.MAX_VALUE, 1).stream().mapToLong(RepairView::id).sum();
    int count = watched.size() < MAX_WATCHED ? Math.clamp(newest - last, 0, REPAIRS_PER_LOOK) : 0;
    if (count > 0) {
      partitions.repairs(last + count + 1, count).reversed().forEach(this::lookAt);
    }
    return last + count;
  }

  /** What a repair causes after its end can take it past its limit. */
  private void watchThoseThatWaitAgain() {
    partitions
        .ask(Catalog.COORDINATOR, new Query.ShowRepairWaits(List.of()), Query.RepairWaits.class)
        .waits()
        .stream()
        .filter(
            it -> it.waitsFor() == Backlogs.Wait.LIMIT && it.id() <= webhook.cursor().lastRepair())
        .forEach(it -> watched.putIfAbsent(it.id(), List.of("raised")));
  }

  private void lookAt(RepairView repair) {
    RepairView.Order first = repair.orders().getFirst();
    List<Tally> tallies = repair.partitions().stream().map(RepairView.Share::tally).toList();
    var data =
        new RepairData(
            repair.id(),
            first.command(),
            first.principal(),
            first.reason(),
            tallies.stream().mapToLong(Tally::actionCount).sum(),
            tallies.stream()
                .flatMap(tally -> tally.actions().values().stream())
                .mapToLong(Tally.Actions::awaitingDecision)
                .sum(),
            tallies.stream().mapToLong(Tally::outsideCount).sum());
    var marks = new TreeSet<>(watched.getOrDefault(repair.id(), List.of()));
    RepairView.State state = repair.state();
    boolean readable = state == RepairView.State.PLANNED || repair.lacksOnlyTheAbsent();
    if (readable && marks.add(state + " " + orders(repair, "lapse"))) {
      add(EventType.PLAN_READY, data);
    }
    if (state == RepairView.State.NEEDS_APPROVAL && marks.add("held " + orders(repair, "apply"))) {
      add(EventType.REPAIR_NEEDS_APPROVAL, data);
    }
    // Each of a fleet's answers is a repair, and so is each follow-up.
    boolean routine =
        first.principal().startsWith("$")
            || (first.command().equals("decide") && orders(repair, "apply") == 0);
    if (state == RepairView.State.DONE && !(routine && marks.stream().allMatch("raised"::equals))) {
      add(EventType.REPAIR_DONE, data);
    }
    // A repair may close as many decisions as it opens, which no count would show.
    raisedDecisions |= repair.doneMicros() != 0 && data.awaitingDecision > 0 && marks.add("raised");
    switch (state) {
      case DONE, DISCARDED, STOPPED -> watched.remove(repair.id());
      default -> watched.put(repair.id(), List.copyOf(marks));
    }
  }

  private static long orders(RepairView repair, String command) {
    return repair.orders().stream().filter(order -> order.command().equals(command)).count();
  }

  private EventCursor.Decisions lookAtDecisions() {
    EventCursor.Decisions before = webhook.cursor().decisions();
    if (!webhook.endpoint().events().contains(EventType.DECISION_OPENED)) {
      return before;
    }
    boolean owed = before.owed() || raisedDecisions;
    boolean mayTell =
        Math.abs(now - before.toldMicros()) >= QUIET_MICROS
            && webhook.queue().waiting().stream().noneMatch(EventFinder::isAboutDecisions);
    if (!(owed && mayTell) && Math.abs(now - before.countedMicros()) < COUNT_MICROS) {
      return new EventCursor.Decisions(
          before.open(),
          before.questions(),
          owed,
          before.countedMicros(),
          before.toldMicros(),
          before.everParked());
    }
    var open = new TreeMap<>(before.open());
    var parked =
        new TreeMap<Integer, Long>(Objects.requireNonNullElse(before.everParked(), Map.of()));
    boolean exact = recount(open, parked);
    var questions = new TreeMap<String, Long>();
    partitions
        .ask(Catalog.COORDINATOR, new Query.ListQuestions(), Query.Questions.class)
        .open()
        .forEach(question -> questions.put(question.id(), question.count()));
    owed |= hasGrown(open, before.open()) || hasGrown(questions, before.questions());
    owed |= hasGrown(parked, Objects.requireNonNullElse(before.everParked(), Map.of()));
    if (!owed || !mayTell) {
      return new EventCursor.Decisions(open, questions, owed, now, before.toldMicros(), parked);
    }
    long total = open.values().stream().mapToLong(Long::longValue).sum();
    if (total > 0 || !exact || !questions.isEmpty()) {
      add(EventType.DECISION_OPENED, new DecisionData(total, exact, questions.size()));
    }
    return new EventCursor.Decisions(open, questions, false, now, now, parked);
  }

  private static boolean isAboutDecisions(DeliveryQueue.Event event) {
    return Json.read(event.body(), Payload.class).type() == EventType.DECISION_OPENED;
  }

  /** A partition that does not answer keeps its last count. Returns whether all are exact. */
  private boolean recount(Map<Integer, Long> open, Map<Integer, Long> parked) {
    List<Integer> all = partitions.all();
    List<Reply> replies = partitions.tryAll(Partitions.asks(all, _ -> new Query.ShowQueues()));
    boolean exact = true;
    for (int index = 0; index < all.size(); index++) {
      if (replies.get(index) instanceof Query.Queues queues) {
        open.put(all.get(index), queues.decisions().count());
        parked.put(all.get(index), queues.everParked());
        exact &= queues.decisions().count() < Backlogs.MOST_COUNTED;
      } else {
        exact = false;
      }
    }
    open.values().removeIf(count -> count == 0);
    parked.values().removeIf(count -> count == 0);
    return exact;
  }

  private static <K> boolean hasGrown(Map<K, Long> counts, Map<K, Long> before) {
    return counts.entrySet().stream()
        .anyMatch(each -> each.getValue() > before.getOrDefault(each.getKey(), -1L));
  }

  private void add(EventType type, Object data) {
    if (webhook.endpoint().events().contains(type)) {
      String time = Instant.EPOCH.plus(now, ChronoUnit.MICROS).toString();
      String body = Json.escapeSurrogates(Json.write(new Payload(type, time, cluster, data)));
      String id =
          "msg_" + HexFormat.of().toHexDigits(Hashes.of(0, webhook.endpoint().name() + body));
      found.add(new DeliveryQueue.Event(id, body, now, 0, 0));
    }
  }
}
