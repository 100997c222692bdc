package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;

/**
 * Looks in the store for all that the latest time needs, and each hour in turn, since heads only
 * say what was once put there. It also reads the latest of their log. One thread runs it, and any
 * may ask.
 */
public final class ChainAudit {
  /** The times after one may not be restorable, and another was seen not to be. */
  private record Flaw(long afterMicros, long seenMicros, String why) {}

  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Incarnation source;
  private long sweptThrough;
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
    if (found.isEmpty()) {
      sweepNextHour();
    }
  }

  /** Nothing can bring an earlier object back, so the rest of its hour is no longer listed. */
  private void sweepNextHour() {
    List<Window> windows = source.windows();
    Optional<Window> next =
        windows.stream().flatMap(it -> it.without(-1, sweptThrough + 1)).findFirst();
    long from = next.map(Window::earliestMicros).orElse(0L);
    // Times without a log, as after a clock's jump, go with the hour before them.
    long following =
        source
            .logsFrom((from / HOUR_MICROS + 1) * HOUR_MICROS)
            .mapToLong(LogFile::time)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    long to =
        next.map(it -> Math.min(it.latestMicros(), Math.min(following, nextChainAfter(from)) - 1))
            .orElse(0L);
    boolean isPast = next.isPresent() && to < windows.getLast().latestMicros();
    Optional<Flaw> found =
        next.isPresent()
            ? flawIn(from, to).flatMap(_ -> flawIn(from, to)).or(() -> confirmedFlawAt(from))
            : Optional.empty();
    if (found.isPresent()
        // It may have been pruned meanwhile.
        && source.windows().stream().anyMatch(it -> it.contains(from))) {
      long sound = found.get().afterMicros;
      boolean beginsSound = from <= sound && sound < to && flawIn(from, sound).isEmpty();
      source.addGap(beginsSound ? sound : from - 1, isPast ? to + 1 : to);
    }
    sweptThrough = isPast ? to : 0;
  }

  /** A chain proves nothing about earlier times, and the store may have lost the gap before it. */
  private long nextChainAfter(long time) {
    return source.lastCommits().keySet().stream()
        .gather(Gatherers.mapConcurrent(Incarnation.REQUESTS, source::bases))
        .flatMap(List::stream)
        .mapToLong(Base.Id::chain)
        .filter(chain -> chain > time)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** One answer of a store may be false. */
  private Optional<Flaw> confirmedFlawAt(long time) {
    return flawIn(time, time).flatMap(_ -> flawIn(time, time));
  }

  private Optional<Flaw> flawIn(long since, long time) {
    var planner = new CutPlanner(source, since, time, CutPlanner.Purpose.AUDIT);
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
