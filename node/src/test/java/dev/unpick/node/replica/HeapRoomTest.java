package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.partition.Workers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HeapRoomTest {
  private static final MemoryPool.Loan NO_LOAN = new MemoryPool(0, 1, 1).open(() -> {});

  private static final int ACTION = 100;

  private final HeapRoom room = new HeapRoom(ACTION, Duration.ofDays(1));
  private final HeapRoom.Share first = room.new Share();

  @Test
  void anotherMachinesJobWaitsUntilALargeOneIsCommitted() throws Exception {
    try (var workers = new RepairWorkers(1, false, room)) {
      Workers one = workers.forMachine(1, workers.newShare(), NO_LOAN, () -> {});
      Workers other = workers.forMachine(2, workers.newShare(), NO_LOAN, () -> {});
      var claim = new CompletableFuture<Workers.Room>();
      one.start(() -> claim.complete(one.awaitRoom()));
      claim.get().shrinkTo(ACTION);

      Thread second = waiting(other::awaitRoom);
      claim.get().release();

      second.join();
    }
  }

  @Test
  void aJobThatTurnsOutSmallerLetsTheNextRunAtOnce() throws InterruptedException {
    Workers.Room claim = first.await();
    Thread second = waiting(room.new Share()::await);

    claim.shrinkTo(ACTION / 2);

    second.join();
  }

  @Test
  void anOwnerThatHasGoneGivesItsRoomBackOnlyOnce() throws InterruptedException {
    Workers.Room claim = first.await(ACTION);
    Thread second = waiting(room.new Share()::await);

    first.abandon();
    second.join();
    claim.release();

    waiting(room.new Share()::await);
  }

  @Test
  void aJobThatOutlivesItsMachineKeepsNothing() throws InterruptedException {
    Workers.Room claim = first.await();
    first.abandon();
    Thread second = waiting(room.new Share()::await);

    claim.shrinkTo(ACTION);

    second.join();
  }

  @Test
  void neitherAStalledGroupNorAnEntryPastTheLimitStopsTheOthers() {
    HeapRoom.Share brisk = new HeapRoom(ACTION, Duration.ofMillis(1)).new Share();
    brisk.await(10 * ACTION);

    assertThat(brisk.await(10 * ACTION)).isNotNull();
  }

  private static Thread waiting(Runnable claimant) {
    Thread thread = Thread.ofPlatform().daemon().start(claimant);
    while (thread.getState() != Thread.State.WAITING) {
      assertThat(thread.isAlive()).as("it waits for room").isTrue();
      Thread.onSpinWait();
    }
    return thread;
  }
}
