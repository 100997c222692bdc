package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.auth.Role;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator forks, while the partitions keep their one history. */
@Timeout(240)
class ChosenOrdersTest {
  private static final String LAYOUT =
      """
      coordinator: {placement: [n3, n4, n5]}
      services:
        - {name: shop, placement: [[n1, n2, n3]]}
        - {name: sales, placement: [[n1, n2, n3]]}
      """;

  @Test
  void anOrderOfTheLosingSideUnblocksNobody(@TempDir Path folder) throws Exception {
    try (var site = new ShopCluster(folder, 5, "", LAYOUT).start();
        var client = site.client()) {
      Operator operator = client.operator(site.token("olga", Role.OPERATOR));
      awaitDone(operator, revoke(operator, "bot"));
      site.stop("n3");
      awaitDone(operator, revoke(operator, "temp"));
      List.of("n4", "n5").forEach(site::stop);
      site.start("n3");
      order(site, "groups/0/resume", new Orders.Resume(List.of("n4", "n5"), "r"), "");
      awaitDone(operator, operator.reinstate("bot", "r", true).join().id());

      site.start("n4");
      site.start("n5");
      order(site, "choose", new Orders.Choose(List.of("n4"), "r"), "coordinator");
      awaitDone(operator, revoke(operator, "other"));

      var sale = Request.invoke(Shop.SELL, new Shop.Sell("tea", 1, null));
      assertThatThrownBy(() -> client.write(site.token("bot", Role.AGENT), sale).join())
          .hasMessageContaining("revoked");
    }
  }

  private static long revoke(Operator operator, String name) {
    return operator
        .revoke(new Orders.Revoke(List.of(Orders.Target.of(name)), "r", true))
        .join()
        .id();
  }

  private static void awaitDone(Operator operator, long repair) {
    StoredCluster.await(
        "repair " + repair, () -> operator.show(repair).join().state() == RepairView.State.DONE);
  }

  /** Repeats it until it is taken, with an answer that has some text. */
  private static void order(ShopCluster site, String path, Object body, String expected)
      throws Exception {
    HttpResponse<String> answer;
    do {
      Thread.sleep(200);
      answer =
          site.send(
              site.token("olga", Role.OPERATOR), "POST", "/v1/admin/" + path, Json.write(body));
    } while (answer.statusCode() != 200 || !answer.body().contains(expected));
  }
}
