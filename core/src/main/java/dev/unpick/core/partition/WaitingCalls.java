package dev.unpick.core.partition;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls that have arrived and cannot run yet, in a queue for each lane. */
public final class WaitingCalls {
  private static final int MAX_CALLS = 100_000;
  private static final long MAX_CHARS = 32L << 20;

  private final Shelf<Long, Delivery> stored;
  private final Map<Delivery.Lane, ArrayDeque<Waiting>> lanes = new LinkedHashMap<>();
  private long lastNumber;
  private int count;
  private long chars;

  /** Numbers rise in the order of arrival. */
  public record Waiting(long number, Delivery delivery) {}

  WaitingCalls(Staging staging) {
    stored = staging.shelf(Spaces.INBOX, number -> Keys.of(number.longValue()), Delivery.CODEC);
    staging
        .store()
        .forEach(
            Spaces.INBOX,
            entry ->
                queue(
                    ByteBuffer.wrap(entry.key()).getLong(), Delivery.CODEC.decode(entry.value())));
  }

  public void add(Delivery delivery) {
    queue(lastNumber + 1, delivery);
    stored.create(lastNumber, delivery);
  }

  private void queue(long number, Delivery delivery) {
    lastNumber = number;
    count++;
    chars += delivery.input().length();
    lanes
        .computeIfAbsent(delivery.lane(), _ -> new ArrayDeque<>(2))
        .add(new Waiting(number, delivery));
  }

  public @Nullable Waiting first(Delivery.Lane lane) {
    var queue = lanes.get(lane);
    return queue == null ? null : queue.getFirst();
  }

  public void removeFirst(Delivery.Lane lane) {
    var queue = Objects.requireNonNull(lanes.get(lane));
    Waiting first = queue.removeFirst();
    stored.put(first.number, null);
    count--;
    chars -= first.delivery.input().length();
    if (queue.isEmpty()) {
      lanes.remove(lane);
    }
  }

  public List<Delivery.Lane> lanes() {
    return List.copyOf(lanes.keySet());
  }

  public int count() {
    return count;
  }

  public long lastNumber() {
    return lastNumber;
  }

  /** Further packets then go unacknowledged, and wait on their senders' disks. */
  public boolean isFull() {
    return count >= MAX_CALLS || chars >= MAX_CHARS;
  }
}
