package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.storage.RocksLibrary;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that one place holds of a cluster. Every failure is a {@link BackupException}. */
public final class Backup implements AutoCloseable {
  private final ObjectStore store;

  public Backup(ObjectStore store) {
    RocksLibrary.load();
    this.store = store;
  }

  /** See {@link ObjectStore#open}. */
  public static Backup open(String url) {
    return new Backup(ObjectStore.open(url, System.getenv()));
  }

  /** It need not have any objects yet. */
  public Incarnation incarnation(String name) {
    if (!Incarnation.NAME.matcher(name).matches()) {
      throw new BackupException("\"" + name + "\" is not the name of an incarnation");
    }
    return new Incarnation(store, name);
  }

  /** The commit times that can be restored, by incarnation and oldest first. */
  public SortedMap<String, List<Window>> windows() {
    var windows = new TreeMap<String, List<Window>>();
    incarnations().forEach(it -> windows.put(it.name(), it.windows()));
    windows.values().removeIf(List::isEmpty);
    return windows;
  }

  /** The same by the nodes' clocks, as people need it. */
  public SortedMap<String, List<Window>> wallWindows() {
    SortedMap<String, List<Window>> all = windows();
    all.replaceAll(
        (name, windows) -> {
          var times = new WallTimes(incarnation(name));
          return windows.stream().map(times::wallOf).toList();
        });
    return all;
  }

  private SortedMap<String, Window> spans(boolean byWall) {
    var spans = new TreeMap<String, Window>();
    for (Incarnation each : incarnations().toList()) {
      each.span()
          .ifPresent(it -> spans.put(each.name(), byWall ? new WallTimes(each).wallOf(it) : it));
    }
    return spans;
  }

  /** See {@link Ownership#claim}. */
  boolean claim(long origin) {
    return new Ownership(store, this).claim(origin);
  }

  public Cut latestCut() {
    return cut(null, null);
  }

  public Cut cutAt(Instant time) {
    return cut(null, time);
  }

  /**
   * Plans a restore. It reads none of the data yet.
   *
   * @param incarnation may be null unless two were running side by side
   * @param time a commit time, or null for the latest
   */
  public Cut cut(@Nullable String incarnation, @Nullable Instant time) {
    if (time != null) {
      return planAt(only(incarnation, spans(false)), windows(), time, _ -> microsOf(time));
    }
    SortedMap<String, Window> all = only(incarnation, spans(true));
    // A drill may well have uploaded last, and so may an older incarnation with a wrong clock.
    Window last = Collections.max(all.values(), Comparator.comparingLong(Window::latestMicros));
    long since = Math.max(last.earliestMicros(), last.latestMicros() - TimeUnit.DAYS.toMicros(1));
    Incarnation newest = incarnation(all.lastKey());
    if (incarnation == null) {
      requireNoneAfter(newest);
    }
    all.headMap(newest.name())
        .values()
        .removeIf(it -> it.latestMicros() < Math.min(since, newest.restoredMicros()));
    Incarnation source = sole(all);
    Cut latest = plan(source, source.span().orElseThrow().latestMicros());
    requireReadableAfter(source, latest);
    return latest;
  }

  private static void requireReadableAfter(Incarnation source, Cut latest) {
    try {
      source.heads().requireReadableAfter(latest.micros());
    } catch (BackupException e) {
      throw e.isPassing()
          ? e
          : new BackupException(
              "%s, and may have had later writes. To do without them, add --commit-time --at %s"
                  .formatted(e.getMessage(), latest.time()));
    }
  }

  private void requireNoneAfter(Incarnation whole) {
    for (Incarnation later : incarnations().toList()) {
      if (later.restoredMicros() > whole.restoredMicros()
          && later.latest().isEmpty()
          && !later.heads().read().isEmpty()) {
        throw new BackupException(
            "%s ran later, but some of its groups were never backed up. To go back to before it, add --incarnation %s"
                .formatted(later.name(), whole.name()));
      }
    }
  }

  /** The same for a time that the nodes' clocks showed. */
  public Cut cutByWall(@Nullable String incarnation, @Nullable Instant time) {
    return time == null
        ? cut(incarnation, null)
        : planAt(
            only(incarnation, spans(true)),
            wallWindows(),
            time,
            it -> commitOf(it, microsOf(time)));
  }

  /** The translation is rough, and must not lead out of a window that is listed. */
  private static long commitOf(Incarnation source, long wall) {
    var times = new WallTimes(source);
    long commit = times.commitOf(wall);
    return source.windows().stream()
        .filter(it -> times.wallOf(it).contains(wall))
        .map(it -> Math.clamp(commit, it.earliestMicros(), it.latestMicros()))
        .min(Comparator.comparingLong(it -> Math.abs(it - commit)))
        .orElseGet(() -> Math.min(commit, source.span().orElseThrow().latestMicros()));
  }

  /** A gap says only that its times may be lost. An unbroken chain proves that one is not. */
  private Cut planAt(
      SortedMap<String, Window> all,
      Map<String, List<Window>> listed,
      Instant time,
      ToLongFunction<Incarnation> commit) {
    listed.keySet().retainAll(all.keySet());
    List<Window> windows = listed.values().stream().flatMap(List::stream).toList();
    var uncovered =
        new BackupException("The backup cannot restore %s. It covers %s".formatted(time, windows));
    long micros = microsOf(time);
    all.values().removeIf(it -> !it.contains(micros));
    if (all.isEmpty()) {
      throw uncovered;
    }
    Incarnation source = sole(all);
    try {
      return plan(source, commit.applyAsLong(source));
    } catch (BackupException e) {
      throw e.isPassing() || windows.stream().anyMatch(it -> it.contains(micros)) ? e : uncovered;
    }
  }

  private static Cut plan(Incarnation source, long micros) {
    if (source.isVoid(micros)) {
      throw new BackupException(
          "A clock was set back, so two states have that commit time. Try a later one");
    }
    return new CutPlanner(source, micros, CutPlanner.Purpose.CLUSTER).plan();
  }

  private static long microsOf(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  private static SortedMap<String, Window> only(
      @Nullable String named, SortedMap<String, Window> all) {
    all.keySet().removeIf(name -> named != null && !name.equals(named));
    if (all.isEmpty()) {
      throw new BackupException(
          "The backup holds nothing%s that can be restored"
              .formatted(named == null ? "" : " of " + named));
    }
    return all;
  }

  private Incarnation sole(SortedMap<String, Window> candidates) {
    if (candidates.size() > 1) {
      throw new BackupException(
          "These incarnations were running side by side: %s. Name one with --incarnation"
              .formatted(candidates.keySet()));
    }
    return incarnation(candidates.firstKey());
  }

  /** Oldest first. */
  public Stream<Incarnation> incarnations() {
    return store.list("").stream()
        .filter(Incarnation.NAME.asMatchPredicate())
        .map(this::incarnation);
  }

  /**
   * Deletes what no cut needs of the time that is to be kept, which ends at the incarnation's
   * latest. So a backup that has stopped loses nothing.
   */
  public void prune(Incarnation own, Duration keep) {
    List<Window> windows = own.windows();
    if (windows.isEmpty()) {
      return;
    }
    long horizon =
        own.runningSince(windows.getLast().latestMicros(), TimeUnit.MICROSECONDS.convert(keep));
    // In a gap, the time just before it stays.
    OptionalLong oldest =
        windows.stream()
            .filter(it -> it.earliestMicros() <= horizon)
            .mapToLong(it -> Math.min(it.latestMicros(), horizon))
            .max();
    if (oldest.isEmpty()) {
      return;
    }
    Cut kept = new CutPlanner(own, oldest.getAsLong(), CutPlanner.Purpose.UPKEEP).plan();
    own.addGap(0, kept.micros());
    Concurrently.forEach(
        kept.groups.stream().map(Cut.Group::base).filter(Objects::nonNull).toList(),
        Incarnation.REQUESTS,
        own::deleteBasesBefore);
    own.deleteLogsBefore(kept.oldestLog);
    incarnations()
        .filter(
            other ->
                other
                    .latest()
                    .filter(it -> it.micros() < horizon && !outlived(other, it.micros(), own))
                    .isPresent())
        .forEach(Incarnation::deleteAll);
  }

  /** No incarnation has a snapshot or a log from before this commit time. */
  public long oldestTime() {
    return incarnations().mapToLong(Incarnation::oldestTime).min().orElse(0);
  }

  /** One that ran on after another was restored may be the real cluster, and that one a drill. */
  private static boolean outlived(Incarnation older, long latest, Incarnation restored) {
    return older.restoredMicros() < restored.restoredMicros()
        && new WallTimes(older).wallOf(latest) > restored.restoredMicros();
  }

  @Override
  public void close() {
    store.close();
  }
}
