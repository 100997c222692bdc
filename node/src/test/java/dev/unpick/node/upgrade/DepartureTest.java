package dev.unpick.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.topology.UpgradeReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A node has an outside effect under way, whose outcome takes many looks to be committed. */
class DepartureTest {
  private static final long SERIAL = 7;
  private static final int LOOKS_UNTIL_COMMITTED = 40;

  private final AtomicInteger looks = new AtomicInteger();
  private volatile UpgradeReport own = UpgradeReport.NONE;

  @Test
  void itFollowsAPeerThatHasLeftAndCannotLink() throws InterruptedException {
    leave(true, false);

    assertThat(looks).hasValueLessThan(LOOKS_UNTIL_COMMITTED);
  }

  @Test
  void itWaitsForTheOutcomeIfThatPeerIsOnlyDown() throws InterruptedException {
    leave(false, false);

    assertThat(looks).hasValueGreaterThanOrEqualTo(LOOKS_UNTIL_COMMITTED);
  }

  @Test
  void orIfItStillLinks() throws InterruptedException {
    leave(true, true);

    assertThat(looks).hasValueGreaterThanOrEqualTo(LOOKS_UNTIL_COMMITTED);
  }

  private void leave(boolean hasPeerSwitched, boolean links) throws InterruptedException {
    var host =
        new Departure.Host() {
          @Override
          public List<String> nodes() {
            return List.of("self", "peer");
          }

          @Override
          public void pack() {}

          @Override
          public boolean hasOpenAttempts() {
            return looks.incrementAndGet() < LOOKS_UNTIL_COMMITTED;
          }

          @Override
          public CompletableFuture<UpgradeReport> ask(String node) {
            var switched = new UpgradeReport(SERIAL, UpgradeReport.State.SWITCHED, "");
            return node.equals("self") || links
                ? CompletableFuture.completedFuture(node.equals("self") ? own : switched)
                : CompletableFuture.failedFuture(new IOException("No link"));
          }

          @Override
          public boolean hasSwitched(String node) {
            return hasPeerSwitched && node.equals("peer");
          }
        };
    new Departure(SERIAL, host, report -> own = report).await();
  }
}
