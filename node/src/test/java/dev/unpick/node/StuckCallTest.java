package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import dev.unpick.node.auth.Role;
import dev.unpick.node.services.Hang;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckCallTest {
  record Text(String key, String text) {}

  private static final Endpoint<Text> SEND = new Endpoint<>("sales", "send", Text.class, "key");
  private static final Endpoint<Text> CHECK = new Endpoint<>("shop", "check", Text.class, "key");

  @Test
  void aCallThatHasStuckALeaderGoesToAPerson_andTheNextOneRuns(@TempDir Path folder)
      throws Exception {
    var release = new Semaphore(0);
    Runnable hang = Hang.until(release);
    Handler<Text> check =
        Handler.of(
            CHECK,
            1,
            (context, in) -> {
              if (in.text().equals("endless")) {
                hang.run();
              }
              context.row(Shop.ITEMS, in.key()).insert().set(Shop.NOTE, in.text());
            });
    List<Service> services =
        List.of(
            Service.named("shop").tables(Shop.ITEMS).handler(check).build(),
            Service.named("sales")
                .handler(Handler.of(SEND, 1, (context, in) -> context.call("check", CHECK, in)))
                .build());
    String layout = "replicas: 3\nservices: [{name: shop}, {name: sales}]";
    try (var shop = new ShopCluster(folder, 3, "", layout).start(services);
        UnpickClient client = shop.client()) {
      try {
        String staff = shop.token("sam", Role.STAFF);
        await(client.write(staff, Request.invoke(SEND, new Text("k", "endless"))));
        await(client.write(staff, Request.invoke(SEND, new Text("k", "plain"))));

        while (await(client.get(staff, Request.get("shop", "items", "k"))).fields() == null) {
          Thread.sleep(50);
        }

        List<Decision> open =
            Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging));
        assertThat(open)
            .singleElement()
            .asString()
            .contains("call-failed", "stuck a node in shop.jar");

        // A deployment restarts nodes within their processes, where the thread stays stuck.
        for (String node : List.of("n1", "n2", "n3")) {
          shop.restart(node, services);
        }
        shop.onceHealthy();
      } finally {
        release.release(3);
      }
    }
  }
}
