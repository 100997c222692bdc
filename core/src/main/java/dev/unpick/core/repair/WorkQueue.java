package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Growth;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The actions to look at, in position order. The earliest are in memory, and the rest only stored.
 */
final class WorkQueue {
  private static final char TAG = 'q';
  private static final int HEAD_PER_CACHE_ENTRY = 16;

  private final History history;
  private final Shelf<Position, Visit> stored;
  private final Register<Long> size;

  /** The longest input that was offered since the queue was last empty, if it is not ordinary. */
  private final Register<Long> longestOffer;

  private final int ordinaryHeadLimit;
  private final TreeMap<Position, Visit> head = new TreeMap<>();
  private final Map<RowRef, Awaited> awaited = new HashMap<>();

  /** Every visit below this is in the head. */
  private Position spilledFrom;

  private static final class Awaited {
    int cursors;
    long cells;
  }

  WorkQueue(Parts parts, int space) {
    history = parts.history();
    stored = parts.staging().shelf(space, TAG, Keys::of, Visit.CODEC);
    size = parts.staging().register(space, 'n', Codec.NUMBER, 0L);
    longestOffer = parts.staging().register(space, 'o', Codec.NUMBER, (long) Growth.ORDINARY);
    ordinaryHeadLimit = HEAD_PER_CACHE_ENTRY * (parts.settings().cacheEntries() - 1);
    spilledFrom = size.get() == 0 ? Position.END : Position.START;
  }

  void add(Position position, Visit visit) {
    String input = visit.offer() == null ? null : visit.offer().input();
    if (input != null && input.length() > longestOffer.get()) {
      longestOffer.set((long) input.length());
    }
    boolean inHead = position.isBefore(spilledFrom);
    Visit queued = get(position);
    Visit merged = queued == null ? visit : queued.plus(visit);
    if (queued == null) {
      stored.create(position, merged);
      size.set(size.get() + 1);
    } else if (!merged.equals(queued)) {
      stored.put(position, merged);
    }
    if (inHead) {
      hold(position, merged);
      while (head.size() > headLimit()) {
        spilledFrom = head.lastKey();
        release(head.remove(spilledFrom));
      }
    }
  }

  /** Queues a cursor's next stop after a position, and returns whether it has one. */
  boolean follow(Visit.Cursor cursor, Position after) {
    Position next = history.next(cursor.term(), cursor.stops(), after);
    if (next == null || !cursor.reaches(next)) {
      return false;
    }
    add(next, new Visit(List.of(cursor), null));
    return true;
  }

  Map.@Nullable Entry<Position, Visit> first() {
    if (head.isEmpty() && size.get() > 0) {
      refill();
    }
    return head.firstEntry();
  }

  /** The end if the queue is empty. */
  Position firstPosition() {
    var first = first();
    return first == null ? Position.END : first.getKey();
  }

  void remove(Position position) {
    release(Objects.requireNonNull(head.remove(position)));
    stored.put(position, null);
    size.set(size.get() - 1);
    if (size.get() == head.size()) {
      spilledFrom = Position.END;
    }
    if (size.get() == 0 && longestOffer.get() > Growth.ORDINARY) {
      longestOffer.set((long) Growth.ORDINARY);
    }
  }

  boolean isEmpty() {
    return size.get() == 0;
  }

  @Nullable Visit get(Position position) {
    return position.isBefore(spilledFrom) ? head.get(position) : stored.get(position);
  }

  /** The cells of a row that queued actions have to reread. It only guides the fence. */
  long awaitedCells(RowRef row) {
    Awaited entry = awaited.get(row);
    return entry == null ? 0 : entry.cells;
  }

  /** Long inputs make the head shorter, so that it takes no more memory. */
  private int headLimit() {
    return (int) Math.max(2, (long) ordinaryHeadLimit * Growth.ORDINARY / longestOffer.get());
  }

  private void refill() {
    for (var found :
        stored.scan(
            Staging.tagged(TAG, Keys.of(spilledFrom)), new byte[] {TAG + 1}, headLimit() / 2)) {
      hold(Keys.position(Staging.untagged(found.key())), found.value());
    }
    spilledFrom = size.get() == head.size() ? Position.END : head.lastKey().successor();
  }

  private void hold(Position position, Visit visit) {
    for (Visit.Cursor cursor : visit.cursors()) {
      if (cursor.row() != null) {
        Awaited entry = awaited.computeIfAbsent(cursor.row(), _ -> new Awaited());
        entry.cursors++;
        entry.cells |= cursor.cells();
      }
    }
    release(head.put(position, visit));
  }

  private void release(@Nullable Visit visit) {
    for (Visit.Cursor cursor : visit == null ? List.<Visit.Cursor>of() : visit.cursors()) {
      if (cursor.row() != null) {
        awaited.computeIfPresent(cursor.row(), (_, entry) -> --entry.cursors == 0 ? null : entry);
      }
    }
  }
}
