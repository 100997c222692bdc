package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class PeriodicTasksTest {
  @Test
  void aTaskOutlivesAnExceptionAndItsErrorReachesTheThreadsHandler() {
    var escaped = new CompletableFuture<Throwable>();
    var noThread = new OutOfMemoryError("unable to create native thread");
    var runs = new AtomicInteger();
    var threads = Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> escaped.complete(e));
    try (var executor = Executors.newSingleThreadScheduledExecutor(threads.factory())) {
      PeriodicTasks.repeat(
          executor,
          Duration.ZERO,
          Duration.ofMillis(1),
          () -> {
            if (runs.incrementAndGet() == 1) {
              throw new IllegalStateException("Only this once");
            }
            throw noThread;
          });

      assertThat(escaped).succeedsWithin(Duration.ofMinutes(1)).isSameAs(noThread);
    }
  }
}
