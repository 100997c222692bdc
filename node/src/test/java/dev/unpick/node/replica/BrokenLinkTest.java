package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two leaders cannot reach each other, while each reaches its followers. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokenLinkTest {
  @TempDir Path root;

  @Test
  void messagesAndCommandsGoThroughAThirdNode() throws IOException {
    var groups = List.of(List.of("a", "b", "c"), List.of("d", "e", "f"));
    try (var cluster = new CounterCluster(root, groups)) {
      for (String node : List.of("b", "c", "e", "f", "out")) {
        cluster.start(node);
      }
      startWithout(cluster, "a", "d");
      startWithout(cluster, "d", "a");
      await(
          "the preferred nodes lead",
          () -> cluster.leader(0).equals("a") && cluster.leader(1).equals("d"));

      await(
          "a message arrives",
          () -> {
            cluster.run(0, "tell", "1");
            return cluster.read(1) > 0;
          });

      var add = List.of(CounterMachine.command("add", "x"));
      await(
          "a command arrives",
          () -> cluster.node("d").execute(0, add).join().getFirst() instanceof Reply.Done);
      assertThat(cluster.read(0)).isEqualTo(1);
      assertThat(List.of(cluster.leader(0), cluster.leader(1))).containsExactly("a", "d");
    }
  }

  private static void startWithout(CounterCluster cluster, String node, String unreachable)
      throws IOException {
    var peers = new HashMap<>(cluster.addresses);
    peers.remove(unreachable);
    cluster.start(node, peers);
  }
}
