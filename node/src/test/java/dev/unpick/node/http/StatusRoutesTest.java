package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.replica.ReplicaStatus.State;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusRoutesTest {
  private static ReplicaStatus replica(String node, State state, @Nullable String leader) {
    return new ReplicaStatus(
        0, node, state, leader, 2, 9, 9, List.of("a", "b", "c"), 0, null, 0, false);
  }

  private static NodeSpec node(String name) {
    return new NodeSpec(name, name, name, 7100, 7101, Path.of(name), 512);
  }

  @Test
  void aGroupWithNoLeaderIsWhereItsLogsSay_notWhereItIsPlaced() {
    var group = new GroupSpec(0, "coordinator", List.of(node("a"), node("b"), node("d")));
    var reports = List.of(replica("a", State.UNPROVEN, null), replica("b", State.UNPROVEN, null));

    var summary = StatusRoutes.summarise(group, reports, new HashSet<>(), Map.of());

    assertThat(summary.replicas()).containsExactly("a", "b", "c");
    assertThat(summary.troubles()).contains("c: unreachable");
  }

  @Test
  void aFollowerThatIsCutOffIsATrouble_butNotOneThatHasYetToLearnWhoWon() {
    var group = new GroupSpec(0, "coordinator", List.of(node("a"), node("b"), node("c")));
    var reports =
        List.of(
            replica("a", State.LEADER, "a"),
            replica("b", State.FOLLOWER, null),
            replica("c", State.FOLLOWER, null));
    var hears = Map.of("a", List.of("b"), "b", List.of("a"), "c", List.<String>of());

    assertThat(StatusRoutes.summarise(group, reports, new HashSet<>(), hears).troubles())
        .containsExactly("c: cut off from a (its log says why)");
  }
}
