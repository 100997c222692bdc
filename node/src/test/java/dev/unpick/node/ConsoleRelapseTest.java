package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.UnpickClient;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.auth.Role;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ConsoleRelapseTest {
  @AutoClose private final Browser browser = new Browser();

  @Test
  void aPlanWarnsOfARelapse_andItsEffectsNeedASecondApproval(@TempDir Path folder)
      throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start(Postbox.SERVICES);
        UnpickClient client = shop.client()) {
      long plan = Postbox.planARelapse(shop, client);
      String olga = shop.token("olga", Role.OPERATOR);
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", olga);
      browser.click("Sign in");
      browser.sees("olga (operator)");
      browser.run("location.hash = '#/repair?id=" + plan + "'");
      browser.sees(
          "The plan is ready",
          "It would return 1 action in doubt to values that had been put right");
      assertThat(client.inspect(olga).summary(plan).relapses()).isEqualTo(1);

      browser.click("Apply plan…");
      browser.click("Apply");
      browser.sees("needs approval", "Those that you leave unanswered then go back");
      Postbox.awaitTotal(shop, client, 3);

      browser.click("Approve the effects…");
      browser.click("Approve");
      while (client.inspect(olga).summary(plan).repair().state() != RepairView.State.DONE) {
        Thread.sleep(10);
      }
      browser.stopsSeeing("need a second approval");
      long followUp = client.inspect(olga).summary(plan).repair().followUps().getFirst();
      browser.run("location.hash = '#/repair?id=" + followUp + "'");
      browser.sees("Waiting for open decisions: 1 outside effect");
      browser.click("Money");
      browser.sees("It changes no outside effect that declares its worth");
      browser.click("Release them…");
      browser.type("reason", "Nobody will decide");
      browser.click("Release");
      Postbox.awaitTotal(shop, client, 9);
    }
  }
}
