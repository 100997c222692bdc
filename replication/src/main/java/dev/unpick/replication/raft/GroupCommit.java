package dev.unpick.replication.raft;

import dev.unpick.replication.disk.SharedLog;
import dev.unpick.replication.link.Cork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Writes all that a process's replicas have waiting to its {@link SharedLog}, with one sync. */
final class GroupCommit implements Cork.Flushable {
  private final SharedLog log;
  private final Executor background;
  private List<SharedLog.Append> appends = new ArrayList<>();
  private List<Consumer<Boolean>> waiters = new ArrayList<>();
  private boolean running;

  GroupCommit(SharedLog log, Executor background) {
    this.log = log;
    this.background = background;
  }

  SharedLog log() {
    return log;
  }

  /** Any thread may. The waiter hears whether it is on disk, and must not block. */
  void submit(SharedLog.Append append, Consumer<Boolean> waiter) {
    synchronized (this) {
      appends.add(append);
      waiters.add(waiter);
    }
    if (!Cork.holds(this)) {
      flush();
    }
  }

  @Override
  public void flush() {
    synchronized (this) {
      if (running || appends.isEmpty()) {
        return;
      }
      running = true;
    }
    background.execute(this::writeAll);
  }

  private void writeAll() {
    while (true) {
      List<SharedLog.Append> taken;
      List<Consumer<Boolean>> told;
      synchronized (this) {
        if (appends.isEmpty()) {
          running = false;
          return;
        }
        taken = appends;
        told = waiters;
        appends = new ArrayList<>();
        waiters = new ArrayList<>();
      }
      boolean written = log.append(taken);
      Cork.around(() -> told.forEach(waiter -> waiter.accept(written)));
    }
  }
}
