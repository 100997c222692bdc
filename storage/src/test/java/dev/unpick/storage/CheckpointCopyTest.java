package dev.unpick.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.store.Batch;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CheckpointCopyTest {
  @TempDir Path root;
  private final List<String> fetched = new ArrayList<>();

  private int filesUntilCut = Integer.MAX_VALUE;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  /** The two seal at different points, and the follower falls behind twice. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyOnTheFollowersOwnHistoryAnswersAsTheLeaderDoes(long seed) {
    fallBehindTwice(new RandomWork(seed), seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoWhileSlicesClose(long seed) {
    fallBehindTwice(RandomWork.sliced(seed), seed);
  }

  private void fallBehindTwice(RandomWork work, long seed) {
    var random = new SplittableRandom(seed);
    Path follower = root.resolve("follower");
    long index = 0;
    try (var leader = DiskStore.open(root.resolve("leader"), StoreOptions.ofMemory(2 << 20))) {
      for (int round = 0; round < 2; round++) {
        index += random.nextInt(1, 40);
        Checkpoint own;
        try (var store = DiskStore.open(follower, RandomWork.SMALL)) {
          work.play(store, index);
          store.settle();
          own = store.checkpoint(index).join();
        }
        index += random.nextInt(1, 40);
        work.play(leader, index);
        Checkpoint copy = copy(leader.checkpoint(index).join(), own, "copy-" + round);
        copy.verify();
        DiskStore.install(copy, follower);
        try (var store = DiskStore.open(follower, RandomWork.SMALL)) {
          work.assertSameThroughout(store, work.reference(index));
        }
      }
    }
    try (var store = DiskStore.open(follower, RandomWork.SMALL)) {
      work.play(store, index + 40);
      store.settle();
      work.assertSameThroughout(store, work.reference(index + 40));
    }
  }

  @Test
  void historyThatTheFollowerHasIsNotFetched() {
    Checkpoint own = write("follower", "record", 7, 25);
    Checkpoint offered = write("leader", "record", 10, 40);

    copy(offered, own, "copy");

    assertThat(fetched).filteredOn(name -> name.endsWith(".records")).hasSize(2);
    assertThat(offered.files()).filteredOn(file -> file.name().endsWith(".records")).hasSize(4);
  }

  /** Two replicas take turns, and the one with the shorter history is read last. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyThatWasCutShortAgainAndAgainAnswersAsItsLastSourceDoes(long seed) {
    var work = new RandomWork(seed);
    var random = new SplittableRandom(seed);
    var sources = new ArrayList<Checkpoint>();
    for (long end : List.of(40L, 50L)) {
      try (var store = DiskStore.open(root.resolve("source-" + end), RandomWork.SMALL)) {
        for (long index = 0; index < end; ) {
          index = Math.min(end, index + random.nextInt(8, 16));
          work.play(store, index);
          store.settle();
        }
        sources.add(store.checkpoint(end).join());
      }
    }
    for (int attempt = 0; attempt < 1 + seed % 5; attempt++) {
      Checkpoint source = sources.get(1 - attempt % 2);
      String name = "cut-" + attempt;
      filesUntilCut = random.nextInt(2, 4);
      assertThatThrownBy(() -> copy(source, null, name)).isInstanceOf(CancellationException.class);
    }

    Checkpoint copy = copy(sources.getFirst(), null, "copy");

    copy.verify();
    DiskStore.install(copy, root.resolve("follower"));
    try (var store = DiskStore.open(root.resolve("follower"), RandomWork.SMALL)) {
      work.assertSameThroughout(store, work.reference(40));
      work.play(store, 80);
      store.settle();
      work.assertSameThroughout(store, work.reference(80));
    }
  }

  @Test
  void historyThatAnotherReplicaHasSentIsNotFetched() {
    Checkpoint first = write("first", "record", 8, 40);
    filesUntilCut = 4;
    assertThatThrownBy(() -> copy(first, null, "cut")).isInstanceOf(CancellationException.class);
    fetched.clear();

    copy(write("second", "record", 10, 40), null, "copy");

    assertThat(fetched).filteredOn(name -> name.endsWith(".records")).hasSize(2);
  }

  @Test
  void aHistoryThatHasDivergedIsNotBuiltOn() {
    Checkpoint own = write("follower", "another", 7, 25);
    Checkpoint offered = write("leader", "record", 10, 40);

    assertThatThrownBy(() -> copy(offered, own, "copy"))
        .isInstanceOf(CorruptStoreException.class)
        .hasMessageContaining("not in the leader's history");
  }

  private Checkpoint write(String name, String text, int sealEvery, int records) {
    try (var store = DiskStore.open(root.resolve(name), RandomWork.SMALL)) {
      for (long clock = 1; clock <= records; clock++) {
        var record = new Batch.Append(clock, (text + clock).getBytes(UTF_8), new long[] {1, 1});
        store.apply(new Batch(clock, clock - 1, List.of(), List.of(), List.of(record), 0));
        if (clock % sealEvery == 0) {
          store.settle();
        }
      }
      return store.checkpoint(records).join();
    }
  }

  private Checkpoint copy(Checkpoint offered, Checkpoint own, String name) {
    Path target = Folders.create(root.resolve(name));
    var source =
        new CheckpointCopy.Source() {
          @Override
          public Set<String> names() {
            return offered.files().stream().map(Checkpoint.File::name).collect(Collectors.toSet());
          }

          @Override
          public Path kept() {
            return root.resolve("kept");
          }

          @Override
          public void fetch(String file, Consumer<Path> check) {
            if (filesUntilCut-- == 0) {
              throw new CancellationException();
            }
            fetched.add(file);
            check.accept(offered.directory().resolve(file));
            Folders.link(offered.directory().resolve(file), target.resolve(file));
          }
        };
    Checkpoint copy = CheckpointCopy.make(source, own == null ? null : own.directory(), target);
    Folders.delete(source.kept());
    return copy;
  }
}
