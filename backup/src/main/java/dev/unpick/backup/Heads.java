package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * How far each node has uploaded. Its last log file says that. The object in {@code heads/} only
 * saves a search: it is overwritten, so an upload that arrives late can set it back. The mark in
 * {@code last/} has a new name each time, and shows if that file is missing too.
 */
record Heads(Incarnation source) {
  /** The progress of the groups that a node has led, as of its log file of that time. */
  record Head(String node, long time, List<Progress> groups) {}

  static Map<Integer, Progress> merge(List<Head> heads) {
    return merge(heads.stream().flatMap(head -> head.groups().stream()));
  }

  private static Map<Integer, Progress> merge(Stream<Progress> all) {
    return all.collect(Collectors.toMap(Progress::group, it -> it, Progress::later, TreeMap::new));
  }

  List<Head> read() {
    List<Head> noted = noted();
    var heads = new TreeMap<String, Head>();
    noted.forEach(head -> heads.put(head.node(), head));
    logsAfter(noted).stream()
        .map(log -> heads.getOrDefault(log.node(), none(log.node())))
        .gather(Gatherers.mapConcurrent(Incarnation.REQUESTS, this::fromLog))
        .toList()
        .forEach(head -> heads.put(head.node(), head));
    return List.copyOf(heads.values());
  }

  /** It lists no log, and may be behind. */
  List<Head> noted() {
    return source.nodes().stream()
        .gather(
            Gatherers.mapConcurrent(
                Incarnation.REQUESTS,
                node -> BackupException.ifSound(() -> source.head(node)).orElse(none(node))))
        .toList();
  }

  /** Throws if a log file that only itself could tell of may have writes from after a time. */
  void requireReadableAfter(long time) {
    List<Head> noted = noted();
    Stream<LogFile> marked =
        source.markedLogs().stream()
            .filter(
                log ->
                    noted.stream()
                        .noneMatch(it -> it.node().equals(log.node()) && it.time() >= log.time()));
    Stream.concat(logsAfter(noted).stream(), marked)
        .filter(log -> log.time() > time)
        .distinct()
        .forEach(source::indexOf);
  }

  /** What a node's log says, whatever is noted. */
  Head fromLog(String node) {
    return fromLog(none(node));
  }

  private Head fromLog(Head noted) {
    return source
        .logsBefore(Long.MAX_VALUE)
        .takeWhile(log -> log.time() > noted.time())
        .filter(log -> log.node().equals(noted.node()))
        .flatMap(log -> BackupException.ifSound(() -> headIn(log, noted)).stream())
        .findFirst()
        .orElse(noted);
  }

  /** Up to release 0.6.0 a file told only of the groups that its node then led. */
  private Head headIn(LogFile log, Head noted) {
    return source
        .headIn(log)
        .orElseGet(
            () -> {
              Stream<Progress> led = source.indexOf(log).groups().stream().filter(this::hasBase);
              var groups = merge(Stream.concat(noted.groups().stream(), led));
              return new Head(log.node(), log.time(), List.copyOf(groups.values()));
            });
  }

  private boolean hasBase(Progress progress) {
    return progress.chain() == 0
        || source.bases(progress.group()).stream().anyMatch(it -> it.chain() == progress.chain());
  }

  /**
   * Each node's last log file, if that is later than its head. The search goes back until every
   * node has been seen, or to a time that every group has passed.
   */
  private List<LogFile> logsAfter(List<Head> noted) {
    Map<String, Long> times = noted.stream().collect(Collectors.toMap(Head::node, Head::time));
    long passed =
        times.containsValue(0L)
            ? 0
            : merge(noted).values().stream().mapToLong(Progress::through).min().orElse(0);
    var unseen = new HashSet<>(times.keySet());
    var last = new HashMap<String, LogFile>();
    var _ =
        source
            .hoursBackTo(passed)
            .anyMatch(
                hour -> {
                  hour.reversed().forEach(log -> last.putIfAbsent(log.node(), log));
                  return unseen.removeAll(last.keySet()) && unseen.isEmpty();
                });
    return last.values().stream()
        .filter(log -> log.time() > times.getOrDefault(log.node(), 0L))
        .toList();
  }

  private static Head none(String node) {
    return new Head(node, 0, List.of());
  }
}
