package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Enums;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Store;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All groups' batches up to one commit time: a state that a power cut could have left. Only a group
 * whose backup has long stood still ends sooner, so that it holds no other back.
 */
public final class Cut {
  private static final int FILES_AT_ONCE = 4;
  private static final int BUFFER_BYTES = 256 << 10;

  /** Of compressed log, for one group. */
  private static final int READ_AHEAD_BYTES = 4 << 20;

  /** Of the heap, for a store and the log that is on its way to it. */
  private static final long BYTES_PER_GROUP = 192 << 20;

  /** One of a forked group's histories. */
  public enum Side {
    RESUMED(1),
    /** That of the nodes which the resume had named as gone. */
    LEFT_OUT(2);

    private final int mark;

    Side(int mark) {
      this.mark = mark;
    }

    @Override
    public String toString() {
      return Enums.word(this);
    }
  }

  /** The base is null if the chunks begin with the group's first batch. */
  record Group(
      Incarnation source,
      int number,
      long through,
      Base.@Nullable Id base,
      List<LogFile.Located> chunks) {
    boolean leadsTo(Base.Id other) {
      return base == null
          ? other.chain() == 0
          : other.chain() == base.chain() && other.time() >= base.time();
    }
  }

  /**
   * A cut on the local disk.
   *
   * @param stores by group
   * @param files like a node's data folder, with {@code layout.json} and {@code code/}
   */
  public record Restored(Instant time, SortedMap<Integer, Path> stores, Path files) {}

  private final Incarnation source;
  private final long micros;
  private final Deployed deployed;
  private final List<Integer> forked;
  private final @Nullable Side side;
  final List<Group> groups;

  /** No cut from this one on needs an earlier log file. */
  final long oldestLog;

  Cut(
      Incarnation source,
      long micros,
      Deployed deployed,
      List<Group> groups,
      long oldestLog,
      List<Integer> forked,
      @Nullable Side side) {
    this.forked = forked;
    this.side = side;
    this.source = source;
    this.micros = micros;
    this.deployed = deployed;
    this.groups = groups;
    this.oldestLog = oldestLog;
  }

  public Instant time() {
    return Window.instant(micros);
  }

  /** What the nodes' clocks showed. {@link #time} is a commit time, which may be ahead of that. */
  public Instant wallTime() {
    return Window.instant(new WallTimes(source).wallOf(micros));
  }

  /** By group, the commit time of each whose backup ends sooner. To the others it is resumed. */
  public SortedMap<Integer, Long> stragglers() {
    var ends = new TreeMap<Integer, Long>();
    groups.stream()
        .filter(it -> it.through < micros)
        .forEach(it -> ends.put(it.number, it.through));
    return ends;
  }

  /** The groups that had two histories at its time, unless it is of a named side. */
  public List<Integer> undecided() {
    return side == null ? forked : List.of();
  }

  /** The same time in one of those histories. */
  public Cut of(Side named) {
    return forked.isEmpty()
        ? this
        : new CutPlanner(source, micros, CutPlanner.Purpose.CLUSTER).plan(named);
  }

  /** Tells it from other cuts of its time. */
  public int digest() {
    return stragglers().hashCode() + (side == null ? 0 : side.mark);
  }

  /** The side that has a digest, or else this. */
  public Cut matching(int digest) {
    return Stream.of(Side.values())
        .filter(it -> stragglers().hashCode() + it.mark == digest)
        .findAny()
        .map(this::of)
        .orElse(this);
  }

  /** That of the group which ends first. */
  public Instant earliestWallTime() {
    Group first = Collections.min(groups, Comparator.comparingLong(Group::through));
    return Window.instant(new WallTimes(first.source).wallOf(first.through));
  }

  /** One that did not exist yet is empty. */
  Group group(int number) {
    return number < groups.size()
        ? groups.get(number)
        : new Group(source, number, micros, null, List.of());
  }

  public long micros() {
    return micros;
  }

  public String incarnation() {
    return source.name();
  }

  public int groupCount() {
    return groups.size();
  }

  /** What the coordinator's node ran, unless that lacked a service. */
  public Deployed deployed() {
    return deployed;
  }

  /** Empty if nodes have ever uploaded another release. */
  public OptionalLong soleRelease() {
    return files().keySet().stream().filter(name -> name.endsWith(".zip")).count() > 1
        ? OptionalLong.empty()
        : OptionalLong.of(deployed.release());
  }

  /** Reads every byte that a restore would, and returns how many that is. It writes nothing. */
  public long check() {
    var bytes = new LongAdder();
    soundFiles().values().forEach(copy -> copy.accept(OutputStream.nullOutputStream()));
    inParallel(
        groups,
        group -> {
          forEachFile(
              group,
              (base, file) -> {
                group.source.copyStoreFile(base, file, OutputStream.nullOutputStream());
                bytes.add(file.bytes());
              });
          chunksOf(group, chunk -> chunk.length).forEachOrdered(bytes::add);
        });
    return bytes.sum();
  }

  /**
   * Throws unless the store lists the files of all releases, and of all bases from its own to its
   * time.
   */
  void checkPresence() {
    var _ = files();
    Concurrently.forEach(
        groups,
        Incarnation.REQUESTS,
        group ->
            source.bases(group.number()).stream()
                .filter(it -> it.time() <= micros && group.leadsTo(it))
                .forEach(base -> new Scrub(source, micros, micros).check(source.base(base))));
  }

  /** Fills an empty folder with every group's store, exactly as it was. */
  public Restored restoreInto(Path folder) {
    return restoreInto(folder, (_, _) -> {});
  }

  /** The same, with a last step as for {@link #restoreStores}. */
  public Restored restoreInto(Path folder, BiConsumer<Integer, Store> finish) {
    var stores = new TreeMap<Integer, Path>();
    groups.forEach(it -> stores.put(it.number(), folder.resolve("group-" + it.number())));
    restoreFiles(folder);
    restoreStores(stores, finish);
    return new Restored(time(), stores, folder);
  }

  /** Puts {@code layout.json} and {@code code/} into a folder. */
  public void restoreFiles(Path folder) {
    Path code = Folders.create(folder.resolve("code"));
    soundFiles()
        .forEach(
            (name, copy) ->
                download(
                    name.endsWith(".zip") ? code.resolve(name) : folder.resolve("layout.json"),
                    copy));
  }

  /**
   * Builds some groups' stores, each with a checkpoint at log index 0. A group that did not exist
   * yet is empty.
   *
   * @param finish may apply further batches to a group's store. Several threads call it
   */
  public Map<Integer, Checkpoint> restoreStores(
      Map<Integer, Path> folders, BiConsumer<Integer, Store> finish) {
    var built = new ConcurrentHashMap<Integer, Checkpoint>();
    inParallel(
        folders.entrySet(),
        each -> {
          int number = each.getKey();
          Group group = group(number);
          install(group, each.getValue());
          try (DiskStore store = DiskStore.open(each.getValue(), StoreOptions.DEFAULT)) {
            chunksOf(group, Cut::decode).forEachOrdered(chunk -> replay(group, chunk, store));
            finish.accept(number, store);
            built.put(number, store.checkpoint(0).join());
          }
        });
    return built;
  }

  /** No node would put a damaged release back that it no longer keeps. */
  private Map<String, Consumer<OutputStream>> soundFiles() {
    Map<String, Consumer<OutputStream>> files = files();
    files
        .keySet()
        .removeIf(
            name ->
                !deployed.files().contains(name)
                    && groups.stream()
                        .map(Group::source)
                        .distinct()
                        .noneMatch(it -> it.hasSoundFile(name)));
    return files;
  }

  /** By name, what copies each file. */
  private Map<String, Consumer<OutputStream>> files() {
    var files = new TreeMap<String, Consumer<OutputStream>>();
    for (Incarnation each : groups.stream().map(Group::source).distinct().toList()) {
      each.files().forEach((name, sum) -> files.put(name, out -> each.copyFile(name, sum, out)));
    }
    for (String name : deployed.files()) {
      if (!files.containsKey(name)) {
        throw BackupException.missing(name);
      }
    }
    files.keySet().removeIf(name -> !name.endsWith(".zip") && !deployed.files().contains(name));
    return files;
  }

  static void install(Group group, Path store) {
    if (group.base() != null) {
      Path fetched = Folders.create(store.resolve("fetched"));
      forEachFile(
          group,
          (base, file) ->
              download(
                  fetched.resolve(file.name()),
                  out -> group.source.copyStoreFile(base, file, out)));
      DiskStore.install(Checkpoint.read(fetched), store);
      Folders.delete(fetched);
    }
  }

  private static void forEachFile(Group group, BiConsumer<Base, Checkpoint.File> action) {
    if (group.base() != null) {
      Base base = group.source.base(group.base());
      Concurrently.forEach(
          base.checkpoint().files(), FILES_AT_ONCE, file -> action.accept(base, file));
    }
  }

  private <T> Stream<T> chunksOf(Group group, Function<byte[], T> read) {
    int largest = group.chunks().stream().mapToInt(it -> it.chunk().bytes()).max().orElse(1);
    int ahead = Math.clamp(READ_AHEAD_BYTES / largest, 2, Incarnation.REQUESTS);
    return group.chunks().stream()
        .gather(Gatherers.mapConcurrent(ahead, it -> read.apply(group.source.batchesOf(it))));
  }

  static List<Batch> decode(byte[] chunk) {
    var batches = new ArrayList<Batch>();
    for (var in = new Decoder(chunk); in.hasMore(); ) {
      batches.add(BatchCodec.BATCH.reader().apply(in));
    }
    return batches;
  }

  private void replay(Group group, List<Batch> chunk, Store store) {
    long applied = CommitTime.of(store).micros();
    for (Batch batch : chunk) {
      long time = CommitTime.of(batch).micros();
      if (applied < time && time <= group.through && !store.apply(batch)) {
        throw new BackupException(
            "The backup has two histories of group %d, which part before %s"
                .formatted(group.number, Window.instant(time)));
      }
    }
  }

  static void download(Path file, Consumer<OutputStream> copy) {
    Folders.run(
        file,
        () -> {
          try (var out = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
            copy.accept(out);
          }
        });
    Folders.sync(file);
  }

  private static <T> void inParallel(Collection<T> groups, Consumer<T> action) {
    Runtime runtime = Runtime.getRuntime();
    Concurrently.forEach(
        groups,
        Math.clamp(runtime.maxMemory() / BYTES_PER_GROUP, 1, 2 * runtime.availableProcessors()),
        action);
  }
}
