package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitClock;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Groups with a replica on each of two nodes, and a shipper on each node. Time moves by hand. */
final class FakeCluster implements AutoCloseable {
  static final List<String> NODES = List.of("a", "b");

  final List<Group> groups = new ArrayList<>();
  final Backup backup;
  final Incarnation incarnation;
  final ChainAudit audit;

  /** By node, how far its clock is ahead. */
  final long[] ahead = new long[NODES.size()];

  /** By node, how many of the last groups its cluster file lacks. */
  final int[] unknown = new int[NODES.size()];

  Duration retention = Duration.ofDays(1);

  /** Each slice is closed once the next has ended. None is while this is zero. */
  Duration slice = Duration.ZERO;

  long lineage;
  long now = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1000;
  private final Path folder;
  private final Parent parent;
  private CommitClock clock = new CommitClock();
  private final Shipper[] shippers = new Shipper[NODES.size()];
  private final Queue<Runnable> uploads = new ArrayDeque<>();
  private final Random random = new Random(1);

  FakeCluster(Path folder, ObjectStore store, String name) {
    this(folder, store, name, null);
  }

  /** Goes on from all that another has done. */
  static FakeCluster restoredFrom(FakeCluster lost, ObjectStore store) {
    String name = Incarnation.restoredAt(lost.now / 1000 + 1000);
    var next = new FakeCluster(lost.newFolder(), store, name, Parent.of(lost.backup.latestCut()));
    next.now = lost.now + 2_000_000;
    next.lineage = lost.lineage + 1;
    for (Group group : next.groups) {
      group.log.addAll(lost.groups.get(group.number).log);
      group.goBackTo(group.log.size());
      group.dropLog();
    }
    return next;
  }

  private FakeCluster(Path folder, ObjectStore store, String name, Parent parent) {
    this.parent = parent;
    this.folder = Folders.create(folder);
    backup = new Backup(store);
    incarnation = backup.incarnation(name);
    audit = new ChainAudit(incarnation);
    restart(0);
    restart(1);
    addGroup();
    addGroup();
  }

  Group addGroup() {
    groups.add(new Group(groups.size()));
    groups.getFirst().elect(groups.getFirst().leader.node);
    return groups.getLast();
  }

  void restart(int node) {
    if (shippers[node] != null) {
      shippers[node].stop();
    }
    shippers[node] =
        new Shipper(backup, incarnation.name(), NODES.get(node), newFolder(), uploads::add, parent);
  }

  void restartWithClock(int node, Duration error) {
    ahead[node] = TimeUnit.MICROSECONDS.convert(error);
    restart(node);
  }

  void restartAllWithClocks(Duration error) {
    clock = new CommitClock();
    groups.forEach(group -> clock.observe(group.last.time().micros()));
    restartWithClock(0, error);
    restartWithClock(1, error);
  }

  void pass(Duration time) {
    now += TimeUnit.MICROSECONDS.convert(time);
  }

  /** Unlike a pause, this time counts for pruning. */
  void runForHours(int hours) throws IOException {
    for (int hour = 0; hour < hours; hour++) {
      pass(Duration.ofHours(1));
      ship(0);
      ship(1);
    }
  }

  /** Returns what holds one of its groups up. */
  Optional<String> ship(int node) throws IOException {
    int known = groups.size() - unknown[node];
    var deployed = new Deployed(known, 7, List.of(Deployed.layoutName(known, List.of()), "7.zip"));
    Path file = Files.writeString(folder.resolve("file"), "of " + known);
    List<Group.Leader> led =
        groups.stream().map(it -> it.leader).filter(it -> it.node == node).toList();
    var brief = new Shipper.Brief(groups.getFirst().last.time().origin(), audit.basesNeededFrom());
    while (shippers[node].round(led, brief, deployed, _ -> file)) {
      now++;
    }
    return shippers[node].problem();
  }

  void uploadBases() {
    while (!uploads.isEmpty()) {
      uploads.remove().run();
    }
  }

  /** Afterwards the backup has everything. */
  void shipAll() throws IOException {
    for (int round = 0; round < 3; round++) {
      ship(0);
      ship(1);
      uploadBases();
    }
  }

  /** Each group writes, and the backup gets everything. Returns the last commit time. */
  long work() throws IOException {
    pass(Duration.ofSeconds(2));
    long last = groups.stream().mapToLong(group -> group.write(10)).max().orElseThrow();
    shipAll();
    return last;
  }

  Path newFolder() {
    return Folders.create(folder.resolve(Folders.uniqueName("")));
  }

  /** Restores a cut, and compares each store with a replay of its log. */
  void assertRestores(Cut cut) {
    Path target = newFolder();
    Cut.Restored restored = cut.restoreInto(target);
    for (Group group : groups) {
      var expected = new MemoryStore();
      group.log.stream()
          .filter(it -> CommitTime.of(it).micros() <= cut.micros())
          .forEach(expected::apply);
      if (!restored.stores().containsKey(group.number)) {
        assertThat(expected.lastBatch()).isZero();
        continue;
      }
      try (var store = DiskStore.openReadOnly(restored.stores().get(group.number))) {
        assertThat(contents(store)).isEqualTo(contents(expected));
      }
    }
    assertThat(target.resolve("layout.json")).hasContent("of " + restored.stores().size());
    assertThat(target.resolve("code/7.zip")).exists();
    Folders.delete(target);
  }

  private static List<Object> contents(Store store) {
    var all = new ArrayList<Object>(List.of(store.lastBatch(), store.recordCount()));
    store
        .entries(Spaces.ROWS, new byte[0], null, 100)
        .forEachRemaining(it -> all.add(Arrays.hashCode(it.value())));
    store.records(0, Integer.MAX_VALUE).forEach(it -> all.add(Arrays.hashCode(it)));
    for (long at = 0; (at = store.next(42, 1, at)) != Store.NONE; ) {
      all.add(at);
    }
    return all;
  }

  @Override
  public void close() {
    groups.forEach(group -> group.stores.forEach(DiskStore::close));
    backup.close();
  }

  final class Group {
    final int number;
    final List<Batch> log = new ArrayList<>();
    final List<DiskStore> stores = new ArrayList<>();
    Leader leader;
    private LedGroup.Point last = LedGroup.Point.START;
    private int dropped;

    Group(int number) {
      this.number = number;
      NODES.forEach(_ -> stores.add(DiskStore.open(newFolder(), StoreOptions.ofMemory(8 << 20))));
      leader = new Leader(number % NODES.size());
    }

    void elect(int node) {
      leader = new Leader(node);
    }

    /** Commits a record that does not compress, and returns its time. */
    long write(int bytes) {
      now += 1000;
      CommitTime time = last.time().next(clock, now + ahead[leader.node]);
      var record = new byte[bytes];
      random.nextBytes(record);
      var put = new Batch.Put(Spaces.ROWS, new byte[] {record[0]}, Arrays.copyOf(record, 8));
      var append = new Batch.Append(time.micros(), record, new long[] {42, 1});
      long expiry = now - TimeUnit.MICROSECONDS.convert(retention);
      long sliceMicros = TimeUnit.MICROSECONDS.convert(slice);
      var slicing = new Slicing(sliceMicros, now - sliceMicros);
      Batch batch =
          time.stamp(
              new Batch(
                  log.size() + 1,
                  last.batch(),
                  List.of(put),
                  List.of(),
                  List.of(append),
                  expiry,
                  slicing));
      log.add(batch);
      stores.forEach(store -> store.apply(batch));
      last = new LedGroup.Point(log.size(), batch.id(), time);
      return time.micros();
    }

    /** As a batch does whose predecessor was lost. */
    void writeVoid() {
      var wipe = new Batch.Clear(Spaces.ROWS, null);
      log.add(
          last.time()
              .next(clock, now)
              .stamp(
                  new Batch(
                      log.size() + 1, Long.MAX_VALUE, List.of(), List.of(wipe), List.of(), 0)));
    }

    /** As from copies of its folders. */
    void goBackTo(int batches) {
      log.subList(batches, log.size()).clear();
      stores.forEach(DiskStore::close);
      stores.replaceAll(_ -> DiskStore.open(newFolder(), StoreOptions.ofMemory(8 << 20)));
      stores.forEach(store -> log.forEach(store::apply));
      last = new LedGroup.Point(batches, log.getLast().id(), CommitTime.of(log.getLast()));
      elect(leader.node);
    }

    void dropLog() {
      dropped = log.size();
    }

    final class Leader implements LedGroup {
      final int node;

      Leader(int node) {
        this.node = node;
      }

      @Override
      public int number() {
        return number;
      }

      @Override
      public void passTime(long commitMicros) {
        clock.observe(commitMicros);
      }

      @Override
      public int enlistedGroups() {
        return number == 0 ? groups.size() : 0;
      }

      @Override
      public long lineage() {
        return lineage;
      }

      @Override
      public LedGroup.Clocks clocks() {
        long commit = Math.max(clock.latest(), now + ahead[node]);
        return new LedGroup.Clocks(commit, commit - now - ahead[node]);
      }

      @Override
      public CompletableFuture<LedGroup.End> end() {
        return CompletableFuture.completedFuture(
            new LedGroup.End(last, clock.next(now + ahead[node])));
      }

      @Override
      public void readAfter(long index, LedGroup.Reader reader) {
        int next = Math.max((int) index, dropped);
        while (next < log.size() && reader.take(next + 1, log.get(next))) {
          next++;
        }
      }

      @Override
      public LedGroup.Snapshot snapshot(Path target) {
        return new LedGroup.Snapshot(
            last, stores.get(node).checkpoint(log.size()).join().linkInto(target));
      }
    }
  }
}
