package dev.unpick.node;

import dev.unpick.client.Request;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Endpoint;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleSecondApprovalTest {
  @Test
  void aSecondOperatorSeesWhyAPlanWaits_andAppliesIt(@TempDir Path folder) throws Exception {
    String policy = "secondApproval: {actions: 0, money: {EUR: 50.50}}";
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, policy).start(Postbox.SERVICES);
        var client = shop.client()) {
      var price = new Endpoint<>("shop", "price", Postbox.Letter.class, "key");
      client
          .write(shop.token("bot", Role.AGENT), Request.invoke(price, new Postbox.Letter("k", 1)))
          .join();
      client
          .operator(shop.token("ann", Role.OPERATOR))
          .revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "Wrong", true))
          .join();

      browser.open(shop.cluster.urls().getFirst().resolve("/console/#/repair?id=1"));
      browser.type("token", shop.token("bob", Role.OPERATOR));
      browser.click("Sign in");
      browser.sees("two operators must apply it", "Nothing has changed yet");
      browser.click("Apply plan…");
      browser.type("reason", "Agreed\n");
      browser.sees("Every stored value was right");
    }
  }
}
