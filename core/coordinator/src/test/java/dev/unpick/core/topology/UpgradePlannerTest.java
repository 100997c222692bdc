package dev.unpick.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.topology.UpgradeReport.State;
import dev.unpick.model.topology.Rollout;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.model.topology.Upgrade.Stage;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each round has a new planner, as if the coordinator were killed after every step. */
final class UpgradePlannerTest {
  private static final long SERIAL = 7;

  private final ModelCluster cluster = new ModelCluster(ModelCluster.even(3, 1, 4), 1);
  private final Map<String, UpgradeReport> answers = new HashMap<>();
  private Upgrade upgrade = Upgrade.ordered(SERIAL, "next", "old");

  @BeforeEach
  void allAreReady() {
    cluster.run(3);
    say(State.READY, "new", "n0", "n1", "n2");
  }

  private void say(State state, String detail, String... nodes) {
    for (String node : nodes) {
      answers.put(node, new UpgradeReport(SERIAL, state, detail));
    }
  }

  private Stage round() {
    Map<String, NodeReport> reports = cluster.reports(cluster.topology.fileHash());
    var heard = new HashMap<>(answers);
    heard.keySet().retainAll(reports.keySet());
    upgrade = new UpgradePlanner(cluster.topology, upgrade, reports, heard).next();
    return upgrade.stage();
  }

  @Test
  void itRestsAndThenSwitches_andIsDoneOnceTheNewBuildAnswers() {
    assertThat(round()).isEqualTo(Stage.RESTING);
    assertThat(round()).isEqualTo(Stage.SWITCHING);
    cluster.kill("n2");
    assertThat(round()).isEqualTo(Stage.SWITCHING);
    say(State.SWITCHED, "", "n0");
    assertThat(round()).isEqualTo(Stage.DONE);
  }

  @Test
  void aNodeThatGoesDownLetsRepairsGoOn_untilItHasCheckedAgain() {
    assertThat(round()).isEqualTo(Stage.RESTING);
    cluster.kill("n2");
    assertThat(round()).isEqualTo(Stage.CHECKING);
    assertThat(upgrade.notes()).singleElement().asString().startsWith("n2 does not answer");
    cluster.downSince.clear();
    answers.put("n2", new UpgradeReport(SERIAL - 1, State.READY, "new"));
    assertThat(round()).isEqualTo(Stage.CHECKING);
    say(State.READY, "new", "n2");
    assertThat(round()).isEqualTo(Stage.RESTING);
  }

  @Test
  void itWaitsForARolloutAndForAReplicaThatIsUnwell() {
    cluster.topology = cluster.topology.withRollout(new Rollout(1, 1, ""));
    cluster.code.put("n1", new NodeReport.Code(1, NodeReport.Stage.READY, null));
    assertThat(round()).isEqualTo(Stage.CHECKING);
    cluster.code.clear();
    cluster.unwell.add("n1");
    assertThat(round()).isEqualTo(Stage.CHECKING);
    cluster.unwell.clear();
    assertThat(round()).isEqualTo(Stage.RESTING);
  }

  @Test
  void oneRefusalEndsIt() {
    say(State.REFUSED, "No room", "n1");
    assertThat(round()).isEqualTo(Stage.FAILED);
    assertThat(upgrade.notes()).containsExactly("n1: No room");
  }

  @Test
  void soDoTwoBuildsUnderOneName() {
    say(State.READY, "other", "n1");
    assertThat(round()).isEqualTo(Stage.FAILED);
  }

  @Test
  void itNamesEachNodeUntilThatHasSaidThatItRunsTheNewBuild() {
    round();
    round();
    cluster.kill("n2");
    say(State.SWITCHED, "", "n0", "n1");
    assertThat(round()).isEqualTo(Stage.DONE);
    cluster.kill("n1");
    round();
    assertThat(upgrade.notes()).containsExactly("n2 has yet to switch");
    assertThat(upgrade.holdsRepairs()).isFalse();

    cluster.downSince.remove("n2");
    say(State.SWITCHED, "", "n2");
    round();

    assertThat(upgrade.notes()).isEmpty();
  }

  @Test
  void aMajorityOfEveryGroupTakesItBackWithoutANodeThatIsDown() {
    round();
    round();
    cluster.kill("n2");
    cluster.run(3);
    say(State.REFUSED, "It is gone", "n0");
    assertThat(round()).isEqualTo(Stage.SWITCHING);

    say(State.REFUSED, "It is gone", "n1");

    assertThat(round()).isEqualTo(Stage.FAILED);
    assertThat(upgrade.notes().getFirst()).startsWith("n2 did not answer");
  }

  @Test
  void aMinorityDoesNot_sinceTheOthersMayHaveConvertedTheData() {
    round();
    round();
    cluster.kill("n1");
    cluster.kill("n2");
    say(State.REFUSED, "It is gone", "n0");

    assertThat(round()).isEqualTo(Stage.SWITCHING);
  }

  @Test
  void onceItIsDecidedAllNodesThatAnswerMustTakeItBack() {
    round();
    round();
    say(State.REFUSED, "It is gone", "n0", "n1");
    assertThat(round()).isEqualTo(Stage.SWITCHING);
    say(State.REFUSED, "It is gone", "n2");
    assertThat(round()).isEqualTo(Stage.FAILED);
  }
}
