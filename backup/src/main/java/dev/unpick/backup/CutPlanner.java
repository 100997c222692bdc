package dev.unpick.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Catalog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the base and the chunks that bring each group to one time. It reads the indexes of log
 * files forwards until every group has vouched for that time, and then backwards until each has an
 * unbroken chain to its base.
 */
final class CutPlanner {
  enum Purpose {
    CLUSTER,
    COORDINATOR,
    /** It needs to know only how far back the chunks go, and a node has no room to list them. */
    UPKEEP,
    /** The same, and it reads the latest chunks back. */
    AUDIT
  }

  private static final long AUDITED_BYTES = 16 << 20;

  private final Incarnation source;
  private final long time;

  /** No base is later than this. */
  private final long since;

  private final Purpose purpose;
  private final Map<Integer, Search> searches = new ConcurrentHashMap<>();
  private final Map<Integer, Progress> stragglers;

  /** Null unless some group has uploaded nothing since it was restored from this. */
  private final @Nullable Cut parent;

  /** By group, its last progress. */
  private final Map<Integer, Progress> heads;

  private final Lineages lineages;
  private Cut.@Nullable Side side;

  /** The coordinator's node may have run without some of these. */
  private final int leastGroups;

  private @Nullable Deployed deployed;
  private long oldestLog;
  private final AtomicLong auditableBytes = new AtomicLong(AUDITED_BYTES);

  /** An unreadable file matters only if something is then missing. */
  private volatile @Nullable BackupException unreadable;

  CutPlanner(Incarnation source, long time, Purpose purpose) {
    this(source, time, time, purpose);
  }

  /** The chains then pass through every time from the first to the second. */
  CutPlanner(Incarnation source, long since, long time, Purpose purpose) {
    this.since = since;
    this.source = source;
    this.time = time;
    this.purpose = purpose;
    oldestLog = time;
    stragglers = purpose == Purpose.CLUSTER ? source.stragglersAt(time) : Map.of();
    parent = purpose == Purpose.CLUSTER && source.latest().isEmpty() ? planParent(source) : null;
    List<Heads.Head> all = source.heads().read();
    heads = purpose == Purpose.COORDINATOR ? Map.of() : Heads.merge(all);
    lineages = Lineages.at(source, all, time);
    lineages.latest().keySet().removeAll(stragglers.keySet());
    lineages.forks().keySet().removeAll(stragglers.keySet());
    leastGroups =
        heads.values().stream()
            .filter(it -> it.mayHaveRunBy(time))
            .mapToInt(it -> it.group() + 1)
            .reduce(0, Math::max);
  }

  private static Cut planParent(Incarnation child) {
    Parent parent =
        child.parent().orElseThrow(() -> BackupException.missing(child.name() + "/parent"));
    Cut cut =
        new CutPlanner(child.sibling(parent), parent.micros(), Purpose.CLUSTER)
            .plan()
            .matching(parent.stragglers());
    if (!Parent.of(cut).equals(parent)) {
      throw new BackupException(
          "Some groups of %s were never backed up, and %s has changed since it was restored"
              .formatted(child.name(), parent.incarnation()));
    }
    return cut;
  }

  Cut plan(Cut.Side named) {
    side = named;
    return plan();
  }

  Cut plan() {
    Progress coordinator = stragglers.get(Catalog.COORDINATOR);
    if (isInherited(Catalog.COORDINATOR)) {
      deployed = requireNonNull(parent).deployed();
    } else if (coordinator != null) {
      deployed =
          new CutPlanner(source, coordinator.through(), Purpose.COORDINATOR).plan().deployed();
    }
    readUntil(
        source.logsFrom(time), _ -> deployed != null && needed().allMatch(it -> it.end != null));
    require(it -> it.end != null);
    if (!needed().allMatch(Search::isWhole)) {
      readUntil(
          source.logsBefore(time),
          log -> needed().allMatch(it -> it.isWhole() || log.time() < it.baseTime()));
    }
    require(Search::isWhole);
    return new Cut(
        source,
        time,
        wholeLayout(),
        groups().mapToObj(this::result).toList(),
        oldestLog,
        List.copyOf(lineages.forks().keySet()),
        side);
  }

  /** What the coordinator's node ran, or else one that knew of all the groups. */
  private Deployed wholeLayout() {
    Deployed own = requireNonNull(deployed);
    if (own.groups() >= leastGroups) {
      return own;
    }
    int last = leastGroups - 1;
    Progress end = requireNonNull(heads.get(last));
    return (end.last().batch() == 0
            ? Stream.<LogFile>empty()
            : source.logsFrom(Math.min(time, end.through())))
        .flatMap(log -> read(log).stream())
        .filter(index -> index.groups().stream().anyMatch(it -> it.group() == last))
        .map(LogFile.Index::deployed)
        .findFirst()
        .orElse(own);
  }

  private boolean isInherited(int group) {
    return parent != null && heads.getOrDefault(group, Progress.empty(group, 0)).through() == 0;
  }

  private Cut.Group result(int group) {
    return isInherited(group) ? requireNonNull(parent).group(group) : search(group).result();
  }

  /** Once something was missed: a time up to which that is not needed. */
  long soundThrough() {
    List<Search> broken = needed().filter(it -> it.end == null || !it.isWhole()).toList();
    return broken.isEmpty()
        ? Math.max(0, needed().mapToLong(Search::baseTime).min().orElse(0) - 1)
        : broken.stream().mapToLong(Search::beforeBreak).min().orElseThrow();
  }

  private IntStream groups() {
    return IntStream.range(
        0,
        deployed == null || purpose == Purpose.COORDINATOR
            ? 1
            : Math.max(deployed.groups(), leastGroups));
  }

  private Stream<Search> needed() {
    return groups().filter(it -> !isInherited(it)).mapToObj(this::search);
  }

  private Search search(int group) {
    return searches.computeIfAbsent(group, Search::new);
  }

  private void require(Predicate<Search> done) {
    Optional<Search> lacking = needed().filter(done.negate()).findFirst();
    if (lacking.isPresent()) {
      throw requireNonNullElse(
          unreadable,
          new BackupException(
              "The backup is incomplete: it lacks a part of the log of group %d up to %s"
                  .formatted(lacking.get().group, Window.instant(time))));
    }
  }

  private void readUntil(Stream<LogFile> logs, Predicate<LogFile> isEnough) {
    var _ =
        logs.gather(Gatherers.mapConcurrent(Incarnation.REQUESTS, log -> Map.entry(log, read(log))))
            .anyMatch(
                found -> {
                  found.getValue().ifPresent(index -> take(found.getKey(), index));
                  return isEnough.test(found.getKey());
                });
  }

  private Optional<LogFile.Index> read(LogFile log) {
    try {
      if (purpose == Purpose.AUDIT && log.indexOffset() > 0 && fitsAudit(log.indexOffset())) {
        source.checkChunks(log);
      }
      return Optional.of(source.indexOf(log));
    } catch (BackupException e) {
      // Those that were read ahead in vain are interrupted.
      if (!Thread.currentThread().isInterrupted()) {
        unreadable = e;
      }
      return Optional.empty();
    }
  }

  private boolean fitsAudit(long bytes) {
    return auditableBytes.getAndUpdate(left -> left < bytes ? left : left - bytes) >= bytes;
  }

  private void take(LogFile log, LogFile.Index index) {
    List<Integer> unseen =
        index.groups().stream()
            .map(Progress::group)
            .filter(it -> !searches.containsKey(it))
            .toList();
    Concurrently.forEach(
        unseen, Incarnation.REQUESTS, group -> searches.put(group, new Search(group)));
    index
        .chunks()
        .forEach(chunk -> search(chunk.group()).loose.add(new LogFile.Located(log, chunk)));
    for (Progress progress : index.groups()) {
      Search search = search(progress.group());
      if (search.endAt(progress) && progress.group() == Catalog.COORDINATOR) {
        deployed = index.deployed();
      }
      search.link();
    }
  }

  /** What is known of one group so far. */
  private final class Search {
    final int group;
    final List<Base.Id> bases;

    /** The cut's time, or an earlier one at which this group's backup ends. */
    final long through;

    /** Chunks that have yet to join the chain, the latest first. Two leaders' may overlap. */
    final PriorityQueue<LogFile.Located> loose =
        new PriorityQueue<>(Comparator.comparingLong(it -> -it.chunk().last()));

    final ArrayDeque<LogFile.Located> linked = new ArrayDeque<>();
    @Nullable Progress end;
    Base.@Nullable Id base;

    /** The linked chunks have every batch after this time. */
    long linkedAfter;

    Search(int group) {
      this.group = group;
      bases = source.bases(group);
      Progress last = stragglers.get(group);
      through = last == null ? time : last.through();
      if (last != null) {
        var _ = endAt(last);
      }
    }

    /** A chain whose first base never arrived, or came later, vouches for nothing. */
    boolean endAt(Progress progress) {
      if (end != null || progress.through() < through || !lineages.counts(progress, side)) {
        return false;
      }
      base =
          bases.reversed().stream()
              .filter(it -> it.chain() == progress.chain() && it.time() <= Math.min(through, since))
              .findFirst()
              .orElse(null);
      if (base != null || progress.chain() == 0) {
        end = progress;
        linkedAfter = progress.last().time().micros();
      }
      return end != null;
    }

    void link() {
      while (end != null
          && !loose.isEmpty()
          && (isWhole() || loose.element().chunk().last() >= linkedAfter)) {
        LogFile.Located next = loose.remove();
        if (!isWhole()
            && next.chunk().chain() == end.chain()
            && next.chunk().after() < linkedAfter) {
          linkedAfter = next.chunk().after();
          oldestLog = Math.min(oldestLog, next.file().time());
          if (purpose == Purpose.CLUSTER || purpose == Purpose.COORDINATOR) {
            linked.addFirst(next);
          }
        }
      }
    }

    long baseTime() {
      return base == null ? 0 : base.time();
    }

    long beforeBreak() {
      return Stream.concat(
              loose.stream().map(it -> it.chunk().last()), bases.stream().map(Base.Id::time))
          .filter(it -> it < time)
          .reduce(0L, Math::max);
    }

    boolean isWhole() {
      return linkedAfter <= baseTime();
    }

    Cut.Group result() {
      return new Cut.Group(source, group, through, base, List.copyOf(linked));
    }
  }
}
