package dev.unpick.replication.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a process's groups take turns with large appends to each peer. A majority commits an entry,
 * so both ends would otherwise hold one for each group in which that peer is behind.
 */
final class LargeAppends {
  /** Each may be another entry, loaded from disk. */
  private static final int MOST_PEERS = 4;

  private final Map<String, Turn> turns = new ConcurrentHashMap<>();

  final class Turn {
    private final String peer;

    private Turn(String peer) {
      this.peer = peer;
    }

    /** It may be said again. */
    void end() {
      turns.remove(peer, this);
    }
  }

  /** Null while another append has the turn, or too many peers have one. */
  synchronized @Nullable Turn claim(String peer) {
    var turn = new Turn(peer);
    return turns.size() < MOST_PEERS && turns.putIfAbsent(peer, turn) == null ? turn : null;
  }
}
