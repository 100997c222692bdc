package dev.unpick.replication.link;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What other nodes' clocks showed when they were dialled, if they outvote this one's. Thread-safe.
 */
public final class PeerClocks {
  /** A handshake takes a while, and tells only whole seconds. */
  private static final Duration AGREED = Duration.ofSeconds(30);

  /** One that is shut out is dialled again much sooner, unless it has gone. */
  private static final long UNLINKED_NANOS = Duration.ofMinutes(1).toNanos();

  private record Sighting(Instant time, long nanos, boolean isLinked) {
    Instant at(long now) {
      return time.plusNanos(now - nanos);
    }

    boolean hasLapsed(long now) {
      return !isLinked && now - nanos > UNLINKED_NANOS;
    }
  }

  private final LongSupplier nanos;
  private final Map<String, Sighting> byPeer = new HashMap<>();
  private volatile @Nullable Sighting majority;

  PeerClocks(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized void saw(String peer, Instant theirs, boolean isLinked, Instant own) {
    long now = nanos.getAsLong();
    byPeer.put(peer, new Sighting(theirs, now, isLinked));
    byPeer.values().removeIf(it -> it.hasLapsed(now));
    List<Sighting> ahead =
        byPeer.values().stream().filter(it -> it.at(now).isAfter(own.plus(AGREED))).toList();
    List<Sighting> behind =
        byPeer.values().stream().filter(it -> it.at(now).isBefore(own.minus(AGREED))).toList();
    majority =
        Stream.of(ahead, behind)
            .filter(side -> 2 * side.size() > byPeer.size() + 1)
            .flatMap(List::stream)
            .min(Comparator.comparing(it -> Duration.between(own, it.at(now)).abs()))
            .orElse(null);
  }

  /** Null unless most nodes' clocks are ahead of this one's, or most are behind it. */
  public @Nullable Instant otherTime() {
    Sighting most = majority;
    return most == null || most.hasLapsed(nanos.getAsLong()) ? null : most.at(nanos.getAsLong());
  }
}
