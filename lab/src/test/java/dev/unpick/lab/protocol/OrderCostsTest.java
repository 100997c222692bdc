package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.testkit.Network;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a fleet's orders cost the coordinator and each leader, counted in bytes allocated. */
final class OrderCostsTest extends ThreeDepots {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private int revoked;

  @Test
  void anOrderCostsNoMoreBehindManyThatWait() {
    Network.Hold reports = cut(group(east), cluster.coordinator());
    revoke(20);
    // From then on each order tries to overtake the first, which has a cost of its own.
    cluster.timeline().runFor(Duration.ofSeconds(2));
    revoke(10);
    long early = allocatedBy(() -> revoke(10));
    revoke(300);
    long late = allocatedBy(() -> revoke(10));
    reports.release();

    assertThat(late).isLessThan(2 * early);
  }

  @Test
  void aLeaderDoesNotLoadACopyOfItsOwnOfEveryRevokedName() {
    Runnable open = () -> new RevocationLog(new Staging(group(north).store(), 0, 1));
    revoke(20);
    unpick.settle();
    open.run();
    long few = allocatedBy(open);
    revoke(200);
    unpick.settle();
    long many = allocatedBy(open);

    assertThat(many).isLessThan(2 * few);
  }

  private void revoke(int names) {
    IntStream.range(0, names).forEach(_ -> unpick.startRevoking("agent-" + revoked++));
  }

  private static long allocatedBy(Runnable work) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }
}
