package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** CI has promtool check the rules' logic. This checks that a node has what they are about. */
@Timeout(60)
class AlertRulesTest {
  private static final Table TILLS = Table.of("sales", "tills");
  private static final Field<Long> CASH = TILLS.counter("cash");
  private static final Endpoint<Postbox.Letter> PAY =
      new Endpoint<>("sales", "pay", Postbox.Letter.class, "key");
  private static final Service SALES =
      Service.named("sales")
          .tables(TILLS)
          .handler(
              Handler.of(
                  PAY, 1, (it, in) -> it.row(TILLS, in.key()).upsert().add(CASH, in.amount())))
          .build();

  private static void leaveAQuestion(ShopCluster shop, UnpickClient client)
      throws InterruptedException {
    client
        .write(shop.token("thief", Role.AGENT), Request.invoke(PAY, new Postbox.Letter("k", -5)))
        .join();
    client
        .write(shop.token("clerk", Role.STAFF), Request.invoke(PAY, new Postbox.Letter("k", 5)))
        .join();
    Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
    long id =
        operator
            .revoke(new Orders.Revoke(List.of(Orders.Target.of("thief")), "r", true))
            .join()
            .id();
    while (operator.show(id).join().doneMicros() == 0) {
      Thread.sleep(10);
    }
  }

  private static List<String> metricsIn(String file) throws IOException {
    return Pattern.compile("unpick_\\w+")
        .matcher(Files.readString(Path.of("../deploy", file)))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  @Test
  void aNodeExportsEveryMetricThatTheRulesAndTheDashboardUse(@TempDir Path folder)
      throws Exception {
    try (var shop =
            new ShopCluster(folder, 1, "").start(List.of(Postbox.SERVICES.getFirst(), SALES));
        var client = shop.client()) {
      String olga = shop.token("olga", Role.OPERATOR);
      leaveAQuestion(shop, client);
      Postbox.outgrowALimit(shop, client);
      String metrics = shop.send(olga, "GET", "/metrics", "").body();

      assertThat(metricsIn("dashboard.json"))
          .hasSizeGreaterThan(8)
          .allSatisfy(
              name -> assertThat(metrics).containsAnyOf("\n" + name + " ", "\n" + name + "{"));
      List<String> used = metricsIn("alerts.yaml");
      assertThat(used).hasSizeGreaterThan(8);
      for (String name : used) {
        String label = name.startsWith("unpick_repair") ? "repair" : "group";
        String rest =
            name.matches(
                    "unpick_(certificate|topology|oidc|webhook|throttled|backup|restore|disk|history).*")
                ? " "
                : "{" + label + "=";
        assertThat(metrics).contains("\n" + name + rest);
      }
      assertThat(client.inspect(olga).backlogs().troubles())
          .singleElement()
          .asString()
          .contains("needed approval");
    }
  }
}
