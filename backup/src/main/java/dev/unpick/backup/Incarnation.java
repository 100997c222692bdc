package dev.unpick.backup;

import static dev.unpick.backup.ObjectKeys.HOUR_MICROS;
import static dev.unpick.backup.ObjectKeys.number;
import static dev.unpick.backup.ObjectKeys.rest;
import static dev.unpick.backup.ObjectKeys.sortable;
import static java.util.Objects.requireNonNull;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.store.CommitTime;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.file.Folders;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** The objects of one life of a cluster. Each restore begins another, so histories never mix. */
public final class Incarnation {
  /** That of a cluster which was never restored. */
  public static final String FIRST = "first";

  /** The others are named for the moment of their restore, and so sort in their order. */
  static final Pattern NAME = Pattern.compile(FIRST + "|restored-\\d{13}");

  /** How many small objects are asked for at once. */
  static final int REQUESTS = 32;

  /** A group that is further behind the others is down, or cannot upload. */
  private static final long USUAL_LAG_MICROS = TimeUnit.SECONDS.toMicros(15);

  /** The latest time that can be restored, and a group that has got no further. */
  public record Latest(long micros, int slowestGroup) {}

  private final ObjectStore store;
  private final String name;
  private final ObjectKeys keys;

  Incarnation(ObjectStore store, String name) {
    this.store = store;
    this.name = name;
    keys = new ObjectKeys(name);
  }

  private List<String> list(String folder) {
    return store.list(folder).stream()
        .filter(ObjectKeys.formIn(folder).asMatchPredicate())
        .toList();
  }

  /** When its restore began, or 0. */
  long restoredMicros() {
    return name.equals(FIRST) ? 0 : number(name, 1) * 1000;
  }

  public static String restoredAt(long millis) {
    return "restored-" + millis;
  }

  public String name() {
    return name;
  }

  /** Empty until every group has been uploaded once. */
  public Optional<Latest> latest() {
    return latestOf(progress());
  }

  /** It costs few requests, and may be an earlier time. */
  public Optional<Latest> latestNoted() {
    return latestOf(Heads.merge(heads().noted()));
  }

  private static Optional<Latest> latestOf(Map<Integer, Progress> groups) {
    return groups.values().stream()
        .min(Comparator.comparingLong(Progress::through))
        .filter(slowest -> slowest.through() > 0 && groups.containsKey(Catalog.COORDINATOR))
        .map(slowest -> new Latest(slowest.through(), slowest.group()));
  }

  /** By group. */
  public Map<Integer, CommitTime> lastCommits() {
    return progress().values().stream()
        .collect(Collectors.toMap(Progress::group, it -> it.last().time()));
  }

  /** By group, the last progress of those whose backup ends before a time. */
  Map<Integer, Progress> stragglersAt(long micros) {
    Map<Integer, Progress> groups = progress();
    groups.values().removeIf(it -> it.through() >= micros);
    return groups;
  }

  /**
   * The times that are worth a try: from the first that is not pruned, to the last of the groups
   * that kept up. A gap says only that its times may be lost.
   */
  Optional<Window> span() {
    Map<Integer, Progress> groups = progress();
    if (latestOf(groups).isEmpty() && parent().flatMap(it -> sibling(it).span()).isEmpty()) {
      return Optional.empty();
    }
    var ends = new TreeSet<>(Set.of(0L));
    groups.values().forEach(it -> ends.add(it.through()));
    long last = requireNonNull(ends.ceiling(ends.last() - USUAL_LAG_MICROS));
    long first =
        list(keys.in("gaps")).stream()
            .filter(gap -> number(gap, 0) == 0)
            .mapToLong(gap -> number(gap, 1))
            .reduce(1, Math::max);
    return first <= last ? Optional.of(new Window(first, last)) : Optional.empty();
  }

  /** Oldest first. */
  public List<Window> windows() {
    return latest().map(this::windowsUpTo).orElse(List.of());
  }

  public List<Window> windowsUpTo(Latest latest) {
    List<Window> windows = List.of(new Window(1, latest.micros()));
    for (String gap : list(keys.in("gaps"))) {
      windows = windows.stream().flatMap(it -> it.without(number(gap, 0), number(gap, 1))).toList();
    }
    return windows;
  }

  void addGap(long after, long before) {
    if (after < before) {
      store.put(keys.in("gaps", sortable(after) + "-" + sortable(before)), new byte[0]);
    }
  }

  /** A gap in which even an unbroken chain proves nothing. */
  void addVoid(Window times) {
    store.put(
        keys.in(
            "gaps",
            sortable(times.earliestMicros() - 1)
                + "-"
                + sortable(times.latestMicros() + 1)
                + "-void"),
        new byte[0]);
  }

  boolean isVoid(long time) {
    return list(keys.in("gaps")).stream()
        .anyMatch(gap -> gap.endsWith("-void") && number(gap, 0) < time && time < number(gap, 1));
  }

  void putParent(Parent parent) {
    store.put(keys.in("parent"), Documents.encode(parent));
  }

  Optional<Parent> parent() {
    return BackupException.ifSound(() -> read(keys.in("parent"), Parent.class));
  }

  Incarnation sibling(Parent parent) {
    return new Incarnation(store, parent.incarnation());
  }

  /** After its first head. */
  void enrol(String node) {
    store.put(keys.in("nodes", node), new byte[0]);
  }

  void putClockNote(WallTimes.Note note) {
    store.put(keys.of(note), new byte[0]);
  }

  /** Oldest first. */
  List<WallTimes.Note> clockNotes() {
    return list(keys.in("clocks")).stream()
        .map(it -> new WallTimes.Note(number(it, 0), number(it, 1), number(it, 2), rest(it, 3)))
        .toList();
  }

  /**
   * The time since which it has uploaded for so long, or 0. Hours without a log do not count, since
   * a clock that has jumped cannot be told from a pause.
   */
  long runningSince(long latest, long micros) {
    long left = micros;
    for (String hour : list(keys.in("log")).reversed()) {
      long start = number(hour, 0) * HOUR_MICROS;
      long ran = Math.clamp(latest - start, 0, HOUR_MICROS);
      if (start <= latest && ran >= left) {
        return start + ran - left;
      }
      left -= ran;
    }
    return 0;
  }

  Heads heads() {
    return new Heads(this);
  }

  /** By group, how far it has been uploaded. */
  Map<Integer, Progress> progress() {
    return Heads.merge(heads().read());
  }

  List<String> nodes() {
    return Stream.concat(list(keys.in("heads")).stream(), list(keys.in("nodes")).stream())
        .distinct()
        .toList();
  }

  Heads.Head head(String node) {
    return read(keys.in("heads", node), Heads.Head.class);
  }

  /** Newest first. */
  Stream<LogFile> logsOf(String node) {
    return logsBefore(Long.MAX_VALUE).filter(log -> log.node().equals(node));
  }

  boolean has(LogFile log) {
    return store.exists(keys.of(log));
  }

  void putHead(Heads.Head head) {
    store.put(keys.in("heads", head.node()), Documents.encode(head));
  }

  void putLog(LogFile log, Path file) {
    store.put(keys.of(log), file);
  }

  void deleteLog(LogFile log) {
    store.delete(keys.of(log));
  }

  /** The log files that nodes have marked as their last, whether or not they are there. */
  List<LogFile> markedLogs() {
    return logsNamedIn(keys.in("last"));
  }

  void mark(LogFile log) {
    store.put(keys.markOf(log), new byte[0]);
  }

  void unmark(LogFile log) {
    store.delete(keys.markOf(log));
  }

  /** Those from a time on, oldest first. Each hour is listed only when the stream reaches it. */
  Stream<LogFile> logsFrom(long time) {
    return list(keys.in("log")).stream()
        .filter(hour -> number(hour, 0) >= time / HOUR_MICROS)
        .flatMap(hour -> logsIn(hour).stream())
        .filter(log -> log.time() >= time);
  }

  /** The others, newest first. */
  Stream<LogFile> logsBefore(long time) {
    return list(keys.in("log")).reversed().stream()
        .filter(hour -> number(hour, 0) <= time / HOUR_MICROS)
        .flatMap(hour -> logsIn(hour).reversed().stream())
        .filter(log -> log.time() < time);
  }

  /** Each hour's, from the last hour back to that of a time. */
  Stream<List<LogFile>> hoursBackTo(long time) {
    return list(keys.in("log")).reversed().stream()
        .filter(hour -> number(hour, 0) >= time / HOUR_MICROS)
        .map(this::logsIn);
  }

  /** The logs of the hours whose first microsecond passes a test. */
  Stream<LogFile> hoursWhere(LongPredicate start) {
    return list(keys.in("log")).stream()
        .filter(hour -> start.test(number(hour, 0) * HOUR_MICROS))
        .flatMap(hour -> logsIn(hour).stream());
  }

  private List<LogFile> logsIn(String hour) {
    return logsNamedIn(keys.in("log", hour));
  }

  private List<LogFile> logsNamedIn(String folder) {
    return list(folder).stream()
        .map(log -> new LogFile(number(log, 0), number(log, 1), (int) number(log, 2), rest(log, 3)))
        .toList();
  }

  LogFile.Index indexOf(LogFile log) {
    return Documents.decode(keys.of(log), endOf(log), LogFile.Index.class);
  }

  Optional<Heads.Head> headIn(LogFile log) {
    return Documents.decodeSecond(keys.of(log), endOf(log), Heads.Head.class);
  }

  private byte[] endOf(LogFile log) {
    return store.get(keys.of(log), log.indexOffset(), log.indexBytes());
  }

  /** Throws if one is damaged. They must fit the heap. */
  void checkChunks(LogFile log) {
    byte[] chunks = store.get(keys.of(log), 0, Math.toIntExact(log.indexOffset()));
    var _ = Documents.expand(keys.of(log), chunks, OutputStream.nullOutputStream());
  }

  /** One after the other, as {@link BatchCodec} writes them. */
  byte[] batchesOf(LogFile.Located place) {
    String key = keys.of(place.file());
    return Documents.expand(key, store.get(key, place.chunk().offset(), place.chunk().bytes()));
  }

  /** Oldest first. */
  List<Base.Id> bases(int group) {
    return list(keys.in("bases", group)).stream()
        .map(base -> new Base.Id(group, number(base, 0), number(base, 1)))
        .toList();
  }

  List<Integer> groupsWithBases() {
    return list(keys.in("bases")).stream().map(Integer::valueOf).toList();
  }

  /** Of its oldest base or log. */
  long oldestTime() {
    return LongStream.concat(
            logsFrom(0).limit(1).mapToLong(LogFile::time),
            groupsWithBases().stream()
                .flatMap(group -> bases(group).stream())
                .mapToLong(Base.Id::time))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  Base base(Base.Id id) {
    return read(keys.of(id), Base.class);
  }

  /** After all of its files. */
  void putBase(Base base) {
    store.put(keys.of(base.id()), Documents.encode(base));
  }

  /** Returns what {@link Base#keys} has for it. */
  String putStoreFile(Base.Id base, Path file) {
    String object = sortable(base.time()) + "-" + Folders.name(file);
    store.put(keys.in("stores", base.group(), object), file);
    return object;
  }

  /** The time of the base for which that was put. */
  static long firstNeeded(String storeFile) {
    return number(storeFile, 0);
  }

  List<String> storeFiles(int group) {
    return list(keys.in("stores", group));
  }

  void copyStoreFile(Base base, Checkpoint.File file, OutputStream target) {
    String object = requireNonNull(base.keys().get(file.name()));
    copyChecked(keys.in("stores", base.id().group(), object), file.crc32c(), target);
  }

  /** The checksums of the layouts and releases, by name. */
  Map<String, Long> files() {
    var files = new TreeMap<String, Long>();
    list(keys.in("files")).forEach(file -> files.put(rest(file, 1), number(file, 0)));
    return files;
  }

  /** Reads a layout or a release back. */
  boolean hasSoundFile(String fileName) {
    return BackupException.ifSound(
            () -> {
              Long checksum = files().get(fileName);
              if (checksum != null) {
                copyFile(fileName, checksum, OutputStream.nullOutputStream());
              }
              return checksum != null;
            })
        .orElse(false);
  }

  /** It takes the place of the one that {@link #files} has. */
  void putFile(String fileName, Path file) {
    Long former = files().get(fileName);
    long checksum = Integer.toUnsignedLong(Folders.crc32c(file));
    store.put(keys.in("files", checksum + "-" + fileName), file);
    if (former != null && former != checksum) {
      store.delete(keys.in("files", former + "-" + fileName));
    }
  }

  void copyFile(String fileName, long checksum, OutputStream target) {
    copyChecked(keys.in("files", checksum + "-" + fileName), (int) checksum, target);
  }

  /** Deletes a group's bases before one, and the files that only those need. */
  void deleteBasesBefore(Base.Id oldest) {
    List<Base.Id> all = bases(oldest.group());
    List<Base.Id> older = all.stream().filter(it -> it.time() < oldest.time()).toList();
    if (older.isEmpty()) {
      return;
    }
    var needed = new HashSet<String>();
    all.stream().skip(older.size()).forEach(id -> needed.addAll(base(id).keys().values()));
    deleteIn(
        keys.in("stores", oldest.group()),
        file -> number(file, 0) < oldest.time() && !needed.contains(file));
    older.forEach(id -> store.delete(keys.of(id)));
  }

  void deleteLogsBefore(long time) {
    for (String hour : list(keys.in("log"))) {
      if (number(hour, 0) <= time / HOUR_MICROS) {
        deleteIn(keys.in("log", hour), log -> number(log, 0) < time);
      }
    }
    deleteIn(keys.in("log"), hour -> number(hour, 0) < time / HOUR_MICROS);
    deleteIn(keys.in("gaps"), gap -> number(gap, 1) < time);
    deleteIn(keys.in("last"), mark -> number(mark, 0) < time);
    var superseded = new HashSet<String>();
    for (WallTimes.Note note : clockNotes().reversed()) {
      if (note.commitMicros() < time && !superseded.add(note.node())) {
        store.delete(keys.of(note));
      }
    }
  }

  /** The heads go last, so that it is found again if this is cut short. */
  void deleteAll() {
    addGap(0, Long.MAX_VALUE);
    store.delete(keys.in("parent"));
    Stream.of("log", "bases", "stores", "files", "clocks", "last", "nodes", "heads", "gaps")
        .forEach(
            folder ->
                deleteTree(keys.in(folder), List.of("log", "bases", "stores").contains(folder)));
    store.delete(name);
  }

  private void deleteTree(String folder, boolean hasFolders) {
    if (hasFolders) {
      list(folder).forEach(inner -> deleteIn(folder + "/" + inner, _ -> true));
    }
    deleteIn(folder, _ -> true);
    store.delete(folder);
  }

  private void deleteIn(String folder, Predicate<String> unwanted) {
    Concurrently.forEach(
        list(folder).stream().filter(unwanted).toList(),
        REQUESTS,
        it -> store.delete(folder + "/" + it));
  }

  private void copyChecked(String key, int checksum, OutputStream target) {
    var summed = new CheckedOutputStream(target, new CRC32C());
    store.copyTo(key, summed);
    if ((int) summed.getChecksum().getValue() != checksum) {
      throw BackupException.damaged(key);
    }
  }

  private <T> T read(String key, Class<T> type) {
    return Documents.decode(key, store.get(key), type);
  }
}
