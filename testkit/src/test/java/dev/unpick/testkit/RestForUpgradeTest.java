package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Upgrade;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator's part in an upgrade: repairs come to rest, and blocks and holds go on. */
final class RestForUpgradeTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private ClusterTopology stored = ClusterTopology.NONE;

  @Test
  void theSwitchWaitsForTheRepairThatIsPublishing() {
    shop.sell("bot", "1");
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.startRevoking("bot");
    assertThat(moveTo(Upgrade.Stage.RESTING)).isTrue();

    assertThat(moveTo(Upgrade.Stage.SWITCHING)).isFalse();
    shop.ledger.holdRepair(false);
    unpick.finish(repair);
    assertThat(moveTo(Upgrade.Stage.SWITCHING)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"DONE", "CANCELLED", "CHECKING"})
  void aRevocationBlocksAndHoldsEffectsThroughARestart_andPublishesAfterwards(Upgrade.Stage end) {
    unpick.receivers().behave(TillAndLedger.PAYMENT, _ -> Outcome.notSent("It is down", 0));
    unpick.settleAfterEachWrite(false);
    shop.sell("bot", "P");
    assertThat(moveTo(Upgrade.Stage.RESTING)).isTrue();

    RepairView repair = unpick.startRevoking("bot");
    letPass(1);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> shop.sell("bot", "2"))
        .matches(refusal -> refusal.problem() == Problem.REVOKED);
    unpick.receivers().behave(TillAndLedger.PAYMENT, _ -> Outcome.done(""));
    assertThat(moveTo(Upgrade.Stage.SWITCHING)).isTrue();
    unpick.cluster().groups().forEach(Group::restart);
    letPass(30);
    assertThat(shop.posted()).isEqualTo("P");

    assertThat(moveTo(end)).isTrue();
    unpick.finish(repair);
    assertThat(shop.posted()).isEmpty();
    assertThat(unpick.receivers().sent(TillAndLedger.PAYMENT)).isEmpty();
  }

  private void letPass(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  /** Returns whether the coordinator has stored it. */
  private boolean moveTo(Upgrade.Stage stage) {
    letPass(1);
    ClusterTopology next =
        stored.withUpgrade(Upgrade.ordered(1, "next", "a").in(stage, List.of())).next(0);
    var save = new Command.SaveTopology(next, stored.stamp());
    stored = ((Reply.StoredTopology) unpick.cluster().call(shop.coordinator, save)).topology();
    return stored.equals(next);
  }
}
