package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointTest {
  private final RandomWork work = new RandomWork(3);

  @TempDir Path root;

  @Test
  void holdsItsOwnBatchHoweverFarTheStoreRunsAhead() throws IOException {
    Checkpoint kept;
    try (var store = open("leader")) {
      work.play(store, 40);
      var linked = store.checkpoint(1040).thenApply(done -> done.linkInto(root.resolve("kept")));
      work.play(store, 120);
      kept = linked.join();
      store.settle();
      store.checkpoint(1120).join();
    }
    Path received = Files.createDirectory(root.resolve("received"));
    for (Checkpoint.File file : kept.files()) {
      Files.copy(kept.directory().resolve(file.name()), received.resolve(file.name()));
    }
    Files.writeString(received.resolve("the host's own file"), "ignored");
    Checkpoint.read(received).verify();
    DiskStore.install(Checkpoint.read(received), root.resolve("follower"));
    try (var follower = open("follower")) {
      assertThat(follower.checkpointIndex()).isEqualTo(1040);
      work.assertSameThroughout(follower, work.reference(40));
      work.play(follower, 60);
      work.assertSameThroughout(follower, work.reference(60));
    }
  }

  @Test
  void oneNameMeansOneContentAcrossReplicasThatDiverge() {
    var checkpoints = new ArrayList<Checkpoint>();
    try (var store = open("first")) {
      work.play(store, 30);
      checkpoints.add(store.checkpoint(30).join());
    }
    DiskStore.install(checkpoints.getFirst(), root.resolve("second"));
    for (String name : List.of("first", "second")) {
      try (var store = open(name)) {
        work.play(store, 35 + name.length());
        checkpoints.add(store.checkpoint(store.lastBatch()).join());
      }
    }
    var byName = new HashMap<String, Checkpoint.File>();
    for (Checkpoint checkpoint : checkpoints) {
      for (Checkpoint.File file : checkpoint.files()) {
        assertThat(byName.computeIfAbsent(file.name(), _ -> file)).isEqualTo(file);
      }
    }
  }

  @Test
  void unchangedFilesKeepTheirNamesAcrossARestart() {
    Checkpoint before;
    try (var store = open("store")) {
      work.play(store, 5);
      store.settle();
      before = store.checkpoint(5).join();
    }
    try (var store = open("store")) {
      assertThat(store.checkpoint(6).join().files())
          .filteredOn(file -> before.files().contains(file))
          .extracting(file -> file.name().substring(file.name().lastIndexOf('.')))
          .contains(".sst", ".records", ".index");
    }
    assertThat(before.directory()).doesNotExist();
  }

  @Test
  void toolsReadAStoppedReplicaAndNoRunningOne() {
    Path folder = root.resolve("store");
    Checkpoint checkpoint;
    try (var store = open("store")) {
      work.play(store, 30);
      checkpoint = store.checkpoint(30).join();
      assertThatThrownBy(() -> DiskStore.openReadOnly(folder))
          .isInstanceOf(StoreException.class)
          .hasMessageContaining("in use");
    }
    try (var store = DiskStore.openReadOnly(folder)) {
      work.assertSameThroughout(store, work.reference(30));
      assertThatThrownBy(() -> store.apply(work.batch(31))).hasMessageContaining("reading only");
    }
    checkpoint.verify();
    assertThatThrownBy(() -> DiskStore.openReadOnly(root)).hasMessageContaining("no checkpoint");
  }

  @Test
  void closingFinishesCheckpointsThatWereCancelledOrAreStillBeingLinked() {
    CompletableFuture<Checkpoint> linked;
    try (var store = open("store")) {
      work.play(store, 10);
      store.checkpoint(9).cancel(false);
      linked = store.checkpoint(10).thenApply(done -> done.linkInto(root.resolve("kept")));
    }
    assertThat(linked).isCompleted();
    linked.join().verify();
  }

  private DiskStore open(String name) {
    return DiskStore.open(root.resolve(name), RandomWork.SMALL);
  }
}
