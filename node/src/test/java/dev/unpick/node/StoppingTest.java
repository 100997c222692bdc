package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.StopLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StoppingTest {
  @Test
  void systemdWaitsAsLongAsAStopMayTake() {
    assertThat(Path.of("../deploy/unpick@.service"))
        .content()
        .contains("\nTimeoutStopSec=" + StopLimits.KILL.toSeconds() + "\n");
  }

  @Test
  void theProcessWaitsForAStopButNotForEver() {
    var closed = new AtomicBoolean();
    NodeMain.stop(() -> closed.set(true), StopLimits.EXIT);
    assertThat(closed).isTrue();

    var stuck = new CompletableFuture<Boolean>();
    assertThat(CompletableFuture.runAsync(() -> NodeMain.stop(stuck::join, Duration.ZERO)))
        .succeedsWithin(StopLimits.EXIT);
    stuck.complete(true);
  }
}
