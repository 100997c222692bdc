package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.Found;
import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.node.auth.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real nodes, whose cluster file is never touched. */
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class HealingTest {
  private static final int ITEMS = 20;

  @TempDir Path folder;

  private ShopCluster shop;
  private UnpickClient client;
  private Operator operator;
  private int rounds;

  @BeforeEach
  void start() throws IOException {
    shop =
        new ShopCluster(
                folder,
                5,
                "replaceAfterSeconds: 3",
                "services: [{name: shop, partitions: 2}, {name: sales, placement: [[n1, n2, n3]]}]")
            .start();
    client = shop.client();
    operator = client.operator(shop.token("olga", Role.OPERATOR));
  }

  @AfterEach
  void stop() {
    client.close();
    shop.close();
  }

  @Test
  void everyWriteOutlivesAllTheNodesThatFirstHadIt() throws Exception {
    sellEach();
    shop.stop("n1");
    awaitNode("n1", node -> node.health().equals("dead") && node.replicas() == 0);
    sellEach();

    await(operator.removeNode("n1", "It burnt"));
    await(operator.drainNode("n2", "It is old"));
    awaitNode("n1", node -> node.state().equals("removed"));
    awaitNode("n2", node -> node.state().equals("drained"));
    assertThatThrownBy(() -> await(operator.drainNode("n3", "Too few would be left")))
        .hasMessageContaining("Add a node first");
    assertThat(await(operator.audit(Long.MAX_VALUE, 10)))
        .extracting(it -> it.action() + " " + it.detail())
        .containsExactly("drain n2", "remove n1");

    shop.stop("n2");
    shop.stop("n3");
    sellEach();
    for (int item = 0; item < ITEMS; item++) {
      Found found =
          await(
              client.get(
                  shop.token("clerk", Role.STAFF), Request.get("shop", "items", "i" + item)));
      assertThat(requireNonNull(found.fields()).path("sold").asInt()).isEqualTo(rounds);
    }

    // With no coordinator to ask, it starts from its own copy.
    shop.stop("n4");
    shop.restart("n5", Shop.SERVICES);
    assertThat(await(operator.status()).nodes())
        .extracting(ClusterStatus.Node::name)
        .containsExactly("n2", "n3", "n4", "n5");
  }

  private void sellEach() {
    rounds++;
    for (int item = 0; item < ITEMS; item++) {
      await(
          client.write(
              shop.token("clerk", Role.STAFF),
              Request.invoke(Shop.SELL, new Shop.Sell("i" + item, 1, null))));
    }
  }

  private void awaitNode(String name, Predicate<NodeList.Node> condition)
      throws InterruptedException {
    while (await(operator.nodes()).node(name).filter(condition).isEmpty()) {
      Thread.sleep(100);
    }
  }
}
