package dev.unpick.lab.simulate;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Erasure;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Every order to erase that was taken is carried out, also after a restore. From then on no commit
 * gives the key a row, unless it has a later request's action: see {@link LaterWritesStand}. No
 * step of a repair leaves for its earlier actions, and their records show nothing of it.
 */
final class ErasedStaysErased implements Checker {
  private final MemoryCluster cluster;
  private final Inspection inspector;
  private final Replicas replicas;
  private final PrivacyDesk desk;
  private final Repairs repairs;
  private final LaterWritesStand laterWrites;
  private final Map<Key, NavigableSet<Position>> erasures = new HashMap<>();

  /** The latest of any other action, in any history. */
  private final Map<Key, Position> latest = new HashMap<>();

  /** The same for erasures. */
  private final Map<Key, Position> everErased = new HashMap<>();

  private final Map<ActionId, Action> actions = new HashMap<>();

  /** By idempotency key. */
  private final Map<String, ActionId> senders = new HashMap<>();

  private record Key(int partition, String name) {}

  ErasedStaysErased(
      MemoryCluster cluster,
      Inspection inspector,
      Replicas replicas,
      PrivacyDesk desk,
      Repairs repairs) {
    this.repairs = repairs;
    this.cluster = cluster;
    this.inspector = inspector;
    this.replicas = replicas;
    this.desk = desk;
    laterWrites = new LaterWritesStand(partition -> replicas.stores().get(partition - 1));
    desk.goBy(this::wasErased);
  }

  @Override
  public void committed(int partition, Batch batch) {
    laterWrites.committed(partition, batch);
    batch.records().forEach(it -> note(partition, HistoryCodec.ACTION.decode(it.bytes())));
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.REVISED && put.value() != null) {
        note(partition, HistoryCodec.REVISED.decode(put.value()).action());
      }
    }
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.ROWS
          && replicas.stores().get(partition - 1).get(Spaces.ROWS, put.key()) != null) {
        RowRef row = Keys.row(put.key());
        var key = new Key(partition, RowRef.partitionKey(row.key()));
        require(
            !isErased(key, latest.getOrDefault(key, Position.START)),
            () -> row + " has come back in partition " + partition);
      }
    }
  }

  private void note(int partition, Action action) {
    var key = new Key(partition, action.key());
    if (!action.isErasure()) {
      latest.merge(key, action.erased() ? Position.START : action.position(), Position::max);
      actions.put(new ActionId(partition, action.position()), action);
    } else if (action.run().input().equals(Action.WHOLE_KEY)) {
      erasures.computeIfAbsent(key, _ -> new TreeSet<>()).add(action.position());
      everErased.merge(key, action.position(), Position::max);
    }
  }

  private boolean isErased(Key key, Position position) {
    return erasures.containsKey(key) && erasures.get(key).higher(position) != null;
  }

  private boolean isErased(ActionId id, Action action) {
    return action.erased() || isErased(new Key(id.partition(), action.key()), id.position());
  }

  /** Whether any history has erased an action's key since. */
  boolean wasErased(ActionId id) {
    Action action = actions.get(id);
    return action != null
        && (action.erased()
            || id.position()
                .isBefore(
                    everErased.getOrDefault(
                        new Key(id.partition(), action.key()), Position.START)));
  }

  /** Only what may have left before may be repeated, and a live action's own request be made. */
  void begun(Attempt attempt) {
    ActionId id = attempt.effect().action();
    Action action = actions.get(id);
    boolean isFirst = senders.putIfAbsent(attempt.key(), id) == null;
    if (isFirst
        && action != null
        && !takesBackAnotherKeys(attempt, action)
        && attempt.target() instanceof Attempt.Outside
        && isErased(id, action)) {
      require(
          attempt.verb() != Attempt.Verb.VOID
              && attempt.amends().isEmpty()
              && action.run().effects().stream()
                  .anyMatch(
                      it ->
                          it.name().equals(attempt.effect().name())
                              && it.payload().equals(attempt.payload())),
          () -> "A repair has sent " + attempt + " for " + action);
    }
  }

  /** An action may have been handed that before it was erased. */
  private boolean takesBackAnotherKeys(Attempt attempt, Action action) {
    return !attempt.amends().isEmpty()
        && attempt.amends().stream()
            .map(senders::get)
            .allMatch(sender -> sender != null && isOfAnotherStandingKey(sender, action));
  }

  private boolean isOfAnotherStandingKey(ActionId id, Action action) {
    Action sender = actions.get(id);
    return sender != null && !sender.key().equals(action.key()) && !isErased(id, sender);
  }

  @Override
  public void wentBack(int group, long lastClock) {
    laterWrites.wentBack(group, lastClock);
    erasures.forEach(
        (key, all) -> all.removeIf(it -> key.partition == group && it.clock() > lastClock));
  }

  @Override
  public void ended() {
    Map<String, Erasure> shown = new HashMap<>();
    // An order that a restore has saved is listed twice if its unanswered client repeats it.
    List<Erasure> listed = inspector.erasures(Long.MAX_VALUE, Integer.MAX_VALUE);
    listed.forEach(it -> shown.put(it.reason(), it));
    checkLost(listed);
    if (!shown.isEmpty()) {
      replicas.stores().forEach(store -> laterWrites.note(Replicas.history(store).values()));
    }
    for (ErasureCommand.Erase order : desk.taken()) {
      Erasure erasure = shown.get(order.author().reason());
      require(
          erasure != null && erasure.state() != Erasure.State.ERASING,
          () -> order + " is shown as " + erasure);
      for (String service : order.places()) {
        for (String name : order.keys()) {
          check(new Key(cluster.catalog().serviceOrThrow(service).partitionOf(name), name));
        }
      }
    }
  }

  /** An order that is lost must be asked for, if any partition's history has heard of it. */
  private void checkLost(Collection<Erasure> listed) {
    byte[] witness = {Tables.Meta.ERASURES_HEARD};
    List<Long> missing =
        cluster.partitions().stream()
            .flatMap(group -> group.log().stream())
            .flatMap(batch -> batch.puts().stream())
            .filter(put -> put.space() == Spaces.META && Arrays.equals(put.key(), witness))
            .map(put -> Codec.NUMBER.decode(Objects.requireNonNull(put.value())))
            .filter(stamp -> listed.stream().noneMatch(it -> it.orderedMicros() == stamp))
            .toList();
    boolean asked =
        repairs.views().stream()
            .filter(it -> !it.questions().isEmpty())
            .anyMatch(it -> it.orders().getFirst().reason().endsWith("has lost orders to erase"));
    require(asked || missing.isEmpty(), () -> "Nobody is asked for the erasures of " + missing);
  }

  private void check(Key key) {
    require(isErased(key, Position.START), () -> key + " was never erased");
    if (cluster.timeline().now() - Timeline.START_MICROS > TimeUnit.DAYS.toMicros(1)) {
      return; // Some may have expired.
    }
    List<Revised> own =
        Replicas.history(replicas.stores().get(key.partition - 1)).values().stream()
            .filter(it -> it.action().key().equals(key.name))
            .toList();
    List<Long> stamps =
        desk.stampsOf(cluster.catalog().ofPartition(key.partition).name(), key.name);
    if (!stamps.isEmpty()) {
      laterWrites.check(stamps, own);
    }
    own.reversed().stream()
        .map(Revised::action)
        .filter(it -> it.erased() || isErased(key, it.position()))
        .limit(3)
        .map(it -> Json.write(inspector.action(new ActionId(key.partition, it.position()))))
        .forEach(it -> require(!it.contains('"' + key.name), () -> key + " is shown in " + it));
  }
}
