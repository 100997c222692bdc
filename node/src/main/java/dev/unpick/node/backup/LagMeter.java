package dev.unpick.node.backup;

import dev.unpick.backup.Incarnation;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.client.wire.Backups;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** How far the latest restorable time is behind. One thread reads, and any may ask. */
final class LagMeter {
  private final InstantSource clock;
  private volatile List<Backups.Span> windows = List.of();
  private volatile Optional<Incarnation.Latest> latest = Optional.empty();
  private volatile long advancedNanos = System.nanoTime();

  LagMeter(InstantSource clock) {
    this.clock = clock;
  }

  void read(Incarnation own) {
    try {
      Optional<Incarnation.Latest> found = own.latest();
      windows =
          found.map(own::windowsUpTo).orElse(List.of()).stream()
              .map(it -> new Backups.Span(it.earliestMicros(), it.latestMicros()))
              .toList();
      if (!found.equals(latest)) {
        advancedNanos = System.nanoTime();
      }
      latest = found;
    } catch (BackupException _) {
      // The lag grows, and the uploads say why.
    }
  }

  /** Commit times are ahead after a wrong clock, so the time since it last moved counts too. */
  double seconds() {
    List<Backups.Span> known = windows;
    double behind =
        known.isEmpty() ? 0 : clock.millis() / 1e3 - known.getLast().latestMicros() / 1e6;
    return Math.max(behind, (System.nanoTime() - advancedNanos) / 1e9);
  }

  List<Backups.Span> windows() {
    return windows;
  }

  Optional<Integer> slowestGroup() {
    return latest.map(Incarnation.Latest::slowestGroup);
  }
}
