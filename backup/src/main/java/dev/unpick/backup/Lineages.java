package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Nodes that a resume has left out may go on uploading, so two histories of a group can vouch for
 * one time. That of the later resume counts, as it does when the nodes meet.
 */
final class Lineages {
  /** Longer than an election keeps a group out of every node's files. */
  private static final long ELECTION_MICROS = TimeUnit.SECONDS.toMicros(30);

  private Lineages() {}

  /** By group, the latest that it was in at a time. */
  static Map<Integer, Long> at(Incarnation source, List<Heads.Head> heads, long time) {
    List<Progress> last = heads.stream().flatMap(it -> it.groups().stream()).toList();
    Stream<LogFile> logs =
        last.stream().allMatch(it -> it.lineage() == 0)
            ? Stream.empty()
            : nextOfEachNode(source, heads, time);
    return Stream.concat(
            last.stream(),
            logs.gather(Gatherers.mapConcurrent(Incarnation.REQUESTS, it -> read(source, it)))
                .flatMap(List::stream))
        .filter(it -> it.spans(time))
        .collect(Collectors.toMap(Progress::group, Progress::lineage, Math::max, HashMap::new));
  }

  private static Stream<LogFile> nextOfEachNode(
      Incarnation source, List<Heads.Head> heads, long time) {
    var ends = new HashMap<String, Long>();
    heads.forEach(it -> ends.put(it.node(), it.time()));
    return source
        .logsFrom(time)
        .takeWhile(log -> ends.values().stream().anyMatch(end -> log.time() <= end))
        .filter(
            log -> log.time() <= ends.merge(log.node(), log.time() + ELECTION_MICROS, Math::min));
  }

  /** A damaged file after a time must not stand in the way of its restore. */
  private static List<Progress> read(Incarnation source, LogFile log) {
    return BackupException.ifSound(() -> source.indexOf(log).groups()).orElse(List.of());
  }
}
