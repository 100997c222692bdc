package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repair's question, in a real browser. */
class ConsoleQuestionsTest {
  private static ObjectNode sold(int count) {
    return Json.MAPPER.createObjectNode().put("sold", count);
  }

  @Test
  void aFixByHandIsUndoneFromTheList_andTheQuestionClosed(@TempDir Path folder) throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      client
          .write(shop.token("owner", Role.STAFF), Request.insert("shop", "items", "tea", sold(9)))
          .join();
      client
          .write(shop.token("bot", Role.AGENT), Request.set("shop", "items", "tea", sold(4)))
          .join();
      for (int count : List.of(2, 5)) {
        client
            .write(
                shop.token("clerk", Role.STAFF),
                Request.invoke(Shop.SELL, new Shop.Sell("tea", count, null)))
            .join();
      }
      String olga = shop.token("olga", Role.OPERATOR);
      shop.send(
          olga,
          "POST",
          "/v1/revocations",
          Json.write(
              Map.of(
                  "targets",
                  List.of(Map.of("principal", "bot")),
                  "reason",
                  "wrong",
                  "apply",
                  false)));
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", olga);
      browser.click("Sign in");
      browser.click("Repairs");
      browser.click("Revoke bot");
      browser.sees("The plan is ready");
      browser.click("Answer this");
      browser.sees("Read the list", "It can be closed once the plan is applied");
      browser.click("Apply plan…");
      browser.click("Apply");
      browser.sees("All final");

      browser.click("Answer this");
      browser.click("Read the list, with the 1 most likely first");
      browser.sees("It added 5 to tea", "It added 2 to tea");
      browser.run("document.querySelector('.question [type=checkbox]').click()");
      browser.click("Undo selected…");
      browser.type("reason", "a fix");
      browser.click("Draft the plan");
      browser.click("Apply plan…");
      browser.click("Apply");
      browser.sees("All final");
      assertThat(shop.send(olga, "GET", "/v1/export/rows?service=shop&table=items", "").body())
          .contains("sold\":11");

      browser.click("Decisions");
      browser.click("Close the question…");
      browser.type("reason", "the other is a sale");
      browser.click("Close");
      browser.sees("Nothing awaits a decision");
      browser.click("Repairs");
      browser.click("Revoke bot");
      browser.sees("olga closed this", "the other is a sale");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void staffGetNoLinkThatIsRefused_andAnUndoneEditNamesItsRepair(@TempDir Path folder)
      throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      String clerk = shop.token("clerk", Role.STAFF);
      String olga = shop.token("olga", Role.OPERATOR);
      client
          .write(shop.token("bot", Role.AGENT), Request.insert("shop", "items", "tea", sold(9)))
          .join();
      client.write(clerk, Request.set("shop", "items", "tea", sold(4))).join();
      var targets = List.of(Map.of("principal", "bot"));
      shop.send(
          olga,
          "POST",
          "/v1/revocations",
          Json.write(Map.of("targets", targets, "reason", "wrong", "apply", true)));

      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", clerk);
      browser.click("Sign in");
      browser.sees("shop · direct edit");
      assertThat(browser.count(".action a")).isZero();

      browser.click("Undo it…");
      browser.type("reason", "the row is gone");
      browser.click("Decide");
      browser.sees("Nothing awaits a decision");
      browser.click("Sign out");
      browser.type("token", olga);
      browser.click("Sign in");
      browser.click("Repairs");
      browser.click("Revoke bot");
      browser.click("List all");
      browser.sees("Settled in repair 2");
      browser.stopsSeeing("It comes out the same");
    }
  }
}
