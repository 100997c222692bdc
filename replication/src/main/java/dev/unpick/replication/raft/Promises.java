package dev.unpick.replication.raft;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The results that a replica owes to its callers. When it stops, each gets its fallback. */
final class Promises {
  private final Set<Runnable> fallbacks = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile boolean broken;

  <T> CompletableFuture<T> make(Consumer<CompletableFuture<T>> ifStopped) {
    var result = new CompletableFuture<T>();
    Runnable fallback = () -> ifStopped.accept(result);
    fallbacks.add(fallback);
    var _ = result.whenComplete((_, _) -> fallbacks.remove(fallback));
    if (broken) {
      fallback.run();
    }
    return result;
  }

  void breakAll() {
    broken = true;
    List.copyOf(fallbacks).forEach(Runnable::run);
  }
}
