package dev.unpick.lab.simulate;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.LostHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What resumes and restores have really lost, which no machine knows. */
final class Losses implements Checker, LostHistory {
  private final Map<Position, Action> everRecorded = new HashMap<>();
  private final Set<Position> lost = new HashSet<>();
  private final Set<ActionId> added = new HashSet<>();
  private final Set<ActionId> addedInLostTime = new HashSet<>();
  private final Map<Integer, NavigableSet<Position>> justLost = new HashMap<>();

  /** By partition, the last action that it kept, and the first that it ran after its last loss. */
  private final Map<Integer, Long> lastKept = new HashMap<>();

  private final Map<Integer, Long> firstSince = new HashMap<>();
  private final Map<EffectId, Set<Run.Effect>> everRight = new LinkedHashMap<>();
  private final Set<Integer> resumed = new HashSet<>();

  /** What these commit is the end of their survivor's log. */
  private final Set<Integer> halted = new HashSet<>();

  private record Sent(int to, Frame.Packet packet) {}

  private final Map<Integer, List<Sent>> sent = new HashMap<>();
  private final Map<Integer, List<Sent>> sentBeforeLoss = new HashMap<>();

  final LostRevisions revisions = new LostRevisions();
  private final Supplier<Store> coordinator;
  private boolean restored;

  Losses(Supplier<Store> coordinator) {
    this.coordinator = coordinator;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append append : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(append.bytes());
      require(
          !lost.contains(action.position()), () -> "A lost action had the position of " + action);
      if (!halted.contains(partition)) {
        firstSince.putIfAbsent(partition, action.position().clock());
      }
      note(partition, Revised.never(action));
    }
    for (Batch.Put put : batch.puts()) {
      byte[] value = put.value();
      restored |= put.space() == Spaces.BACKUP;
      if (put.space() == Spaces.REVISED && value != null) {
        note(partition, HistoryCodec.REVISED.decode(value));
      }
    }
  }

  @Override
  public void sent(int from, int to, Envelope envelope) {
    halted.remove(from);
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Packet it
          && it.epoch() != 0
          && it.epoch() != Outbox.LINK
          && !ReviewScope.isLink(it.epoch())) {
        sent.computeIfAbsent(from, _ -> new ArrayList<>()).add(new Sent(to, it));
      }
    }
  }

  /** The repair packets that one partition had sent another before its last loss. */
  List<Frame.Packet> toldBefore(int from, int to) {
    return sentBeforeLoss.getOrDefault(from, List.of()).stream()
        .filter(it -> it.to == to)
        .map(Sent::packet)
        .toList();
  }

  private void note(int partition, Revised action) {
    var id = new ActionId(partition, action.action().position());
    everRecorded.put(id.position(), action.action());
    if (!id.position().isLive()) {
      added.add(id);
      addedInLostTime.remove(id);
    }
    revisions.note(id, action);
    for (Run.Effect effect : action.current().effects()) {
      everRight
          .computeIfAbsent(new EffectId(id, effect.name()), _ -> new LinkedHashSet<>())
          .add(effect);
    }
  }

  @Override
  public void wentBack(int group, long lastClock) {
    resumed.add(group);
    sentBeforeLoss.put(group, List.copyOf(sent.getOrDefault(group, List.of())));
    halted.add(group);
    lastKept.merge(group, lastClock, Math::min);
    firstSince.remove(group);
    var gone = new TreeSet<Position>();
    justLost.put(group, gone);
    everRecorded.keySet().stream()
        .filter(at -> at.isLive() && at.partition() == group)
        .filter(at -> at.clock() > lastClock)
        .filter(at -> !lost.contains(at))
        .forEach(gone::add);
    lost.addAll(gone);
    added.stream()
        .filter(id -> id.partition() == group && id.position().clock() > lastClock)
        .forEach(addedInLostTime::add);
  }

  /** Whether a replay had added a call in a time that is lost, and none has added it since. */
  boolean wasAddedInLostTime(ActionId call) {
    return addedInLostTime.contains(call);
  }

  boolean include(int group) {
    return resumed.contains(group);
  }

  /** Whether all groups went back together, to one commit time. */
  boolean areOfACut() {
    return restored;
  }

  /** Whether the coordinator has lost something that no backup could tell it of. */
  boolean includeOrders() {
    return include(Catalog.COORDINATOR) && !restored;
  }

  boolean any() {
    return !resumed.isEmpty();
  }

  @Override
  public boolean mayHaveShown(Reads.Remote read) {
    return span(read.partition(), read.point().clock());
  }

  /** Whether a value of a partition's clock is in a time that it has lost. */
  boolean span(int partition, long clock) {
    return clock > lastKept.getOrDefault(partition, Long.MAX_VALUE)
        && clock <= firstSince.getOrDefault(partition, Long.MAX_VALUE);
  }

  @Override
  public boolean has(Position action) {
    Action made = action.isLive() ? null : everRecorded.get(action);
    return made == null ? lost.contains(action) : has(((Origin.Called) made.origin()).parent());
  }

  @Override
  public List<Action> orphans() {
    return everRecorded.values().stream()
        .filter(
            it ->
                it.position().isLive()
                    && !has(it.position())
                    && it.origin() instanceof Origin.Called call
                    && has(call.parent()))
        .toList();
  }

  @Override
  public boolean mayRepeatWork(long repair) {
    return includeOrders() || new CoordinatorArchive(coordinator.get()).mayRepeatWork(repair);
  }

  boolean hasActions() {
    return !lost.isEmpty();
  }

  boolean hasActionsOf(int partition) {
    return lost.stream().anyMatch(it -> it.partition() == partition);
  }

  /** Those of a read's cells that the actions of its source's last loss had written by then. */
  long cellsBehind(Reads.Remote read) {
    long cells = 0;
    for (Position at :
        justLost.getOrDefault(read.partition(), new TreeSet<>()).headSet(read.point())) {
      Write write = Objects.requireNonNull(everRecorded.get(at)).run().write(read.row());
      cells |= write == null ? 0 : write.setMask() | write.addMask();
    }
    return cells & read.mask();
  }

  /** Every form that each effect has had, in any history. */
  Map<EffectId, Set<Run.Effect>> effects() {
    return everRight;
  }

  /** An effect as its action first requested it, or null if only a replay has. */
  Run.@Nullable Effect asRecorded(EffectId id) {
    Action action = Objects.requireNonNull(everRecorded.get(id.action().position()));
    return LostRevisions.named(action.run(), id.name());
  }

  /** What a lost action has in common with the one that ran in its place. */
  String lineage(Position position) {
    Action action = everRecorded.get(position);
    return action == null
        ? position.toString()
        : switch (action.origin()) {
          case Origin.Request request -> request.idempotencyKey();
          case Origin.Called call ->
              String.join("/", lineage(call.parent()), call.name(), action.key());
          case Origin.Result result -> lineage(result.action()) + ":" + result.effect();
        };
  }
}
