package dev.unpick.backup;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.Catalog;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the groups that one node leads. It reads their logs and holds nothing of its own, so a
 * store that is slow or away costs no memory and delays no write. Where a log has been cut
 * meanwhile, a new base follows a gap. One thread runs it, and is never interrupted.
 */
public final class Shipper {
  /**
   * What the coordinator's node tells the others.
   *
   * @param origin the coordinator's first commit time, or 0 if that is unknown
   * @param basesNeededFrom see {@link ChainAudit#basesNeededFrom}
   */
  public record Brief(long origin, long basesNeededFrom) {
    public static final Brief NONE = new Brief(0, 0);
  }

  private final Backup backup;
  private final Incarnation target;
  private final String node;
  private final Path scratch;
  private final Executor uploads;
  private final @Nullable Parent parent;
  private final Map<LedGroup, GroupShipment> shipments = new HashMap<>();

  /** What this node's head says. A group stays until another node's head has overtaken it. */
  private final Map<Integer, Progress> head = new TreeMap<>();

  private final Set<String> soundFiles = new HashSet<>();
  private long filesChecked;

  /** Of the latest log file that a next one may follow from, whichever node wrote it. */
  private long lastTime;

  /** The last group that the backup's coordinator has announced. Any, if it has none yet. */
  private int lastAnnounced;

  private int knownGroups;
  private boolean placeIsTaken;
  private boolean isOnlyClaimed;

  /** While the store has this node's last file, it is the store that the rest here describes. */
  private @Nullable LogFile lastLog;

  private boolean isEnrolled;
  private final ClockLog clocks;

  /** Until it has put a file, the time of the last that it found of its own. */
  private long foundLogTime;

  private long basesNeededFrom;

  /**
   * @param scratch an empty folder on the stores' file system
   * @param uploads runs the uploads of bases, which may take hours
   * @param parent null unless a restore has filled this node
   */
  public Shipper(
      Backup backup,
      String incarnation,
      String node,
      Path scratch,
      Executor uploads,
      @Nullable Parent parent) {
    this.backup = backup;
    target = backup.incarnation(incarnation);
    this.node = node;
    clocks = new ClockLog(node);
    this.scratch = scratch;
    this.uploads = uploads;
    this.parent = parent;
  }

  /**
   * Uploads what is new, and returns whether there is more at once.
   *
   * @param files where each of the deployed files is
   */
  public boolean round(
      List<? extends LedGroup> led, Brief brief, Deployed deployed, Function<String, Path> files)
      throws IOException {
    retain(Set.copyOf(led));
    placeIsTaken = false;
    if (led.isEmpty()) {
      clocks.interrupt();
      return false;
    }
    clocks.watch(led.getFirst().clocks());
    if (brief.origin == 0) {
      return false;
    }
    placeIsTaken = !backup.claim(brief.origin);
    isOnlyClaimed = placeIsTaken && backup.incarnations().findAny().isEmpty();
    if (placeIsTaken) {
      forget();
      return false;
    }
    if (lastLog != null && !target.has(lastLog)) {
      goBackWithStore(lastLog);
    }
    if (lastLog == null) {
      long found = timeOfFirst(target.logsOf(node));
      if (found != foundLogTime && !shipments.isEmpty()) {
        forget();
      }
      foundLogTime = found;
    }
    if (basesNeededFrom != brief.basesNeededFrom) {
      basesNeededFrom = brief.basesNeededFrom;
      soundFiles.clear();
    }
    if (!shipments.keySet().containsAll(led)) {
      takeOver(led, groupCount(led, deployed));
    }
    led.getFirst().passTime(lastTime);
    clocks.watch(led.getFirst().clocks());
    var ends = new LinkedHashMap<LedGroup, CompletableFuture<LedGroup.End>>();
    led.forEach(group -> ends.put(group, group.end()));
    // No batch may go up ahead of the groups that it enlists.
    if (groupCount(led, deployed) > knownGroups) {
      takeOver(led, groupCount(led, deployed));
    }
    if (!ownsPlace(ends)) {
      retain(Set.of());
      return false;
    }
    clocks.sendTo(target);
    uploadFiles(deployed, files);
    return uploadLog(ends, deployed);
  }

  /** Returns whether there is more at once. */
  private boolean uploadLog(Map<LedGroup, CompletableFuture<LedGroup.End>> ends, Deployed deployed)
      throws IOException {
    Path path = scratch.resolve(Folders.uniqueName(""));
    try (var file = new LogWriter(path)) {
      var written = new LinkedHashMap<GroupShipment, Progress>();
      for (var end : ends.entrySet()) {
        GroupShipment shipment = requireNonNull(shipments.get(end.getKey()));
        shipment
            .write(file, end.getValue().join(), basesNeededFrom)
            .ifPresent(it -> written.put(shipment, it));
      }
      if (written.isEmpty()) {
        return file.hasLeftSome();
      }
      lastTime =
          written.values().stream().mapToLong(Progress::through).reduce(lastTime + 1, Math::max);
      var groups = new TreeMap<>(head);
      written.forEach((shipment, next) -> groups.put(next.group(), shipment.restorableWith(next)));
      var next = new Heads.Head(node, lastTime, List.copyOf(groups.values()));
      LogFile log = file.finish(next, deployed, List.copyOf(written.values()));
      file.reused.forEach(target::addVoid);
      written.forEach(this::markBeginning);
      if (!isEnrolled && parent != null) {
        target.putParent(parent);
      }
      target.putLog(log, path);
      if (!followsLast(log)) {
        target.deleteLog(log);
        return false; // As after a put that failed. The next round goes back with the store.
      }
      LogFile previous = lastLog;
      lastLog = log;
      written.forEach(GroupShipment::shipped);
      head.putAll(groups);
      target.putHead(next);
      if (!isEnrolled) {
        target.enrol(node);
        isEnrolled = true;
      }
      markAsLast(log, previous);
      return file.hasLeftSome();
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /** A mark that a failure or a late upload leaves behind is harmless, and expires with its log. */
  private void markAsLast(LogFile log, @Nullable LogFile previous) {
    target.mark(log);
    if (previous != null) {
      target.unmark(previous);
    } else {
      unmarkAll(it -> !it.equals(log));
    }
  }

  private void unmarkAll(Predicate<LogFile> outdated) {
    target.markedLogs().stream()
        .filter(it -> it.node().equals(node) && outdated.test(it))
        .forEach(target::unmark);
  }

  /** Whether a new file went into the store that this round began with. */
  private boolean followsLast(LogFile log) {
    if (lastLog != null) {
      return target.has(lastLog);
    }
    return timeOfFirst(target.logsOf(node).filter(it -> !it.equals(log))) == foundLogTime;
  }

  private static long timeOfFirst(Stream<LogFile> logs) {
    return logs.mapToLong(LogFile::time).findFirst().orElse(0);
  }

  /** The store has lost a file, gone back, or been replaced, as when a share is mounted. */
  private void goBackWithStore(LogFile missed) {
    Heads.Head stored = target.heads().fromLog(node);
    if (stored.time() == missed.time()) {
      return; // That answer was false.
    }
    if (target.heads().noted().stream()
        .anyMatch(it -> it.node().equals(node) && it.time() > stored.time())) {
      target.putHead(stored);
    }
    unmarkAll(it -> it.time() > stored.time());
    forget();
  }

  private void forget() {
    retain(Set.of());
    soundFiles.clear();
    lastLog = null;
    clocks.interrupt();
    isEnrolled = false;
  }

  /** A group that the backup's coordinator has not announced would hold the latest time back. */
  private boolean ownsPlace(Map<LedGroup, CompletableFuture<LedGroup.End>> ends) {
    boolean canTell = false;
    for (var each : ends.entrySet()) {
      LedGroup group = each.getKey();
      LedGroup.End end = each.getValue().join();
      placeIsTaken |= requireNonNull(shipments.get(group)).isTaken(end);
      canTell |= group.number() <= lastAnnounced && end.last().time().origin() != 0;
    }
    return canTell && !placeIsTaken;
  }

  /** What holds a group up although the rounds succeed. */
  public Optional<String> problem() {
    if (placeIsTaken) {
      return Optional.of(
          isOnlyClaimed
              ? "It is claimed by another cluster, which has uploaded nothing. If that cluster is"
                  + " gone, delete `owner` and `claimants` there"
              : "It holds the data of another cluster. Restore from it, or back up to an empty"
                  + " place");
    }
    return shipments.values().stream().flatMap(it -> it.problem().stream()).findFirst();
  }

  /** Ends the uploads of bases, each after its present file. */
  public void stop() {
    retain(Set.of());
  }

  private void markBeginning(GroupShipment shipment, Progress next) {
    if (next.group() == Catalog.COORDINATOR && shipment.restorable().through() == 0) {
      target.addGap(0, next.last().time().origin());
    }
  }

  private void retain(Set<LedGroup> led) {
    shipments.forEach(
        (group, shipment) -> {
          if (!led.contains(group)) {
            shipment.abandon();
          }
        });
    shipments.keySet().retainAll(led);
  }

  private static int groupCount(List<? extends LedGroup> led, Deployed deployed) {
    return led.stream().mapToInt(LedGroup::enlistedGroups).reduce(deployed.groups(), Math::max);
  }

  private void takeOver(List<? extends LedGroup> led, int groups) {
    knownGroups = groups;
    List<Heads.Head> heads = target.heads().read();
    Map<Integer, Progress> found = Heads.merge(heads);
    lastTime = heads.stream().mapToLong(Heads.Head::time).reduce(lastTime, Math::max);
    lastAnnounced =
        found.containsKey(Catalog.COORDINATOR)
            ? Collections.max(found.keySet())
            : Integer.MAX_VALUE;
    head.clear();
    head.putAll(Heads.merge(heads.stream().filter(it -> it.node().equals(node)).toList()));
    head.values().removeIf(own -> own.through() < requireNonNull(found.get(own.group())).through());
    for (LedGroup group : led) {
      Progress last = found.getOrDefault(group.number(), Progress.empty(group.number(), 0));
      shipments.computeIfAbsent(group, _ -> new GroupShipment(group, last, this::startBase));
      if (group.number() == Catalog.COORDINATOR) {
        // A new partition serves nothing until a coordinator that knows of it has enlisted it.
        IntStream.range(1, groups)
            .filter(added -> !found.containsKey(added))
            .forEach(added -> head.put(added, Progress.empty(added, last.through())));
      }
    }
  }

  private BaseUpload startBase(LedGroup group, Progress before, boolean beginsChain) {
    var upload = new BaseUpload(target, group, before, beginsChain, scratch);
    uploads.execute(upload);
    return upload;
  }

  private void uploadFiles(Deployed deployed, Function<String, Path> files) {
    soundFiles.removeIf(new Scrub(target, filesChecked, lastTime)::isDue);
    filesChecked = lastTime;
    for (String name : deployed.files()) {
      if (soundFiles.contains(name) || target.hasSoundFile(name)) {
        soundFiles.add(name);
      } else {
        target.putFile(name, files.apply(name)); // The next round reads it back.
      }
    }
  }
}
