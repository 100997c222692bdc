package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import java.util.List;
import java.util.Optional;

/**
 * Looks in the store for all that the latest time needs, since heads only say what was once put
 * there. One thread runs it, and any may ask.
 */
public final class ChainAudit {
  /** The times after one may not be restorable, and another was seen not to be. */
  private record Flaw(long afterMicros, long seenMicros, String why) {}

  private final Incarnation source;
  private volatile Optional<Flaw> flaw = Optional.empty();

  public ChainAudit(Incarnation source) {
    this.source = source;
  }

  /** Throws a {@link BackupException} if the store does not answer. */
  public void run() {
    List<Window> windows = source.windows();
    if (windows.isEmpty()) {
      return;
    }
    Window last = windows.getLast();
    Optional<Flaw> found = confirmedFlawAt(last.latestMicros());
    if (found.isEmpty()) {
      flaw.filter(it -> last.contains(it.seenMicros))
          .flatMap(it -> confirmedFlawAt(it.seenMicros))
          .ifPresent(
              it ->
                  source.addGap(
                      Math.max(last.earliestMicros(), it.afterMicros), last.latestMicros()));
    }
    // The bases that were asked for may take hours, and must not be outdated meanwhile.
    if (!found.map(Flaw::afterMicros).equals(flaw.map(Flaw::afterMicros))) {
      flaw = found;
    }
  }

  /** One answer of a store may be false. */
  private Optional<Flaw> confirmedFlawAt(long time) {
    return flawAt(time).flatMap(_ -> flawAt(time));
  }

  private Optional<Flaw> flawAt(long time) {
    var planner = new CutPlanner(source, time, CutPlanner.Purpose.UPKEEP);
    try {
      planner.plan().checkPresence();
      return Optional.empty();
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
      return Optional.of(new Flaw(planner.soundThrough(), time, String.valueOf(e.getMessage())));
    }
  }

  /** Every group needs a base from this commit time or later. Zero if all is well. */
  public long basesNeededFrom() {
    return flaw.map(Flaw::seenMicros).orElse(0L);
  }

  public Optional<String> problem() {
    return flaw.map(Flaw::why);
  }

  /** Leaves out the times that may rest on something missing. */
  public List<Window> sound(List<Window> listed) {
    long after = flaw.map(Flaw::afterMicros).orElse(Long.MAX_VALUE);
    return listed.stream().flatMap(it -> it.without(after, Long.MAX_VALUE)).toList();
  }
}
