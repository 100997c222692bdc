package dev.unpick.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.http.RollCall.Answer;
import dev.unpick.node.http.RollCall.Finding;
import dev.unpick.node.http.StatusRoutes.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RollCallTest {
  private static final Finding DOWN = new Finding(false, false, null);
  private static final Finding SILENT = new Finding(false, true, null);
  private static final Finding SLOW = new Finding(true, true, null);

  private final NodeStatus own =
      new NodeStatus(
          "self",
          new ClusterStatus.Traffic(0, 0, 0, List.of()),
          List.of(),
          List.of("busy", "just-killed"),
          null,
          null,
          null);

  @Test
  void aSilentNodeIsSlowOnlyIfAnotherHearsFromIt() {
    Map<String, CompletableFuture<Answer>> answers =
        Map.of(
            "self", completedFuture(new RollCall.Told(own)),
            "busy", new CompletableFuture<>(),
            "frozen", new CompletableFuture<>(),
            "overloaded", completedFuture(RollCall.Untold.REFUSED),
            "just-killed", completedFuture(RollCall.Untold.ABSENT));

    assertThat(RollCall.take(answers, Duration.ZERO, Duration.ofMillis(10)))
        .isEqualTo(
            Map.of(
                "self", new Finding(true, false, own),
                "busy", SLOW,
                "frozen", SILENT,
                "overloaded", SLOW,
                "just-killed", DOWN));
  }

  @Test
  void nobodyWaitsForANodeThatNoneHears() {
    Map<String, CompletableFuture<Answer>> answers =
        Map.of(
            "self", completedFuture(new RollCall.Told(own)), "frozen", new CompletableFuture<>());

    assertThat(RollCall.take(answers, Duration.ZERO, Duration.ofDays(1)))
        .containsEntry("frozen", SILENT);
  }
}
