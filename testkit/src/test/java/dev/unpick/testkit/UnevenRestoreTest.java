package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.RestoreStatus;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One group's backup ends sooner than the others'. */
final class UnevenRestoreTest extends RestoredBank {
  @Test
  void aCalleeWhoseBackupEndedSoonerRunsItsLostCallAgain_andAsks() {
    String elsewhere =
        Stream.iterate("b", key -> key + "b")
            .filter(key -> Catalog.shard(key, 2) != Catalog.shard("ann", 2))
            .findFirst()
            .orElseThrow();
    Group callee = unpick.cluster().partitionOf("bank", "ann");
    long early = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofSeconds(30));
    unpick.as("clerk").call(PAY_ANN, new Sum(elsewhere, 500));
    unpick.advance(Duration.ofSeconds(30));

    restoreWithAStraggler(callee, early);
    release();

    assertThat(unpick.receivers().log()).hasSize(1);
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void aStragglersOpenEffectDoesNotLeaveAtTheRelease() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    long early = unpick.cluster().timeline().now();
    unpick.receivers().behave(WIRE, _ -> Outcome.refused("HTTP 400"));
    unpick.advance(Duration.ofSeconds(30));
    answer("happened", null);
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));

    restoreWithAStraggler(unpick.cluster().partitionOf("bank", "ann"), early);
    release();

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
  }

  @Test
  void aPlanThatAStragglingCoordinatorLacksIsOffered() {
    Group coordinator = unpick.cluster().coordinator();
    long early = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofSeconds(1));
    unpick.plan("bot");
    unpick.advance(Duration.ofSeconds(30));

    restoreWithAStraggler(coordinator, early);

    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .map(RestoreStatus.LaterRevocation::principal)
        .containsExactly("bot");
  }
}
