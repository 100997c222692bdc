package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.partition.Workers;
import dev.unpick.model.Quota;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

final class RepairWorkersTest {
  private static final int THREADS = 4;
  private static final int LEADERS = 80;

  @Test
  void aJobNeedsNoRoomWhileAllOfItsLeadersFitThatOnesMemory() {
    try (var pool =
        new RepairWorkers(2 * THREADS, false, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      Workers workers =
          pool.forMachine(1, pool.newShare(), new MemoryPool(0, 1, 1).open(() -> {}), () -> {});

      assertThat(workers.jobBytes()).isGreaterThan(Quota.PAGE_BYTES);
      assertThat(workers.jobBytes() * workers.width()).isLessThanOrEqualTo(workers.memory());
    }
  }

  @Test
  void manyLeadersGetOneJobEach_untilMostHaveEnded() throws InterruptedException {
    var release = new Semaphore(0);
    var ended = new Semaphore(0);
    try (var pool =
        new RepairWorkers(2 * THREADS, false, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      HeapRoom.Share share = pool.newShare();
      MemoryPool.Loan loan = new MemoryPool(0, 1, 1).open(() -> {});
      Workers one = pool.forMachine(0, share, loan, () -> {});
      int alone = one.width();
      for (int group = 1; group <= LEADERS; group++) {
        pool.forMachine(group, share, loan, ended::release).start(release::acquireUninterruptibly);
      }
      int inACrowd = one.width();
      release.release(LEADERS);
      ended.acquire(LEADERS);

      assertThat(inACrowd).isOne();
      assertThat(one.width()).isEqualTo(alone).isGreaterThan(1);
    }
  }

  @Test
  void hotKeysPassTheQueueOnAtMostHalfTheCores() throws InterruptedException {
    var release = new Semaphore(0);
    try (var pool =
        new RepairWorkers(2 * THREADS, false, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      Workers workers =
          pool.forMachine(1, pool.newShare(), new MemoryPool(0, 1, 1).open(() -> {}), () -> {});
      var busy = new CountDownLatch(THREADS);
      for (int thread = 0; thread < THREADS; thread++) {
        workers.start(
            () -> {
              busy.countDown();
              release.acquireUninterruptibly();
            });
      }
      busy.await();

      var ran = new LinkedBlockingQueue<String>();
      workers.start(() -> ran.add("ordinary"));
      for (String key : List.of("a", "b", "c")) {
        workers.startFirst(() -> ran.add(key));
      }
      release.release();
      assertThat(List.of(ran.take(), ran.take(), ran.take(), ran.take()))
          .containsExactly("a", "b", "ordinary", "c");

      workers.start(
          () -> {
            workers.start(() -> ran.add("ordinary"));
            workers.startFirst(() -> ran.add("later"));
          });
      assertThat(ran.take()).isEqualTo("later");
    } finally {
      release.release(THREADS);
    }
  }
}
