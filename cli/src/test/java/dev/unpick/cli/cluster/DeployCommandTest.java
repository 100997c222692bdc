package dev.unpick.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeployCommandTest {
  @Test
  void aDeploymentThatStopsAPartitionFails_andSaysWhy() {
    assertThatThrownBy(() -> check(null, "n1: failed (item.t was a text)"))
        .hasMessageContainingAll("shop/0", "item.t was a text");
  }

  @Test
  void oneInAnOutageDoesNot() {
    assertThatCode(() -> check(null, "n1: unreachable")).doesNotThrowAnyException();
    assertThatCode(() -> check("n2", "n1: failed (Its disk hangs)")).doesNotThrowAnyException();
  }

  private static void check(String leader, String trouble) {
    var group = new ClusterStatus.Group(1, "shop/0", leader, List.of("n1"), List.of(trouble));
    DeployCommand.checkServes(new ClusterStatus("shop", List.of(), List.of(group)));
  }
}
