package dev.unpick.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestartPlannerTest {
  private static final long SERIAL = 7;

  private final ModelCluster cluster = new ModelCluster(ModelCluster.even(3, 3, 4), 1);

  @BeforeEach
  void deploy() {
    cluster.topology = cluster.topology.withRollout(new Rollout(SERIAL, 1, "")).next(0);
  }

  private @Nullable String turnOnce(NodeReport.Stage stage, String... nodes) {
    Stream.of(nodes)
        .forEach(node -> cluster.code.put(node, new NodeReport.Code(SERIAL, stage, null)));
    cluster.replacePlanner();
    cluster.run(3);
    return cluster.outlook.restarts().now();
  }

  @Test
  void nobodyRestartsUntilAllHaveCheckedIt() {
    assertThat(turnOnce(NodeReport.Stage.READY, "n0", "n1")).isNull();
    assertThat(turnOnce(NodeReport.Stage.REFUSED, "n2")).isNull();
    assertThat(turnOnce(NodeReport.Stage.READY, "n2")).isEqualTo("n0");
  }

  @Test
  void theNextNodeWaitsUntilTheLastIsBackAndWell() {
    assertThat(turnOnce(NodeReport.Stage.READY, "n0", "n1", "n2")).isEqualTo("n0");
    cluster.kill("n0");
    assertThat(turnOnce(NodeReport.Stage.READY)).isEqualTo("n0");
    cluster.downSince.clear();
    cluster.unwell.add("n0");
    assertThat(turnOnce(NodeReport.Stage.RUNNING, "n0")).isNull();
    cluster.unwell.clear();
    assertThat(turnOnce(NodeReport.Stage.RUNNING)).isEqualTo("n1");
  }

  @Test
  void aNodeThatAnEarlierRolloutHasBrokenGoesFirst() {
    cluster.unwell.add("n2");
    assertThat(turnOnce(NodeReport.Stage.READY, "n0", "n1", "n2")).isEqualTo("n2");
  }

  @Test
  void noRestartTakesAMajorityAway() {
    cluster.kill("n2");
    cluster.run(2 * ModelCluster.GRACE);
    assertThat(turnOnce(NodeReport.Stage.READY, "n0", "n1")).isNull();
  }

  @Test
  void aNodeThatItsRestartHasKilledEndsTheRollout() {
    var five = new ModelCluster(ModelCluster.even(5, 1, 4), 1);
    five.topology = five.topology.withRollout(new Rollout(SERIAL, 1, "")).next(0);
    ModelCluster.names(0, 5, 5)
        .forEach(
            it -> five.code.put(it, new NodeReport.Code(SERIAL, NodeReport.Stage.READY, null)));
    five.run(3);

    five.kill("n0");
    five.run(5 * ModelCluster.GRACE);

    assertThat(five.outlook.restarts().now()).isEqualTo("n0");

    var unfit = new ClusterTopology.Proposal(new Rollout(SERIAL + 1, 1, ""), Map.of());
    five.topology = five.topology.withProposal(unfit);
    var ready =
        five.code.put("n1", new NodeReport.Code(SERIAL + 1, NodeReport.Stage.REFUSED, "No"));
    five.run(1);
    five.code.put("n1", ready);
    five.run(3);

    assertThat(five.outlook.restarts().now()).as("after a refused proposal").isEqualTo("n0");
  }

  @Test
  void aProposalBecomesTheRolloutOnlyOnceAllHaveCheckedIt() {
    propose();
    assertThat(turnOnce(NodeReport.Stage.READY, "n0", "n1")).isNull();
    assertThat(cluster.topology.rollout()).isNull();
    assertThat(turnOnce(NodeReport.Stage.READY, "n2")).isEqualTo("n0");
    assertThat(cluster.topology.rollout()).isNotNull();
  }

  @Test
  void andOneRefusalEndsItForGood() {
    propose();
    cluster.code.put("n2", new NodeReport.Code(SERIAL, NodeReport.Stage.REFUSED, "No token"));
    turnOnce(NodeReport.Stage.READY, "n0", "n1");
    assertThat(turnOnce(NodeReport.Stage.READY, "n2")).isNull();
    assertThat(cluster.topology.latestRollout()).isNull();
  }

  private void propose() {
    var proposal = new ClusterTopology.Proposal(new Rollout(SERIAL, 1, ""), Map.of());
    cluster.topology = cluster.topology.withRollout(null).withProposal(proposal);
  }
}
