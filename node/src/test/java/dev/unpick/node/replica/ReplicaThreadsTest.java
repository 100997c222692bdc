package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaThreadsTest {
  @Test
  void manyReplicasGetAFixedNumberOfThreads_andLeadersAreSpreadOverThem() {
    try (var threads = new ReplicaThreads(3)) {
      List<Thread> all =
          IntStream.range(0, 9).mapToObj(group -> threads.assign(group % 3 == 0).thread()).toList();

      assertThat(all.stream().distinct()).hasSize(3);
      assertThat(List.of(all.get(0), all.get(3), all.get(6))).doesNotHaveDuplicates();
    }
  }

  @Test
  void aReplicaThatFailsGetsItsErrorBack_andItsNeighbourCanStillBeWoken() {
    try (var threads = new ReplicaThreads(1)) {
      ReplicaThreads.Slot sleeper = threads.assign(true);
      var turns = new AtomicInteger();
      var asleep = new Semaphore(0);
      var ended =
          sleeper.start(
              () -> {
                asleep.release();
                return turns.incrementAndGet() == 2
                    ? ReplicaThreads.DONE
                    : TimeUnit.DAYS.toNanos(1);
              });

      asleep.acquireUninterruptibly();

      var failure = new StackOverflowError();
      assertThatThrownBy(
              () ->
                  threads
                      .assign(false)
                      .start(
                          () -> {
                            throw failure;
                          })
                      .join())
          .cause()
          .isSameAs(failure);
      assertThat(turns).hasValue(1);

      sleeper.wake();
      ended.join();
    }
  }
}
