package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.node.auth.Role;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console's lists follow the cluster, and its forms catch slips. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class ConsoleListsTest {
  private static final int PAST_ONE_PAGE = 12;

  @AutoClose private final Browser browser = new Browser();
  private ShopCluster shop;
  private UnpickClient client;
  private String receipt;

  @Test
  void listsStayFresh_andSlipsAreCaught(@TempDir Path folder) throws Exception {
    try (var cluster = new ShopCluster(folder, 1, "").start(Shop.SERVICES);
        UnpickClient connected = cluster.client()) {
      shop = cluster;
      client = connected;
      ActionId tea = insert("pricer", "tea", List.of());
      receipt =
          await(
                  client.get(
                      shop.token("ann", Role.AGENT), Request.get("shop", "items", "tea", "price")))
              .receipt();
      for (int copy = 0; copy < PAST_ONE_PAGE; copy++) {
        insert("ann", "copy" + copy, List.of(receipt));
      }
      browser.open(cluster.cluster.urls().getFirst());
      signIn("olga", Role.OPERATOR);

      watchTheRepairs();
      selectAcrossPages();
      revokeWrongly();
      amendTwice(tea);
      signOutWithADialogOpen();
    }
  }

  private void watchTheRepairs() throws Exception {
    browser.run("location.hash = '#/repairs'");
    browser.sees("Nothing has been repaired");
    shop.send(
        shop.token("admin", Role.OPERATOR),
        "POST",
        "/v1/revocations",
        "{\"reason\":\"Wild prices\",\"targets\":[{\"principal\":\"pricer\"}],\"apply\":true}");
    browser.sees("Wild prices", "done");
  }

  private void selectAcrossPages() {
    String tick = "document.querySelector('.group [type=checkbox]').click()";
    browser.run("location.hash = '#/decisions'");
    browser.sees("Keep all 12");
    browser.run("document.querySelector('.group > details > summary').click()");
    browser.sees("Page 1");
    browser.run(tick);
    browser.click("Next");
    browser.sees("Page 2");
    browser.run(tick);
    browser.sees("2 selected");

    Inspector colleague = client.inspect(shop.token("admin", Role.OPERATOR));
    String other = colleague.decisions(DecisionFilter.OPEN, Paging.first(2)).items().getLast().id();
    colleague.decide(DecisionOrder.of("keep", "sound", List.of(other)));
    browser.sees("Keep all 11", "2 selected");

    browser.click("Keep selected…");
    browser.type("reason", "sound");
    browser.click("Decide");
    browser.sees("Decided 2.", "Keep all 9");
  }

  private void revokeWrongly() {
    browser.run("location.hash = '#/agent?name=olga'");
    browser.sees("This is you");
    browser.run(
        "const since = document.querySelector('[name=since]'); since.value = '2999-01-01T00:00';"
            + " for (const type of ['input', 'change']) since.dispatchEvent(new Event(type))");
    browser.type("reason", "a slip");
    browser.click("Block it and draft a plan");
    browser.sees("is in the future");
  }

  private void amendTwice(ActionId action) {
    for (int time = 0; time < 2; time++) {
      browser.run("location.hash = '#/action?id=" + action + "'");
      browser.click("Undo it…");
      browser.sees("Draft a plan");
    }
    assertThat(String.valueOf(browser.run("return document.querySelector('textarea').value")))
        .containsOnlyOnce(action.toString());
  }

  private void signOutWithADialogOpen() {
    browser.run("location.hash = '#/repair?id=1'");
    browser.click("Unblock pricer…");
    browser.run("sessionStorage.setItem('unpick-token', 'expired')");
    browser.sees("Sign in");
    assertThat(browser.text()).doesNotContain("It can work again");

    signIn("ann", Role.AGENT);
    assertThat(
            String.valueOf(browser.run("return document.querySelector('nav').innerText")).strip())
        .isEqualTo("Decisions");
  }

  private void signIn(String name, Role role) {
    browser.type("token", shop.token(name, role));
    browser.click("Sign in");
    browser.sees(name + " (");
  }

  private ActionId insert(String principal, String item, List<String> receipts) {
    var row = Request.insert("shop", "items", item, Json.MAPPER.createObjectNode().put("price", 9));
    return await(client.write(shop.token(principal, Role.AGENT), row.citing(receipts))).action();
  }
}
