package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.storage.RocksLibrary;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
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

  /** What can be restored, by incarnation and oldest first. */
  public SortedMap<String, List<Window>> windows() {
    var windows = new TreeMap<String, List<Window>>();
    incarnations().forEach(it -> windows.put(it.name(), it.windows()));
    windows.values().removeIf(List::isEmpty);
    return windows;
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
   * @param time null for the latest
   */
  public Cut cut(@Nullable String incarnation, @Nullable Instant time) {
    SortedMap<String, List<Window>> all = windows();
    all.keySet().removeIf(name -> incarnation != null && !name.equals(incarnation));
    if (all.isEmpty()) {
      throw new BackupException(
          "The backup holds nothing%s that can be restored"
              .formatted(incarnation == null ? "" : " of " + incarnation));
    }
    List<Window> windows = all.values().stream().flatMap(List::stream).toList();
    long micros =
        time != null
            ? TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time))
            : windows.stream().mapToLong(Window::latestMicros).max().orElseThrow();
    var chosen =
        all.entrySet().stream()
            .filter(it -> it.getValue().stream().anyMatch(window -> window.contains(micros)))
            .findFirst()
            .orElseThrow(
                () ->
                    new BackupException(
                        "The backup cannot restore %s. It covers %s".formatted(time, windows)));
    // A copy that was started for a drill may well have uploaded last.
    long since =
        time != null
            ? micros
            : Math.max(
                chosen.getValue().getFirst().earliestMicros(), micros - TimeUnit.DAYS.toMicros(1));
    String name = chosen.getKey();
    all.values()
        .removeIf(
            it -> it.getLast().latestMicros() < since || it.getFirst().earliestMicros() > micros);
    if (all.size() > 1) {
      throw new BackupException(
          "These incarnations were running side by side: %s. Name one with --incarnation"
              .formatted(all.keySet()));
    }
    return new CutPlanner(incarnation(name), micros, CutPlanner.Purpose.CLUSTER).plan();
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
    long horizon = windows.getLast().latestMicros() - TimeUnit.MICROSECONDS.convert(keep);
    // In a gap, the time just before it stays.
    OptionalLong oldest =
        windows.stream()
            .filter(it -> it.earliestMicros() <= horizon)
            .mapToLong(it -> Math.min(it.latestMicros(), horizon))
            .max();
    if (oldest.isEmpty()) {
      return;
    }
    Cut kept = new CutPlanner(own, oldest.getAsLong(), CutPlanner.Purpose.PRUNING).plan();
    own.addGap(0, kept.micros());
    Concurrently.forEach(
        kept.groups.stream().map(Cut.Group::base).filter(Objects::nonNull).toList(),
        Incarnation.REQUESTS,
        own::deleteBasesBefore);
    own.deleteLogsBefore(kept.oldestLog);
    incarnations()
        .filter(other -> other.latest().filter(it -> it.micros() < horizon).isPresent())
        .forEach(Incarnation::deleteAll);
  }

  @Override
  public void close() {
    store.close();
  }
}
