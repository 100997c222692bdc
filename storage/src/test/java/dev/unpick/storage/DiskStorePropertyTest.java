package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.MemoryStore;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.values.BlockCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class DiskStorePropertyTest {
  private static final int BATCHES = 300;
  private static final BlockCache BLOCKS = new BlockCache(1 << 20);

  @Property(tries = 12, shrinking = ShrinkingMode.OFF)
  void answersLikeTheMemoryStoreAcrossCheckpointsAndRestarts(@ForAll long seed) throws IOException {
    var random = new SplittableRandom(~seed);
    var work = new RandomWork(seed);
    var reference = new MemoryStore();
    var options =
        StoreOptions.ofMemory(
            1 << random.nextInt(20, 24),
            seed % 2 == 0 ? null : BLOCKS,
            seed % 3 == 0 ? 1 : 100_000);
    Path folder = Files.createTempDirectory("store");
    DiskStore store = DiskStore.open(folder, options);
    try {
      long checkpointed = 0;
      for (int index = 1; index <= BATCHES; index++) {
        work.play(store, index);
        work.play(reference, index);
        work.assertSameOnSample(store, reference, 20);
        if (random.nextInt(30) == 0) {
          var _ = store.checkpoint(index);
          checkpointed = index;
        } else if (random.nextInt(80) == 0) {
          store.close();
          store = DiskStore.open(folder, options);
          assertThat(store.checkpointIndex()).isEqualTo(checkpointed);
          work.assertSameOnSample(store, work.reference(checkpointed), 300);
        } else if (random.nextInt(20) == 0) {
          store.resize(StoreOptions.ofMemory(1 << random.nextInt(20, 25)));
        }
      }
      work.play(store, BATCHES);
      work.assertSameThroughout(store, reference);
    } finally {
      store.close();
      Folders.delete(folder);
    }
  }
}
