package dev.unpick.node.replica;

import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Carries what the log has to say to the replica's thread, in order. Other replicas' entries are
 * bounded by their size, and all other events by the leader's window of unsettled drains.
 */
final class EventQueue {
  private static final int MAX_ENTRY_BYTES = 4 << 20;
  private static final int MIN_ENTRY_BYTES = 1024;

  private final Runnable wake;
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<?>> calls = new ConcurrentLinkedQueue<>();
  private final int roomBytes;
  private final Semaphore room;
  private volatile boolean closed;

  /** It takes one entry of any size. */
  EventQueue(long entryBytes, Runnable wake) {
    roomBytes = Math.clamp(entryBytes, MIN_ENTRY_BYTES, MAX_ENTRY_BYTES);
    room = new Semaphore(roomBytes);
    this.wake = wake;
  }

  void post(Runnable event) {
    if (!closed) {
      events.add(event);
      wake.run();
    }
  }

  /** Waits while the replica's thread is too far behind. */
  void postEntry(int bytes, Runnable event) {
    int weight = Math.clamp(bytes, MIN_ENTRY_BYTES, roomBytes);
    if (!closed) {
      room.acquireUninterruptibly(weight);
      post(
          () -> {
            room.release(weight);
            event.run();
          });
    }
  }

  /** Starts a task on the replica's thread. The result fails if the queue closes first. */
  <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> task) {
    var started = new CompletableFuture<CompletableFuture<T>>();
    calls.removeIf(CompletableFuture::isDone);
    calls.add(started);
    post(() -> started.complete(task.get()));
    if (closed) {
      cancelCalls();
    }
    return started.thenCompose(result -> result);
  }

  /** Returns whether there was an event to run. */
  boolean runNext() {
    Runnable event = events.poll();
    if (event != null) {
      event.run();
    }
    return event != null;
  }

  boolean isBacklogged() {
    return room.availablePermits() < roomBytes * 3 / 4;
  }

  boolean isEmpty() {
    return events.isEmpty();
  }

  /** Frees whoever waits, so that the log's threads can end. */
  void close() {
    closed = true;
    room.release(2 * roomBytes);
    cancelCalls();
  }

  private void cancelCalls() {
    calls.forEach(call -> call.completeExceptionally(new CancellationException("It is closing")));
  }
}
