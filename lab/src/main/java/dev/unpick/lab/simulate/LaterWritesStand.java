package dev.unpick.lab.simulate;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An erasure takes exactly what came of earlier requests. A request is earlier if its partition's
 * log has it before the news of the order. So the check reads logs. Only for a partition that was
 * out of touch does it take the clock value in an era.
 */
final class LaterWritesStand implements Checker {
  private static final List<Character> NEWS =
      List.of(Tables.Meta.ERASURES_HEARD, Tables.Meta.ERASURES_TAKEN);

  /**
   * The last order that a request's partition had heard of, before and after the request's batch.
   */
  private record Heard(long before, long after, boolean reusesKey) {}

  /** By partition and key. */
  private final Map<List<Object>, Position> lastErasures = new HashMap<>();

  private final IntFunction<Store> stores;

  /** Of every history, by position. */
  private final Map<Position, Action> actions = new HashMap<>();

  private final Map<Position, Heard> requests = new HashMap<>();
  private final Map<Integer, Long> lastHeard = new HashMap<>();

  LaterWritesStand(IntFunction<Store> stores) {
    this.stores = stores;
  }

  @Override
  public void committed(int partition, Batch batch) {
    long after = heardIn(stores.apply(partition));
    long before = Math.min(after, lastHeard.getOrDefault(partition, 0L));
    lastHeard.put(partition, after);
    for (Batch.Append record : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(record.bytes());
      actions.put(action.position(), action);
      List<Object> key = List.of(partition, action.key());
      if (action.origin().cause() == null) {
        requests.put(action.position(), new Heard(before, after, lastErasures.get(key) != null));
      }
      if (action.isErasure() && action.run().input().equals(Action.WHOLE_KEY)) {
        lastErasures.put(key, action.position());
      }
    }
  }

  private static long heardIn(Store store) {
    long last = 0;
    for (char tag : NEWS) {
      byte[] stamp = store.get(Spaces.META, new byte[] {(byte) tag});
      last = Math.max(last, stamp == null ? 0 : Codec.NUMBER.decode(stamp));
    }
    return last;
  }

  @Override
  public void wentBack(int group, long lastClock) {
    lastErasures.values().removeIf(it -> it.partition() == group && it.clock() > lastClock);
  }

  /** Takes the calls that only replays have made, which may be the causes of others. */
  void note(Iterable<Revised> history) {
    history.forEach(it -> actions.put(it.action().position(), it.action()));
  }

  /**
   * Checks one key.
   *
   * @param stamps of the orders that name it, oldest first
   * @param history its actions, in order
   */
  void check(List<Long> stamps, List<Revised> history) {
    List<Position> erasures =
        history.stream()
            .map(Revised::action)
            .filter(it -> it.isErasure() && it.run().input().equals(Action.WHOLE_KEY))
            .map(Action::position)
            .toList();
    require(
        erasures.size() <= stamps.size(),
        () -> "The orders " + stamps + " have erased one key at " + erasures);
    for (Revised each : history) {
      Action action = each.action();
      Heard root = rootOf(action);
      if (root == null || action.isErasure() || erasures.isEmpty()) {
        continue;
      }
      boolean isLater = root.before >= stamps.getLast();
      if (action.position().isBefore(erasures.getLast())) {
        require(
            !isLater || !root.reusesKey,
            () -> "An erasure has deleted what a later request wrote: " + action);
      } else if (isLater) {
        require(!action.erased(), () -> "A later request has lost its writes: " + action);
      } else if (root.after < stamps.getLast()
          && action.rootEra().clock() < erasures.getLast().clock()
          && action.rootEra().clock() < stamps.getLast()) {
        require(
            each.current().writes().isEmpty(),
            () -> "An earlier request has written after the erasure: " + each);
      }
    }
  }

  /** Null if a cause on the way was only in a lost replay. */
  private @Nullable Heard rootOf(Action action) {
    Action at = action;
    for (Position cause; at != null && (cause = at.origin().cause()) != null; ) {
      at = actions.get(cause);
    }
    return at == null ? null : requests.get(at.position());
  }
}
