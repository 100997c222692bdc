package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.partition.Workers;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.state.Staging;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** When a job takes its host's room, and when it gives it back. */
final class JobsTest {
  private static final byte[] KEY = {1};
  private static final int LARGE = 2 << 20;

  private final MemoryStore store = new MemoryStore();
  private final Staging staging = new Staging(store, 1, 16);
  private final List<String> heard = new ArrayList<>();
  private final Jobs jobs = new Jobs(staging, new Host());

  private final class Host implements Workers, Workers.Room {
    @Override
    public int width() {
      return 1;
    }

    @Override
    public void start(Runnable job) {
      job.run();
    }

    @Override
    public Room awaitRoom() {
      heard.add("await");
      return this;
    }

    @Override
    public void shrinkTo(long bytes) {
      heard.add("hold " + bytes);
    }

    @Override
    public void release() {
      heard.add("release");
    }
  }

  @Test
  void aLargeJobAsksOnceAndKeepsItsRoomUntilItsWorkIsCommitted() {
    load(LARGE, 3, () -> staging.put(Spaces.ROWS, KEY, KEY));
    jobs.releaseCommitted();
    assertThat(heard).containsExactly("await", "hold " + 3 * LARGE);

    commit();
    jobs.releaseCommitted();
    assertThat(heard).endsWith("release");
  }

  @Test
  void oneThatChangesNothingWaitsForNoBatch() {
    load(LARGE, 1, () -> {});
    jobs.releaseCommitted();

    assertThat(heard).endsWith("release");
  }

  @Test
  void anyNumberOfOrdinaryValuesNeedsNoRoom() {
    load(16 << 10, 1000, () -> {});

    assertThat(heard).isEmpty();
  }

  private void load(int length, int times, Runnable merge) {
    staging.put(Spaces.ROWS, KEY, new byte[length]);
    staging.append(new Batch.Append(1, new byte[length], new long[0]));
    commit();
    jobs.start(
        new Jobs.Job() {
          @Override
          public void run(JobStore reader) {
            for (int time = 0; time < times; time++) {
              assertThat(time % 2 == 0 ? reader.record(1) : reader.get(Spaces.ROWS, KEY))
                  .hasSize(length);
            }
          }

          @Override
          public void merge(long now) {
            merge.run();
          }
        });
    jobs.mergeOne(0, () -> {});
  }

  private void commit() {
    Batch batch = Objects.requireNonNull(staging.seal());
    store.apply(batch);
    staging.committed(batch.id());
  }
}
