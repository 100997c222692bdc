package dev.unpick.backup;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.backup.objects.BackupException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Translates between commit times and the times that people use. Commit times follow the fastest
 * clock that the cluster has ever had, so each node notes how far they are ahead of its own. The
 * median of the clocks that were watched at a time counts. A time that they leave open is refused.
 */
final class WallTimes {
  /** Commit times spread with heartbeats, so a smaller lead cannot be measured. */
  static final long TOLERANCE_MICROS = 250_000;

  private static final long AGREEING_MICROS = TimeUnit.SECONDS.toMicros(2);
  private static final long NEAR_MICROS = TimeUnit.SECONDS.toMicros(10);

  /**
   * From a commit time on, and until its next note, a node's clock was so far behind.
   *
   * @param watch the commit time since which the node has looked in every round
   */
  record Note(long commitMicros, long leadMicros, long watch, String node) {
    long wallMicros() {
      return commitMicros - leadMicros;
    }
  }

  /** The notes of one watch, in which the clock never jumps, and when the node's next one began. */
  private record Watch(String node, List<Note> notes, long nextMicros) {
    Optional<Reading> atCommit(long commit) {
      return notes.reversed().stream()
          .filter(it -> it.commitMicros <= commit && commit < nextMicros)
          .findFirst()
          .map(it -> new Reading(this, commit, commit - it.leadMicros));
    }

    Optional<Reading> atWall(long wall) {
      long next = Long.MAX_VALUE;
      for (Note note : notes.reversed()) {
        if (note.wallMicros() <= wall) {
          return Optional.of(new Reading(this, Math.min(wall + note.leadMicros, next), wall));
        }
        next = note.commitMicros;
      }
      return Optional.empty();
    }
  }

  /** What a watch says of one moment, if it lasted until then. */
  private record Reading(Watch watch, long commit, long wall) {
    long lead() {
      return commit - wall;
    }

    boolean hasLead(long other) {
      return Math.abs(lead() - other) <= AGREEING_MICROS;
    }
  }

  private final Incarnation source;
  private final List<Watch> watches = new ArrayList<>();

  WallTimes(Incarnation source) {
    this.source = source;
    List<Note> all = source.clockNotes();
    var byNode = new TreeMap<String, TreeMap<Long, List<Note>>>();
    for (Note note : all.stream().allMatch(it -> it.leadMicros == 0) ? List.<Note>of() : all) {
      byNode
          .computeIfAbsent(note.node, _ -> new TreeMap<>())
          .computeIfAbsent(note.watch, _ -> new ArrayList<>())
          .add(note);
    }
    byNode.forEach(
        (node, own) ->
            own.values()
                .forEach(
                    notes ->
                        watches.add(
                            new Watch(
                                node,
                                notes,
                                requireNonNullElse(
                                    own.higherKey(notes.getLast().commitMicros),
                                    Long.MAX_VALUE)))));
  }

  /** For showing. Where the clocks leave it open, that of the slowest. */
  long wallOf(long commit) {
    List<Reading> all = watches.stream().flatMap(it -> it.atCommit(commit).stream()).toList();
    List<Reading> seen = all.stream().filter(this::wasWatched).toList();
    List<Reading> voters = seen.isEmpty() ? all : seen;
    return agreed(voters)
        .map(Reading::wall)
        .orElseGet(() -> voters.stream().mapToLong(Reading::wall).min().orElse(commit));
  }

  Window wallOf(Window commits) {
    long latest = wallOf(commits.latestMicros());
    return new Window(Math.min(latest, wallOf(commits.earliestMicros())), latest);
  }

  /** Throws a {@link BackupException} if the clocks leave it open. */
  long commitOf(long wall) {
    List<Reading> all = watches.stream().flatMap(it -> it.atWall(wall).stream()).toList();
    List<Reading> seen = all.stream().filter(this::wasWatched).toList();
    // Release 0.5.0 took no notes.
    if (seen.isEmpty()
        && watches.stream().allMatch(it -> wall < it.notes.getFirst().commitMicros)) {
      return wall;
    }
    List<Reading> voters =
        seen.isEmpty() ? all.stream().filter(this::outlastsItsPause).toList() : seen;
    return agreed(voters)
        .map(Reading::commit)
        .orElseThrow(
            () ->
                new BackupException(
                    "The nodes' clocks were wrong or disagreed, so %s can mean any of the commit times %s. Give one to --at, and add --commit-time"
                        .formatted(
                            Window.instant(wall),
                            (seen.isEmpty() ? all : seen)
                                .stream()
                                    .map(
                                        it ->
                                            Window.instant(
                                                Math.min(it.commit, it.watch.nextMicros)))
                                    .sorted()
                                    .distinct()
                                    .toList())));
  }

  /** A later note or upload of the same watch proves it. An upload's time may lag a little. */
  private boolean wasWatched(Reading reading) {
    Watch watch = reading.watch;
    return reading.commit <= watch.notes.getLast().commitMicros
        || source
            .logsFrom(reading.commit)
            .takeWhile(log -> log.time() < watch.nextMicros)
            .anyMatch(
                log ->
                    log.node().equals(watch.node)
                        && (log.time() < watch.nextMicros - NEAR_MICROS
                            || log.time() < reading.commit + NEAR_MICROS));
  }

  /** Whether it lies before the node's next watch, and that found the clocks as they were. */
  private boolean outlastsItsPause(Reading reading) {
    return reading.commit < reading.watch.nextMicros
        && watches.stream()
            .map(it -> it.notes.getFirst())
            .filter(
                it -> it.node.equals(reading.watch.node) && it.watch == reading.watch.nextMicros)
            .allMatch(it -> reading.hasLead(it.leadMicros));
  }

  /** A clock that has shown one time twice leaves it open. */
  private Optional<Reading> agreed(List<Reading> voters) {
    if (voters.stream().map(it -> it.watch.node).distinct().count() < voters.size()) {
      return Optional.empty();
    }
    return majority(voters).or(() -> majority(voters.stream().filter(this::isSeconded).toList()));
  }

  private static Optional<Reading> majority(List<Reading> voters) {
    return voters.stream()
        .sorted(Comparator.comparingLong(Reading::lead))
        .skip(voters.size() / 2)
        .findFirst()
        .filter(
            median ->
                voters.size() % 2 == 1
                    || 2 * voters.stream().filter(it -> it.hasLead(median.lead())).count()
                        > voters.size());
  }

  /** Whether the last watch to end before it had agreed with this one. */
  private boolean isSeconded(Reading reading) {
    return watches.stream()
        .filter(
            it ->
                !it.node.equals(reading.watch.node)
                    && !wasWatched(new Reading(it, reading.commit, reading.wall)))
        .map(it -> Map.entry(lastSeen(it), it.notes.getLast().leadMicros))
        .max(Map.Entry.comparingByKey())
        .flatMap(
            last -> reading.watch.atCommit(last.getKey()).filter(it -> it.hasLead(last.getValue())))
        .isPresent();
  }

  private long lastSeen(Watch watch) {
    long noted = watch.notes.getLast().commitMicros;
    return source
        .logsBefore(watch.nextMicros - NEAR_MICROS)
        .takeWhile(log -> log.time() > noted)
        .filter(log -> log.node().equals(watch.node))
        .mapToLong(LogFile::time)
        .findFirst()
        .orElse(noted);
  }
}
