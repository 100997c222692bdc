package dev.unpick.core.partition;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Calls that have arrived and cannot run yet, in a queue for each lane. All of it is in the store,
 * so any number can wait: each call under its number, and for each lane a chain of those numbers.
 */
public final class WaitingCalls {

  /** A number's first byte is 0, so it sorts before every tag. */
  private static final byte[] END_OF_CALLS = {1};

  private static final Codec<Ends> ENDS =
      new Codec<>(
          (out, it) -> out.number(it.first).number(it.last),
          in -> new Ends(in.number(), in.number()));
  private static final Codec<Counts> COUNTS =
      new Codec<>(
          (out, it) -> out.number(it.lastNumber).number(it.calls).number(it.lanes),
          in -> new Counts(in.number(), in.number(), in.number()));

  private final Staging staging;
  private final StateTable<Long, Delivery> calls;
  private final StateTable<Long, Long> following;
  private final StateTable<Delivery.Lane, Ends> lanes;
  private final Register<Counts> counts;

  /** Numbers rise in the order of arrival. */
  public record Waiting(long number, Delivery delivery) {}

  private record Ends(long first, long last) {}

  private record Counts(long lastNumber, long calls, long lanes) {}

  WaitingCalls(Staging staging) {
    this.staging = staging;
    calls = staging.table(Spaces.INBOX, number -> Keys.of(number.longValue()), Delivery.CODEC);
    following =
        staging.table(
            Spaces.INBOX,
            Tables.Inbox.FOLLOWING,
            number -> Keys.of(number.longValue()),
            Codec.NUMBER);
    lanes = staging.table(Spaces.INBOX, Tables.Inbox.LANES, WaitingCalls::keyOf, ENDS);
    counts = staging.register(Spaces.INBOX, Tables.Inbox.COUNTS, COUNTS, new Counts(0, 0, 0));
    if (lastNumber() == 0) {
      // Up to value format 2, only the calls themselves were stored.
      staging
          .store()
          .entries(Spaces.INBOX, new byte[0], END_OF_CALLS, Integer.MAX_VALUE)
          .forEachRemaining(
              entry ->
                  queue(
                      ByteBuffer.wrap(entry.key()).getLong(),
                      Delivery.CODEC.decode(entry.value()).lane()));
    }
  }

  private static byte[] keyOf(Delivery.Lane lane) {
    return new Encoder().fixed(lane.source()).text(lane.key()).toBytes();
  }

  public void add(Delivery delivery) {
    queue(lastNumber() + 1, delivery.lane());
    calls.create(lastNumber(), delivery);
  }

  private void queue(long number, Delivery.Lane lane) {
    Ends ends = endsOf(lane);
    if (ends == null) {
      lanes.put(lane, new Ends(number, number));
    } else {
      following.create(ends.last, number);
      lanes.put(lane, new Ends(ends.first, number));
    }
    counts.set(new Counts(number, count() + 1, laneCount() + (ends == null ? 1 : 0)));
  }

  private @Nullable Ends endsOf(Delivery.Lane lane) {
    return count() == 0 ? null : lanes.get(lane);
  }

  public boolean has(Delivery.Lane lane) {
    return endsOf(lane) != null;
  }

  public @Nullable Waiting first(Delivery.Lane lane) {
    Ends ends = endsOf(lane);
    return ends == null
        ? null
        : new Waiting(ends.first, Objects.requireNonNull(calls.read(ends.first)));
  }

  /** The next of its lane, or the first if that one has left. */
  public @Nullable Waiting after(Delivery.Lane lane, long number) {
    Ends ends = endsOf(lane);
    if (ends == null || number >= ends.last) {
      return null;
    }
    long next = number < ends.first ? ends.first : Objects.requireNonNull(following.get(number));
    return new Waiting(next, Objects.requireNonNull(calls.read(next)));
  }

  /** Gives a call another input, or with null withdraws it. */
  public void correct(Waiting call, @Nullable String input, long repair) {
    Delivery sent = call.delivery;
    CorrectedCalls.add(staging, sent);
    calls.put(
        call.number,
        new Delivery(
            sent.origin(),
            sent.key(),
            sent.handler(),
            Objects.requireNonNullElse(input, ""),
            sent.again(),
            sent.late(),
            repair,
            sent.account(),
            sent.era()));
  }

  public void removeFirst(Delivery.Lane lane) {
    Ends ends = Objects.requireNonNull(endsOf(lane));
    boolean only = ends.first == ends.last;
    calls.put(ends.first, null);
    lanes.put(
        lane, only ? null : new Ends(Objects.requireNonNull(following.get(ends.first)), ends.last));
    if (!only) {
      following.put(ends.first, null);
    }
    counts.set(new Counts(lastNumber(), count() - 1, laneCount() - (only ? 1 : 0)));
  }

  /** Some lanes after one, or the first of all, in an order of their own. */
  public List<Delivery.Lane> lanesAfter(Delivery.@Nullable Lane lane, int limit) {
    byte[] key = Staging.tagged(Tables.Inbox.LANES, lane == null ? new byte[0] : keyOf(lane));
    return lanes
        .scan(Arrays.copyOf(key, key.length + 1), new byte[] {Tables.Inbox.LANES + 1}, limit)
        .stream()
        .map(found -> new Decoder(Staging.untagged(found.key())))
        .map(in -> new Delivery.Lane((int) in.fixed(), in.text()))
        .toList();
  }

  public boolean hasAnyFrom(int source) {
    return lanesAfter(new Delivery.Lane(source, ""), 1).stream()
        .anyMatch(lane -> lane.source() == source);
  }

  /** The call from another action that arrived first, unless many results came before it. */
  public Origin.@Nullable Called oldestCall(int searched) {
    var oldest = new ArrayList<Origin.Called>(1);
    var quota = Quota.page(searched);
    calls.visit(
        new byte[0],
        END_OF_CALLS,
        1,
        found -> {
          quota.spend(found.value().input().length());
          if (found.value().origin() instanceof Origin.Called call) {
            oldest.add(call);
          }
          return oldest.isEmpty() && !quota.isSpent();
        });
    return oldest.isEmpty() ? null : oldest.getFirst();
  }

  public long count() {
    return counts.get().calls;
  }

  public long laneCount() {
    return counts.get().lanes;
  }

  public long lastNumber() {
    return counts.get().lastNumber;
  }
}
