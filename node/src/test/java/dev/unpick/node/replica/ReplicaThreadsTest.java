package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaThreadsTest {
  private static final long LONG = TimeUnit.DAYS.toNanos(1);
  private static final int MANY = 200;

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void manyReplicasShareAFewThreads_andNoWakeUpOrTimerIsLost(long beat) {
    Set<Thread> used = ConcurrentHashMap.newKeySet();
    try (var threads = new ReplicaThreads(3, () -> beat)) {
      List<Slot> ring = IntStream.range(0, MANY).mapToObj(_ -> threads.assign(MANY)).toList();
      var token = new AtomicInteger();
      IntStream.range(0, MANY)
          .mapToObj(
              own -> {
                var naps = new AtomicInteger();
                return ring.get(own)
                    .start(
                        () -> {
                          used.add(Thread.currentThread());
                          if (token.compareAndSet(own, own + 1)) {
                            ring.get((own + 1) % MANY).wake();
                          }
                          if (token.get() <= own) {
                            return LONG;
                          }
                          return naps.incrementAndGet() < 5 ? 100_000 : Slot.DONE;
                        });
              })
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(used).hasSizeLessThan(10);
  }

  @Test
  void thereIsTimeToSpareOnlyWhileFewSharedThreadsAreAtWork() {
    var thaw = new Semaphore(0);
    var busy = new Semaphore(0);
    try (var threads = new ReplicaThreads(8, () -> 0)) {
      assertThat(threads.haveTimeToSpare()).as("before any has started").isFalse();
      for (int replica = 0; replica < 3; replica++) {
        var _ =
            threads
                .assign(MANY)
                .start(
                    () -> {
                      busy.release();
                      thaw.acquireUninterruptibly();
                      return Slot.DONE;
                    });
        busy.acquireUninterruptibly();
        // A beat may have called a further thread for the same turn, which soon finds none.
        while (replica < 2 && !threads.haveTimeToSpare()) {
          Thread.onSpinWait();
        }
      }
      boolean spareBesideThree = threads.haveTimeToSpare();
      thaw.release(3);

      assertThat(spareBesideThree).isFalse();
    }
  }

  @Test
  void replicasThatAreStuckHoldNoOtherUp_evenInEveryThread() {
    var thaw = new Semaphore(0);
    var stuck = new Semaphore(0);
    try (var threads = new ReplicaThreads(2, () -> 0)) {
      List<Slot> slots = List.of(threads.assign(MANY), threads.assign(MANY));
      for (Slot slot : slots) {
        var _ =
            slot.start(
                () -> {
                  stuck.release();
                  thaw.acquireUninterruptibly();
                  return Slot.DONE;
                });
      }
      stuck.acquireUninterruptibly(2);

      threads.assign(MANY).start(() -> Slot.DONE).join();

      assertThat(slots).allMatch(slot -> slot.thread() != null && slot.turns() == 0);
    } finally {
      thaw.release(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "9, 0", "9, 1000000"})
  void aReplicaThatFailsGetsItsErrorBack_andItsNeighbourCanStillBeWoken(int replicas, long beat) {
    try (var threads = new ReplicaThreads(2, () -> beat)) {
      Slot sleeper = threads.assign(replicas);
      var turns = new AtomicInteger();
      var asleep = new Semaphore(0);
      var ended =
          sleeper.start(
              () -> {
                asleep.release();
                return turns.incrementAndGet() == 2 ? Slot.DONE : LONG;
              });
      asleep.acquireUninterruptibly();

      var failure = new StackOverflowError();
      Slot failing = threads.assign(replicas);
      assertThatThrownBy(
              () ->
                  failing
                      .start(
                          () -> {
                            throw failure;
                          })
                      .join())
          .cause()
          .isSameAs(failure);
      assertThat(turns).hasValue(1);
      failing.start(() -> Slot.DONE).join();

      sleeper.wake();
      ended.join();
    }
  }
}
