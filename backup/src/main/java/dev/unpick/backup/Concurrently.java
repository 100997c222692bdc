package dev.unpick.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking work side by side. */
public final class Concurrently {
  private Concurrently() {}

  /** After a failure it starts nothing more, and throws that once the rest have ended. */
  public static <T> void forEach(Collection<T> items, int width, Consumer<T> action) {
    var failure = new AtomicReference<@Nullable RuntimeException>();
    var tasks = new ArrayList<CompletableFuture<?>>();
    try (ExecutorService threads = Executors.newFixedThreadPool(width)) {
      for (T item : items) {
        Runnable task =
            () -> {
              try {
                if (failure.get() == null) {
                  action.accept(item);
                }
              } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
              }
            };
        tasks.add(CompletableFuture.runAsync(task, threads));
      }
    }
    tasks.forEach(CompletableFuture::join);
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }
}
