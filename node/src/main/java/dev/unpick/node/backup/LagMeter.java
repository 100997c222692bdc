package dev.unpick.node.backup;

import dev.unpick.backup.ChainAudit;
import dev.unpick.backup.Incarnation;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.client.wire.Backups;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** How far the latest restorable time is behind. One thread reads, and any may ask. */
final class LagMeter {
  private static final Duration AUDIT_EVERY = Duration.ofMinutes(5);
  private static final Duration AUDIT_SOON = Duration.ofSeconds(10);

  private final InstantSource clock;
  private final Incarnation own;
  private volatile List<Backups.Span> windows = List.of();
  private volatile Optional<Incarnation.Latest> latest = Optional.empty();
  private volatile long advancedNanos = System.nanoTime();

  final ChainAudit audit;
  private long auditedNanos = System.nanoTime();
  private volatile boolean isKnownSound;
  private volatile boolean hasAudited;
  private volatile boolean canReport;

  /** The latest restorable time, by the clock. */
  private long endMicros;

  LagMeter(InstantSource clock, Incarnation own) {
    this.own = own;
    audit = new ChainAudit(own);
    this.clock = clock;
  }

  /** It may take a while, so it has a thread of its own. */
  void auditIfDue() {
    if (!hasAudited
        || System.nanoTime() - auditedNanos
            >= (isKnownSound ? AUDIT_EVERY : AUDIT_SOON).toNanos()) {
      try {
        audit.run();
        isKnownSound = audit.problem().isEmpty();
      } catch (BackupException _) {
        isKnownSound = false;
      }
      auditedNanos = System.nanoTime();
      hasAudited = true;
    }
  }

  /** Before its first audit it knows only what the uploaders say. */
  boolean canReport() {
    return canReport;
  }

  /** Takes how far commit times are ahead of the clock. */
  void read(long leadMicros) {
    boolean followsAudit = hasAudited;
    try {
      Optional<Incarnation.Latest> found = own.latestNoted();
      long end =
          found.equals(latest) ? endMicros : found.map(it -> it.micros() - leadMicros).orElse(0L);
      endMicros = end;
      windows =
          audit.sound(found.map(own::windowsUpTo).orElse(List.of())).stream()
              .map(
                  it ->
                      new Backups.Span(
                          Math.min(it.earliestMicros(), end), Math.min(it.latestMicros(), end)))
              .toList();
      if (!found.equals(latest)) {
        advancedNanos = System.nanoTime();
      }
      if (found.isPresent() != latest.isPresent()) {
        isKnownSound = false; // As when a share comes or goes.
      }
      latest = found;
    } catch (BackupException _) {
      // The lag grows, and the uploads say why.
    }
    canReport = followsAudit;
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
