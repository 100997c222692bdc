package dev.unpick.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PrefetchesTest {
  private static final long MEMORY = 1 << 30;
  private static final long KEY = 7;

  /** The store never has it, so it shows where a value has come from. */
  private static final long FROM_THE_JOB = 99;

  private final MemoryStore store = new MemoryStore();
  private final Staging staging = new Staging(store, 1, 1);
  private final StateTable<Long, Long> table =
      staging.table(Spaces.ROWS, Codec.NUMBER::encode, Codec.NUMBER);

  @Test
  void aMergeGetsWhatItsJobHasRead() {
    Prefetched job = startAJob();
    commitAndEvict();

    assertThat(merge(job)).isEqualTo(FROM_THE_JOB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlessThatHasBeenPutSince(boolean unwatched) {
    Prefetched job = startAJob();
    if (unwatched) {
      staging.prefetches().end();
    }
    table.putLazily(KEY, 2L);
    var _ = staging.prefetches().begin(MEMORY);
    commitAndEvict();

    assertThat(merge(job)).isEqualTo(2);
  }

  @Test
  void orWasNotCommittedWhenTheJobBegan() {
    var _ = startAJob();
    table.put(KEY, 2L);
    Prefetched job = read();
    commitAndEvict();

    assertThat(merge(job)).isEqualTo(2);
  }

  private Prefetched startAJob() {
    var _ = staging.prefetches().begin(MEMORY);
    table.put(KEY, 1L);
    commitAndEvict();
    return read();
  }

  private Prefetched read() {
    Prefetched job = staging.prefetches().begin(MEMORY);
    job.add(Spaces.ROWS, Codec.NUMBER.encode(KEY), Codec.NUMBER.encode(FROM_THE_JOB));
    return job;
  }

  private void commitAndEvict() {
    for (long other = 100; other < 104; other++) {
      table.put(other, other);
      Batch batch = requireNonNull(staging.seal());
      store.apply(batch);
      staging.committed(batch.id());
    }
  }

  private @Nullable Long merge(Prefetched job) {
    var found = new ArrayList<@Nullable Long>();
    staging.prefetches().using(job, () -> found.add(table.get(KEY)));
    return found.getFirst();
  }
}
