package dev.unpick.core.repair;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The drafts of keys for which an epoch has no room in memory. They lie in the order in which they
 * become due, so publishing reads them in one pass. Each stays until its key switches.
 */
final class StoredDrafts {
  private static final Codec<List<byte[]>> SEGMENTS =
      new Codec<>((out, all) -> out.list(all, Encoder::bytes), in -> in.list(Decoder::bytes));

  private final StateTable<Place, List<byte[]>> byPlace;
  private final StateTable<String, Due> dueByKey;
  private final Register<Long> count;

  /** For the frontier of all partitions, and for that of those which are present in an outage. */
  final Pass due = new Pass();

  final Pass cleared = new Pass();

  record Draft(Due due, String key, List<byte[]> segments) {}

  /**
   * When a draft has its turn.
   *
   * @param clock the value that the frontier must pass for its next step
   * @param last that of its last action, or 0 if a release up to 0.6.0 has stored it
   */
  record Due(long clock, long last) {
    static final Codec<Due> CODEC =
        new Codec<>(
            (out, due) -> out.number(due.clock).number(due.last),
            in -> new Due(in.number(), in.hasMore() ? in.number() : 0));
  }

  /** An empty text marks the places that have a last action. */
  private record Place(Due due, String key) {
    byte[] bytes() {
      Encoder out = new Encoder().fixed(due.clock);
      return (due.last == 0 ? out : out.text("").fixed(due.last)).text(key).toBytes();
    }

    static Place read(Decoder in) {
      long clock = in.fixed();
      String key = in.text();
      return in.hasMore()
          ? new Place(new Due(clock, in.fixed()), in.text())
          : new Place(new Due(clock, 0), key);
    }
  }

  StoredDrafts(Staging staging, int space) {
    byPlace = staging.table(space, Tables.Epoch.DRAFTS, Place::bytes, SEGMENTS);
    dueByKey =
        staging.table(
            space, Tables.Epoch.DRAFTS_BY_KEY, key -> new Encoder().text(key).toBytes(), Due.CODEC);
    count = staging.register(space, Tables.Epoch.DRAFT_COUNT, Codec.NUMBER, 0L);
  }

  boolean isEmpty() {
    return count.get() == 0;
  }

  @Nullable Draft of(String key) {
    Due due = isEmpty() ? null : dueByKey.get(key);
    return due == null
        ? null
        : new Draft(due, key, Objects.requireNonNull(byPlace.read(new Place(due, key))));
  }

  /** The key must have none. One that is all held needs no second look in the same outage. */
  void add(Draft draft, boolean held) {
    var place = new Place(draft.due, draft.key);
    byPlace.put(place, draft.segments);
    dueByKey.put(draft.key, draft.due);
    count.set(count.get() + 1);
    byte[] bytes = Staging.tagged(Tables.Epoch.DRAFTS, place.bytes());
    due.rewind(bytes, draft.due.clock);
    if (!held) {
      cleared.rewind(bytes, draft.due.clock);
    }
  }

  void remove(Draft draft) {
    byPlace.put(new Place(draft.due, draft.key), null);
    dueByKey.put(draft.key, null);
    count.set(count.get() - 1);
  }

  /** Goes through them in order. */
  final class Pass {
    /** Those before this have been handed out. A new leader starts again. */
    private byte[] next = {Tables.Epoch.DRAFTS};

    /** None from there on is due before this clock value. */
    private long nextDue;

    void restart() {
      rewind(new byte[] {Tables.Epoch.DRAFTS}, 0);
    }

    private void rewind(byte[] place, long clock) {
      next = Arrays.compareUnsigned(place, next) < 0 ? place : next;
      nextDue = Math.min(nextDue, clock);
    }

    boolean mayHaveAny(long before) {
      return !isEmpty() && nextDue < before;
    }

    /** The next of those that are due before a clock value. Each is handed out once. */
    List<Draft> take(long before, int limit) {
      var taken = new ArrayList<Draft>();
      if (!mayHaveAny(before)) {
        return taken;
      }
      nextDue = Long.MAX_VALUE;
      var quota = Quota.page(limit);
      byPlace.visit(
          next,
          new byte[] {Tables.Epoch.DRAFTS + 1},
          limit + 1,
          found -> {
            Place place = Place.read(new Decoder(Staging.untagged(found.key())));
            var draft = new Draft(place.due, place.key, found.value());
            if (draft.due.clock >= before || quota.isSpent()) {
              nextDue = draft.due.clock;
              return false;
            }
            quota.spend(draft.segments.stream().mapToLong(segment -> segment.length).sum());
            next = Arrays.copyOf(found.key(), found.key().length + 1);
            return taken.add(draft);
          });
      return taken;
    }
  }
}
