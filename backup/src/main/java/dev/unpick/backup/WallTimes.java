package dev.unpick.backup;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Translates between commit times and the times that people use. Commit times follow the fastest
 * clock that the cluster has ever had, so each node notes how far they are ahead of its own. The
 * median of the nodes that were uploading counts. Of two, the slower does, which loses no write.
 */
final class WallTimes {
  /** Commit times spread with heartbeats, so a smaller lead cannot be measured. */
  static final long TOLERANCE_MICROS = 250_000;

  private static final long NEAR_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** From a commit time on, and until its next note, a node's clock was so far behind. */
  record Note(long commitMicros, long leadMicros, String node) {}

  private final Incarnation source;
  private final Map<String, List<Note>> notes;

  WallTimes(Incarnation source) {
    this.source = source;
    notes =
        source.clockNotes().stream()
            .collect(Collectors.groupingBy(Note::node, TreeMap::new, Collectors.toList()));
  }

  long wallOf(long commit) {
    List<Long> votes = votes(own -> wallOf(own, commit), _ -> commit);
    return votes.isEmpty() ? commit : votes.get((votes.size() - 1) / 2);
  }

  private static long wallOf(List<Note> own, long commit) {
    return commit
        - own.reversed().stream()
            .filter(it -> it.commitMicros <= commit)
            .mapToLong(Note::leadMicros)
            .findFirst()
            .orElse(0);
  }

  Window wallOf(Window commits) {
    long latest = wallOf(commits.latestMicros());
    return new Window(Math.min(latest, wallOf(commits.earliestMicros())), latest);
  }

  long commitOf(long wall) {
    List<Long> votes = votes(own -> commitOf(own, wall), vote -> vote);
    return votes.isEmpty() ? wall : votes.get(votes.size() / 2);
  }

  private static long commitOf(List<Note> own, long wall) {
    long next = Long.MAX_VALUE;
    for (Note note : own.reversed()) {
      if (note.commitMicros - note.leadMicros <= wall) {
        return Math.min(wall + note.leadMicros, next);
      }
      next = note.commitMicros;
    }
    return wall;
  }

  /** Sorted. All nodes vote if none uploaded then, as when the store was away. */
  private List<Long> votes(ToLongFunction<List<Note>> vote, LongUnaryOperator commitOfVote) {
    if (notes.values().stream().flatMap(List::stream).allMatch(it -> it.leadMicros == 0)) {
      return List.of();
    }
    var all = new TreeMap<String, Long>();
    notes.forEach((node, own) -> all.put(node, vote.applyAsLong(own)));
    var uploaders = new TreeMap<Long, Set<String>>();
    var present = new TreeMap<>(all);
    present
        .entrySet()
        .removeIf(
            it -> {
              long period = commitOfVote.applyAsLong(it.getValue()) / NEAR_MICROS;
              return !uploaders
                  .computeIfAbsent(period, this::uploadersAround)
                  .contains(it.getKey());
            });
    return (present.isEmpty() ? all : present).values().stream().sorted().toList();
  }

  private Set<String> uploadersAround(long period) {
    return source
        .logsFrom((period - 1) * NEAR_MICROS)
        .takeWhile(log -> log.time() < (period + 2) * NEAR_MICROS)
        .map(LogFile::node)
        .collect(Collectors.toSet());
  }
}
