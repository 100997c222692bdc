package dev.unpick.storage.file;

import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets other threads read what a store holds in memory. Only the owner changes any of it, so the
 * owner reads without a lock. Nobody holds the lock while waiting for a disk.
 */
public final class Gate {
  private final StampedLock memory = new StampedLock();

  /** Held through each native call, since one into a closed RocksDB would end the process. */
  private final StampedLock life = new StampedLock();

  private boolean closed;

  public <T extends @Nullable Object> T read(Supplier<T> reading) {
    return holding(memory, reading);
  }

  public <T extends @Nullable Object> T whileOpen(Supplier<T> call) {
    return holding(life, call);
  }

  private <T extends @Nullable Object> T holding(StampedLock lock, Supplier<T> call) {
    long stamp = lock.readLock();
    try {
      if (closed) {
        throw new IllegalStateException("The store is closed");
      }
      return call.get();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  public void change(Runnable change) {
    long stamp = memory.writeLock();
    try {
      change.run();
    } finally {
      memory.unlockWrite(stamp);
    }
  }

  /** Makes a change that can be left out, unless somebody is reading. */
  public void changeIfFree(Runnable change) {
    long stamp = memory.tryWriteLock();
    if (stamp != 0) {
      try {
        change.run();
      } finally {
        memory.unlockWrite(stamp);
      }
    }
  }

  /** Waits for the calls that are under way, and fails all later ones. */
  public void close() {
    long stamp = life.writeLock();
    try {
      change(() -> closed = true);
    } finally {
      life.unlockWrite(stamp);
    }
  }
}
