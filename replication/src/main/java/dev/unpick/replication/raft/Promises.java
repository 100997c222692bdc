package dev.unpick.replication.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The results that a replica owes to its callers. When it stops, each gets its fallback. */
final class Promises {
  /** They are few, and mostly kept in order. */
  private final Deque<Owed<?>> owed = new ArrayDeque<>();

  private volatile boolean broken;

  /** Its receiver gets the first result, and no other. */
  final class Owed<T> {
    private final Consumer<T> receiver;
    private final T fallback;

    private Owed(Consumer<T> receiver, T fallback) {
      this.receiver = receiver;
      this.fallback = fallback;
    }

    void complete(T result) {
      if (forget(this)) {
        receiver.accept(result);
      }
    }

    private void fallBack() {
      complete(fallback);
    }
  }

  <T> Owed<T> owe(Consumer<T> receiver, T fallback) {
    var promise = new Owed<>(receiver, fallback);
    synchronized (this) {
      owed.add(promise);
    }
    if (broken) {
      promise.fallBack();
    }
    return promise;
  }

  <T> CompletableFuture<T> make(Consumer<CompletableFuture<T>> ifStopped) {
    var result = new CompletableFuture<T>();
    Owed<CompletableFuture<T>> promise = owe(ifStopped, result);
    var _ = result.whenComplete((_, _) -> forget(promise));
    return result;
  }

  void breakAll() {
    List<Owed<?>> all;
    synchronized (this) {
      broken = true;
      all = List.copyOf(owed);
    }
    all.forEach(Owed::fallBack);
  }

  private synchronized boolean forget(Owed<?> promise) {
    return owed.remove(promise);
  }
}
