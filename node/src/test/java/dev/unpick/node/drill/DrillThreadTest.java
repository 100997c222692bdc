package dev.unpick.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DrillThreadTest {
  /** What escapes a thread halts the node, which can do without its drill. */
  @Test
  void aFullHeapEndsOnlyTheDrill(@TempDir Path folder) throws InterruptedException {
    List<Throwable> escaped = new CopyOnWriteArrayList<>();
    var thread = new CompletableFuture<Thread>();
    BooleanSupplier unlucky =
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((_, error) -> escaped.add(error));
          thread.complete(Thread.currentThread());
          throw new OutOfMemoryError("Java heap space");
        };

    try (var _ =
        new DrillThread(
            Settings.defaults("test"),
            folder.resolve("drill"),
            () -> {},
            () -> false,
            unlucky,
            () -> 0)) {
      thread.join().join();
    }

    assertThat(escaped).isEmpty();
  }
}
