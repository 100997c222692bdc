package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A colleague changes a plan or a repair while the console shows it. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class ConsolePlansTest {
  @AutoClose private final Browser browser = new Browser();
  private ShopCluster shop;

  @Test
  void anOrderDoesNoMoreThanWasShown_andAPageSaysWhatBecameOfItsRepair(@TempDir Path folder)
      throws Exception {
    try (var cluster = new ShopCluster(folder, 1, "").start(Shop.SERVICES);
        UnpickClient client = cluster.client()) {
      shop = cluster;
      ActionId tea = insert(client, "pricer", "tea");
      insert(client, "pricer", "jam");
      colleague("amendments", undo(tea));
      colleague("repairs/1/apply", "\"outsideLimit\":0");
      colleague("revocations", "\"targets\":[{\"principal\":\"pricer\"}]");
      browser.open(cluster.cluster.urls().getFirst());
      browser.type("token", cluster.token("olga", Role.OPERATOR));
      browser.click("Sign in");
      browser.sees("olga (operator)");

      approveAPlanThatGrows();
      readTheReopenedRepair();
      discardAPlanThatGrows(insert(client, "ann", "egg"));
    }
  }

  private void approveAPlanThatGrows() throws Exception {
    browser.run("location.hash = '#/repair?id=2'");
    browser.click("Apply plan…");
    browser.sees("This undoes 1 action ");
    colleague("repairs/1/reopen", "");
    browser.sees("2 undone", "The plan is ready");
    browser.click("Apply");
    browser.sees("has made plan 2 grow since you read it");
    browser.click("Cancel");
    browser.click("Apply plan…");
    browser.sees("This undoes 2 actions");
    browser.click("Apply");
    browser.sees("All final");
  }

  private void readTheReopenedRepair() throws Exception {
    browser.run("location.hash = '#/repair?id=1'");
    browser.sees("Repair 3 took its decisions back", "by admin");
    assertThat(browser.text()).doesNotContain("Every stored value was right");
    colleague(
        "repairs/1/verifications",
        "\"result\":\"incomplete\",\"report\":\"%1$s\",\"signer\":\"%1$s\""
            .formatted("0".repeat(64)));
    browser.run("location.hash = '#/audit?id=1'");
    browser.click("Prepare the file");
    // The summary, the amendment, its action, and the take-back.
    browser.sees("Repair 3 took its decisions back", "(4 lines)", "repair 1 is incomplete");
  }

  private void discardAPlanThatGrows(ActionId other) throws Exception {
    colleague("reinstatements", "\"principal\":\"pricer\"");
    browser.run("location.hash = '#/repair?id=4'");
    browser.click("Discard…");
    colleague("amendments", "\"plan\":4," + undo(other));
    browser.type("reason", "not now");
    browser.click("Discard");
    browser.sees("has been added to since you read it");
    browser.click("Cancel");

    colleague("revocations", "\"targets\":[{\"principal\":\"pricer\"}],\"apply\":true");
    browser.sees("Discarded.", "Repair 5 has revoked pricer since");
  }

  private ActionId insert(UnpickClient client, String principal, String item) {
    var row = Request.insert("shop", "items", item, Json.MAPPER.createObjectNode().put("price", 9));
    return await(client.write(shop.token(principal, Role.AGENT), row)).action();
  }

  private static String undo(ActionId action) {
    return "\"amendments\":[{\"action\":\"" + action + "\",\"undo\":true}]";
  }

  private void colleague(String path, String members) throws Exception {
    String body = "{\"reason\":\"a test\"" + (members.isEmpty() ? "" : "," + members) + "}";
    var answer = shop.send(shop.token("admin", Role.OPERATOR), "POST", "/v1/" + path, body);
    assertThat(answer.statusCode()).as(answer.body()).isBetween(200, 202);
  }
}
