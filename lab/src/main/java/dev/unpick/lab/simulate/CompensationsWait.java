package dev.unpick.lab.simulate;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.lab.standin.WaitingEffects;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Status;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * No reversal or correction leaves while an open decision could change its effect again, and
 * nothing waits for what is closed. An action hangs on its caller, and on whoever wrote what it
 * read in its own partition.
 */
final class CompensationsWait implements Checker {
  /** A review whose message was lost leaves the cluster quiet until it is sent again. */
  private static final Duration LONGEST_REVIEW = Duration.ofSeconds(10);

  private final MemoryCluster cluster;
  private final Inspection inspector;
  private final Replicas replicas;
  private final Repairs repairs;

  /**
   * By each repair's place in the order of publishing, what hangs on the decisions that were open
   * when it was done.
   */
  private final TreeMap<Long, Hanging> hanging = new TreeMap<>();

  private final Set<String> keys = new HashSet<>();
  private final Map<String, Long> leftFor = new HashMap<>();
  private boolean released;

  private record Hanging(Set<Position> byCalls, Set<Position> byAnything) {}

  CompensationsWait(
      MemoryCluster cluster, Inspection inspector, Replicas replicas, Repairs repairs) {
    this.cluster = cluster;
    this.inspector = inspector;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  @Override
  public void repairDone(RepairView repair) {
    var partitions = new HashMap<Position, Store>();
    var history = new TreeMap<Position, Revised>();
    for (Store store : replicas.stores()) {
      var own = Replicas.history(store);
      history.putAll(own);
      own.keySet().forEach(position -> partitions.put(position, store));
    }
    hanging.put(repair.order(), hangingIn(history, partitions));
  }

  private static Hanging hangingIn(
      Map<Position, Revised> history, Map<Position, Store> partitions) {
    var found = new Hanging(new HashSet<>(), new HashSet<>());
    var cellsInDoubt = new HashMap<List<Object>, Long>();
    history.forEach(
        (position, action) -> {
          Store store = Objects.requireNonNull(partitions.get(position));
          Revision standing = action.standing();
          boolean isOpen =
              standing.awaitsDecision()
                  && !standing.restoresIncompleteRow()
                  && !action.action().isPosting();
          Position parent =
              action.action().origin() instanceof Origin.Called call && standing.offered() != null
                  ? call.parent()
                  : Position.START;
          if (isOpen || found.byCalls.contains(parent)) {
            found.byCalls.add(position);
          }
          boolean hangs =
              isOpen
                  || found.byAnything.contains(parent)
                  || action.current().reads().rows().stream()
                      .anyMatch(
                          read ->
                              (read.mask()
                                      & cellsInDoubt.getOrDefault(List.of(store, read.row()), 0L))
                                  != 0);
          if (hangs) {
            found.byAnything.add(position);
          }
          for (Write write : action.current().writes()) {
            List<Object> row = List.of(store, write.row());
            long before = cellsInDoubt.getOrDefault(row, 0L);
            cellsInDoubt.put(
                row,
                hangs ? before | write.setMask() | write.addMask() : before & ~write.setMask());
          }
        });
    return found;
  }

  /** A later repair may list its effect before it arrives. */
  void dispatched(Attempt attempt) {
    if (attempt.target() instanceof Attempt.Outside && !attempt.amends().isEmpty()) {
      leftFor.put(attempt.key(), outboxOf(attempt).views().repairOf(attempt.effect()));
    }
  }

  private Outbox outboxOf(Attempt attempt) {
    int partition = attempt.effect().action().partition();
    return Outbox.reading(cluster.group(partition).store(), cluster.catalog(), partition);
  }

  /** An attempt has reached an outside receiver. */
  void attempted(Attempt attempt) {
    boolean isFirst = attempt.number() % (1 << Attempt.COUNT_BITS) == 1;
    if (!keys.add(attempt.key())
        || !isFirst
        || released
        || attempt.verb() != Attempt.Verb.SEND
        || attempt.amends().isEmpty()) {
      return;
    }
    ActionId action = attempt.effect().action();
    long repair = Objects.requireNonNull(leftFor.get(attempt.key()));
    EffectView listed = outboxOf(attempt).views().find(repair, attempt.effect());
    if (listed != null && listed.status() == Status.AWAITING_DECISION) {
      return; // What a person has been asked about follows without waiting.
    }
    Repairs.Life life = repairs.of(repair);
    // A repair that is publishing may have cancelled a reader on the way.
    boolean isPublishing =
        repairs.all().stream().anyMatch(it -> it.view.order() > 0 && it.doneAt == Repairs.NEVER);
    require(
        life.doneAt == Repairs.NEVER
            || hanging.tailMap(life.view.order()).values().stream()
                .anyMatch(
                    then ->
                        !(isPublishing ? then.byCalls : then.byAnything)
                            .contains(action.position())),
        () -> "An open decision could change this again: " + attempt + repairs);
  }

  /** Call it at rest. Returns whether anything was waiting. */
  boolean releaseAll() {
    if (!WaitingEffects.of(inspector, repairs.views()).needless().isEmpty()) {
      cluster.timeline().runFor(LONGEST_REVIEW);
      cluster.settle();
    }
    var waiting = WaitingEffects.of(inspector, repairs.views());
    require(
        waiting.needless().isEmpty(),
        () -> "It waits for nothing that is open: " + waiting.needless().getFirst() + repairs);
    List<OutsideEffect> pending = waiting.all();
    released = true;
    pending.stream()
        .map(OutsideEffect::repair)
        .distinct()
        .forEach(repair -> inspector.release(repair, new ReleaseOrder("the end", null, true)));
    return !pending.isEmpty();
  }
}
