package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What a leader keeps of a large action afterwards, every leader on its node may keep. */
final class LeftoverBytesTest {
  private final Staging staging = new Staging(new MemoryStore(), 1, 2048);

  @Test
  void aStretchedBufferGoesWithItsBatch() {
    var memory = ManagementFactory.getMemoryMXBean();
    staging.scratch().reserve(32 << 20);
    memory.gc();
    long stretched = memory.getHeapMemoryUsage().getUsed();

    staging.seal();

    memory.gc();
    assertThat(memory.getHeapMemoryUsage().getUsed()).isLessThan(stretched - (16 << 20));
  }

  @Test
  void aLongBlockIsKeptOnlyUntilItIsCommitted() {
    var revisions = new RevisionStore(staging);
    revisions.put(1, 1, new byte[1 << 20]);
    revisions.put(1, 2, new byte[16 << 10]);
    long batch = Objects.requireNonNull(staging.seal()).id();
    revisions.forgetCommitted(Long.MAX_VALUE);
    assertThat(revisions.recent(1, 1)).isNotNull();

    staging.committed(batch);
    revisions.forgetCommitted(Long.MAX_VALUE);

    assertThat(revisions.recent(1, 1)).isNull();
    assertThat(revisions.recent(1, 2)).isNotNull();
  }
}
