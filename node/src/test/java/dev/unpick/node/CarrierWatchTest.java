package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CarrierWatchTest {
  private static final CompletableFuture<Boolean> RELEASED = new CompletableFuture<>();

  private static final class SlowToLoad {
    static {
      RELEASED.join();
    }

    static void load() {}
  }

  @Test
  void aVirtualThreadRunsThoughEveryCarrierWaitsForAClass() throws InterruptedException {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carriers = scheduler.getParallelism();
    var mounted = new CountDownLatch(carriers);
    Runnable loading =
        () -> {
          mounted.countDown();
          SlowToLoad.load();
        };
    List<Thread> pinned =
        Stream.generate(() -> Thread.startVirtualThread(loading)).limit(carriers).toList();
    try {
      mounted.await();

      new CarrierWatch().probe(Duration.ofMillis(50));

      assertThat(pinned).allMatch(Thread::isAlive);
      assertThat(scheduler.getParallelism()).isEqualTo(carriers);
    } finally {
      RELEASED.complete(true);
    }
  }
}
