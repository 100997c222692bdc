package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The store and the clocks misbehave at random. Each time that is then listed restores exactly. */
class RandomPlaceFaultsTest {
  private static final int FAULTS = 12;
  private static final String RANDOM_NAME = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  @TempDir Path folder;
  private final TreeSet<Long> times = new TreeSet<>();
  private Random random;
  private WatchedStore store;
  private FakeCluster cluster;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("unpick.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTimeThatIsCalledRestorableRestores(long seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    store = new WatchedStore(folder.resolve("backup"));
    try (var opened = new FakeCluster(folder.resolve("cluster"), store, Incarnation.FIRST)) {
      cluster = opened;
      work();
      for (int fault = 0; fault < FAULTS; fault++) {
        live();
        strike();
        work();
        cluster.audit.run();
      }
      // The audit passes over one earlier hour each time.
      cluster.runForHours(1);
      for (int round = 0; round < 4 * FAULTS; round++) {
        cluster.audit.run();
        if (cluster.audit.problem().isPresent()) {
          work();
        }
      }
      work();

      assertThat(cluster.audit.problem()).isEmpty();
      assertThat(cluster.backup.latestCut().micros()).isGreaterThanOrEqualTo(times.last());

      for (Window window : cluster.incarnation.windows()) {
        times.addAll(List.of(window.earliestMicros(), window.latestMicros()));
        times.stream()
            .filter(window::contains)
            .forEach(time -> cluster.assertRestores(cluster.backup.cutAt(Window.instant(time))));
      }
    }
  }

  @Test
  void alsoThoseOfSeed6() throws IOException {
    everyTimeThatIsCalledRestorableRestores(6);
  }

  private void live() throws IOException {
    FakeCluster.Group group = cluster.groups.get(random.nextInt(cluster.groups.size()));
    switch (random.nextInt(5)) {
      case 0 -> group.elect(random.nextInt(2));
      case 1 -> cluster.restart(random.nextInt(2));
      case 2 -> group.dropLog();
      case 3 -> cluster.runForHours(1);
      default -> mayFail(() -> cluster.backup.prune(cluster.incarnation, Duration.ofHours(2)));
    }
  }

  private void strike() throws IOException {
    List<Path> files =
        store.files().stream()
            .sorted(
                Comparator.comparing((Path it) -> it.toString().replaceAll(RANDOM_NAME, ""))
                    .thenComparingLong(Folders::size))
            .toList();
    Path any = files.get(random.nextInt(files.size()));
    switch (random.nextInt(8)) {
      case 0 -> Files.delete(any);
      case 1 -> workAndGoBackTo(copyOf(files));
      case 2 -> {
        Path share = Files.move(store.root, folder.resolve("share"));
        Folders.create(store.root);
        workAndGoBackTo(share);
      }
      case 3 -> {
        // Heads are read side by side, and a seed must repeat.
        store.spared = "first/heads/" + FakeCluster.NODES.get(times.size() % 2);
        store.denies = once();
        mayFail(this::work);
        store.denies = () -> false;
      }
      case 4 -> {
        store.fails = once();
        mayFail(this::work);
        store.fails = () -> false;
      }
      case 5 -> Files.writeString(any.resolveSibling("Thumbs.db"), "x");
      case 6 ->
          cluster.ahead[random.nextInt(2)] =
              TimeUnit.MINUTES.toMicros(List.of(0, 2, 40_000).get(random.nextInt(3)));
      default -> {
        try (var other = new FakeCluster(cluster.newFolder(), store, Incarnation.FIRST)) {
          other.now = cluster.now;
          other.groups.forEach(group -> group.write(10));
          other.shipAll();
        }
      }
    }
  }

  private BooleanSupplier once() {
    var left = new AtomicInteger(1 + random.nextInt(8));
    return () -> left.decrementAndGet() == 0;
  }

  private Path copyOf(List<Path> files) throws IOException {
    Path copy = cluster.newFolder();
    for (Path file : files) {
      Path target = copy.resolve(store.root.relativize(file));
      Folders.create(target.getParent());
      Files.copy(file, target);
    }
    return copy;
  }

  private void workAndGoBackTo(Path earlier) throws IOException {
    work();
    live();
    Folders.delete(store.root);
    Files.move(earlier, store.root);
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void mayFail(Step step) throws IOException {
    try {
      step.run();
    } catch (BackupException _) {
      // A node reports that, and tries again.
    }
  }

  private void work() throws IOException {
    cluster.pass(Duration.ofSeconds(2));
    times.add(cluster.groups.stream().mapToLong(group -> group.write(10)).max().orElseThrow());
    cluster.shipAll();
  }
}
