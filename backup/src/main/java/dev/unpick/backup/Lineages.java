package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that a resume has left out may go on uploading, so two histories of a group can vouch for
 * one time. Then a restore has to name its side. For anything else the later resume counts.
 *
 * @param latest by group, the latest lineage that vouches for the time
 * @param forks by group, if it had two histories then
 */
record Lineages(Map<Integer, Long> latest, SortedMap<Integer, Fork> forks) {
  /** Longer than an election keeps a group out of every node's files. */
  static final long ELECTION_MICROS = TimeUnit.SECONDS.toMicros(30);

  record Fork(long leftOut, long resumed) {}

  static Lineages at(Incarnation source, List<Heads.Head> heads, long time) {
    List<Progress> last = heads.stream().flatMap(it -> it.groups().stream()).toList();
    Stream<LogFile> logs =
        last.stream().allMatch(it -> it.lineage() == 0)
            ? Stream.empty()
            : nextOfEachNode(source, heads, time);
    var lineages = new Lineages(new HashMap<>(), new TreeMap<>());
    Stream.concat(
            last.stream(),
            logs.gather(Gatherers.mapConcurrent(Incarnation.REQUESTS, it -> read(source, it)))
                .flatMap(List::stream))
        .collect(Collectors.groupingBy(Progress::group))
        .forEach((group, all) -> lineages.note(group, all, time));
    return lineages;
  }

  /** A side counts though it has uploaded nothing of that very time. It then cannot be restored. */
  private void note(int group, List<Progress> all, long time) {
    List<Progress> begun = all.stream().filter(it -> it.hasBegunBy(time)).toList();
    begun.stream()
        .filter(it -> time <= it.through())
        .forEach(it -> latest.merge(group, it.lineage(), Math::max));
    Progress resumed =
        begun.stream()
            .max(Comparator.comparingLong(Progress::lineage).thenComparingLong(Progress::through))
            .orElse(Progress.empty(group, 0));
    all.stream()
        .filter(it -> time <= it.through() && resumed.outranks(it.lineage(), it.chain()))
        .forEach(it -> forks.put(group, new Fork(it.lineage(), resumed.lineage())));
  }

  /** Whether what a progress says of the time counts, for a side or for none. */
  boolean counts(Progress progress, Cut.@Nullable Side side) {
    Fork fork = forks.get(progress.group());
    if (fork == null || side == null) {
      return progress.lineage() >= latest.getOrDefault(progress.group(), 0L);
    }
    return progress.lineage() == (side == Cut.Side.RESUMED ? fork.resumed : fork.leftOut);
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
