package dev.unpick.node.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class WaitsTest {
  /** To the clock, this is a free lock that was taken while the process was paused. */
  static boolean takeAFreeLockSlowly() throws InterruptedException {
    long end = System.nanoTime() + Fuel.WAITING.plusMillis(200).toNanos();
    while (System.nanoTime() - end < 0) {
      Thread.onSpinWait();
    }
    var lock = new ReentrantLock();
    lock.lockInterruptibly();
    try {
      return lock.isHeldByCurrentThread();
    } finally {
      lock.unlock();
    }
  }

  @Test
  void timeThatPassesWithoutWaitingFailsNoHandler() throws Throwable {
    var call =
        MethodHandles.lookup()
            .findStatic(
                WaitsTest.class, "takeAFreeLockSlowly", MethodType.methodType(boolean.class));
    Fuel outer = Fuel.beginSetUp();
    try {
      Fuel.refill();
      assertThat(Waits.call(call, new Object[0])).isEqualTo(true);
    } finally {
      Fuel.endSetUp(outer);
    }
  }
}
