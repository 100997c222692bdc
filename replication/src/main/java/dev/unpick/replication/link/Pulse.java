package dev.unpick.replication.link;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Finds a silent peer once, for all groups and lanes. Any byte from it counts, and a quiet one is
 * pinged. Silence is counted in beats, so that a pause of this process accuses nobody. Only the
 * event loop changes it. See journal/failures-by-node.md.
 */
final class Pulse {
  static final int BEAT_MILLIS = 50;

  /** That outlasts a long pause of the collector. */
  static final int SILENT_BEATS = 9;

  /** By now each group has given its leader up by itself. */
  static final int MOST_BEATS = 16;

  /** For how long a peer's pause, or its silence, is remembered. */
  static final int MEMORY_BEATS = 60_000 / BEAT_MILLIS;

  private static final int BEATS_PER_PING = 2;

  private static final class Peer {
    int quietBeats;
    int patience = SILENT_BEATS;
    long patientUntil;
    volatile boolean silent;
  }

  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Consumer<String> ping;
  private final Consumer<String> onSilence;
  private long beats;

  Pulse(Consumer<String> ping, Consumer<String> onSilence) {
    this.ping = ping;
    this.onSilence = onSilence;
  }

  void heard(String name) {
    Peer peer = peers.computeIfAbsent(name, _ -> new Peer());
    // One that has paused is likely to do so again, and for a little longer.
    int allowing = Math.min(MOST_BEATS, peer.quietBeats * 3 / 2);
    if (allowing > SILENT_BEATS && peer.quietBeats <= MOST_BEATS) {
      peer.patience = Math.max(peer.patience, allowing);
      peer.patientUntil = beats + MEMORY_BEATS;
    }
    peer.quietBeats = 0;
    if (peer.silent) {
      peer.silent = false;
    }
  }

  void beat() {
    beats++;
    peers.values().removeIf(peer -> peer.quietBeats >= MEMORY_BEATS);
    peers.forEach(
        (name, peer) -> {
          peer.patience = beats < peer.patientUntil ? peer.patience : SILENT_BEATS;
          if (++peer.quietBeats >= peer.patience && !peer.silent) {
            peer.silent = true;
            onSilence.accept(name);
          }
          if (peer.quietBeats % BEATS_PER_PING == 0) {
            ping.accept(name);
          }
        });
  }

  boolean isSilent(String name) {
    Peer peer = peers.get(name);
    return peer != null && peer.silent;
  }

  List<String> silent() {
    return peers.keySet().stream().filter(this::isSilent).sorted().toList();
  }
}
