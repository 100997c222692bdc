package dev.unpick.core.recovery;

import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.loss.HistoryCheck;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives the {@link HistoryCheck} messages to look at between partitions that have nothing to say to
 * each other. The more partitions there are, the fewer each sends, so that their sum stays bounded.
 */
final class IdleLinkProbe {
  private static final long REPEAT_MICROS = 150_000;

  /** All partitions together send one routine message in this time. */
  private static final long ROUTINE_MICROS = 5_000;

  private static final long SHORTEST_PAUSE_MICROS = 250_000;

  /** How many would be pinged in one round, if every partition had lost something. */
  private static final int PINGS_PER_ROUND = 2048;

  private final Outputs post;
  private final HistoryCheck check;
  private final int self;
  private final int partitions;

  /** The peers whose word is waited for, with when each was last pinged. */
  private final Map<Integer, Long> awaited = new HashMap<>();

  /** The peers that have not been heard from since a loss. */
  private final ArrayDeque<Integer> unheard = new ArrayDeque<>();

  /** Whether there are any. The next leader then asks everybody again. */
  private final Register<Boolean> isAsking;

  private long pingedAt;
  private long visitedAt;
  private int visited;

  IdleLinkProbe(
      Staging staging, Outputs post, HistoryCheck check, int self, int partitions, long now) {
    this.post = post;
    this.check = check;
    this.self = self;
    this.partitions = partitions;
    visited = self;
    visitedAt = now;
    isAsking =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.ASKING_PEERS,
            new Codec<>(Encoder::flag, Decoder::flag),
            false);
    if (isAsking.get()) {
      pingEverybody();
    }
  }

  /** Whether a peer has yet to confirm this leader. If so, it is asked to. */
  boolean awaits(int peer, long now) {
    if (peer == self || check.isConfirmedBy(peer)) {
      return false;
    }
    if (Math.abs(now - awaited.getOrDefault(peer, 0L)) >= REPEAT_MICROS) {
      awaited.put(peer, now);
      post.send(peer, new Frame.Ping());
    }
    return true;
  }

  /** A lost history may have dealt with anybody. */
  void pingEverybody() {
    unheard.clear();
    IntStream.range(0, partitions - 1).forEach(step -> unheard.add((self + step) % partitions + 1));
    isAsking.set(!unheard.isEmpty());
  }

  /** Whether some peer has yet to say what it remembers of a lost history. */
  boolean isAsking() {
    return isAsking.get();
  }

  void flush(long now) {
    if (!unheard.isEmpty() && Math.abs(now - pingedAt) >= REPEAT_MICROS) {
      pingedAt = now;
      for (int left = Math.clamp(PINGS_PER_ROUND / partitions, 1, unheard.size());
          left > 0;
          left--) {
        int peer = unheard.remove();
        if (awaits(peer, now)) {
          unheard.add(peer);
        }
      }
      if (unheard.isEmpty()) {
        isAsking.set(false);
      }
    }
    if (Math.abs(now - visitedAt) >= Math.max(SHORTEST_PAUSE_MICROS, partitions * ROUTINE_MICROS)) {
      visitedAt = now;
      // The peer answers only if it has a new leader, or has lost something.
      visited = check.nextHeardOf(visited).orElseGet(() -> check.nextHeardOf(0).orElse(self));
      if (visited != self && visited <= partitions) {
        post.address(visited);
      }
    }
  }
}
