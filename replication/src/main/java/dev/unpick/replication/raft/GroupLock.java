package dev.unpick.replication.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The lock of one group. A step runs under it and never blocks. What a step wants of the outside
 * happens after the lock is released, so nothing outside can call back into the middle of a step.
 */
final class GroupLock {
  /** May throw, which fails the replica. */
  interface Step {
    void run() throws IOException;
  }

  /** Takes the answer to a request, inside a step. */
  interface Answered {
    void accept(Message answer) throws IOException;
  }

  /** Sees, inside a step, each request that leaves and each answer that comes. */
  interface Envelope {
    /** A refusal in place of the request is not sent, and comes back as its answer. */
    Message seal(String peer, Message request);

    void open(Message answer) throws IOException;
  }

  private final String group;
  private final Host host;
  private final Envelope envelope;
  private final Step afterEach;
  private final Consumer<Exception> onFailure;
  private final Object tasks = new Object();
  private List<Runnable> effects = new ArrayList<>();
  private int runningTasks;
  private boolean asleep;
  private volatile boolean stopped;

  GroupLock(
      String group, Host host, Envelope envelope, Step afterEach, Consumer<Exception> onFailure) {
    this.group = group;
    this.host = host;
    this.envelope = envelope;
    this.afterEach = afterEach;
    this.onFailure = onFailure;
  }

  /** Returns false, and does nothing, once the replica has stopped. */
  boolean step(Step step) {
    List<Runnable> due;
    synchronized (this) {
      if (stopped) {
        return false;
      }
      try {
        asleep = false;
        step.run();
        if (!asleep) {
          afterEach.run();
        }
      } catch (IOException | RuntimeException | Error e) {
        // The step is half done, so nothing that it has said may leave.
        stopped = true;
        effects.clear();
        effects.add(() -> fail(e));
      }
      if (effects.isEmpty()) {
        return true;
      }
      due = effects;
      effects = new ArrayList<>();
    }
    for (Runnable effect : due) {
      effect.run();
    }
    return true;
  }

  /** Inside a step that has changed nothing but timers: nothing follows up on it. */
  void sleepOn() {
    asleep = true;
  }

  /** Inside a step: runs this on the same thread, once the step is over. */
  void then(Runnable effect) {
    effects.add(effect);
  }

  /** Inside a step: sends a request, whose answer is another step. */
  void request(String peer, Message request, Answered answered) {
    Message sealed = envelope.seal(peer, request);
    Consumer<Message> take =
        answer ->
            step(
                () -> {
                  envelope.open(answer);
                  answered.accept(answer);
                });
    then(
        sealed instanceof Message.Refusal
            ? () -> host.schedule(0, () -> take.accept(sealed))
            : () -> host.request(peer, group, sealed, take));
  }

  /** Inside a step: takes another one later. */
  void after(long delayMillis, Step step) {
    then(() -> host.schedule(delayMillis, () -> step(step)));
  }

  /** Inside a step: has another thread run a task that may block. */
  void inBackground(Step task) {
    then(() -> host.execute(() -> runTask(task)));
  }

  /**
   * Outside any step: runs a task that uses the replica's files, unless the replica has stopped.
   */
  boolean runTask(Step task) {
    synchronized (tasks) {
      if (stopped) {
        return false;
      }
      runningTasks++;
    }
    try {
      task.run();
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    } finally {
      synchronized (tasks) {
        runningTasks--;
        tasks.notifyAll();
      }
    }
    return true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** No step or task starts after this. */
  synchronized void stop() {
    stopped = true;
  }

  void awaitTasks() throws InterruptedException {
    synchronized (tasks) {
      while (runningTasks > 0) {
        tasks.wait();
      }
    }
  }

  private void fail(Throwable error) {
    stop();
    onFailure.accept(
        switch (error) {
          case UncheckedIOException wrapped -> requireNonNull(wrapped.getCause());
          case Exception exception -> exception;
          default -> new IllegalStateException(error.toString(), error);
        });
  }
}
