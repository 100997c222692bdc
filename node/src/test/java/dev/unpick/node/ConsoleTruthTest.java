package dev.unpick.node;

import static dev.unpick.node.StoredDataWriter.Story.fields;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console keeps what was typed, and says what has happened. */
class ConsoleTruthTest {
  @AutoClose private final Browser browser = new Browser();
  @AutoClose private ShopCluster shop;
  @AutoClose private UnpickClient client;
  @TempDir private static Path folder;

  @Test
  void aSecondChangeToAnActionKeepsTheFirst() throws Exception {
    start("amend", "");
    var insert = Request.insert("shop", "items", "tea", fields("{\"price\":1,\"note\":\"old\"}"));
    String page =
        "#/action?id=" + client.write(shop.token("bot", Role.AGENT), insert).join().action();
    signIn(page);
    browser.click("Change its input…");
    browser.type("fields.price", "5.55");
    browser.click("Add to the amendments");
    browser.sees("Amend actions");

    browser.run("location.hash = '" + page + "'");
    browser.click("Change its input…");
    browser.type("fields.note", "new");
    browser.click("Add to the amendments");
    browser.sees("Amend actions");

    assertThat(browser.run("return document.querySelector('textarea').value"))
        .asString()
        .contains("5.55", "new")
        .hasLineCount(1);
    browser.run("location.hash = '" + page + "'");
    browser.sees("It is on your list of amendments");
  }

  @Test
  void aDecisionThatNeedsTwoOperatorsIsNotCalledDone() throws Exception {
    start("decide", "secondApproval: {actions: 1}");
    client
        .write(
            shop.token("bot", Role.AGENT),
            Request.insert("shop", "items", "tea", fields("{\"price\":1}")))
        .join();
    Session misled = client.session(shop.token("clerk", Role.AGENT));
    misled.get(Request.get("shop", "items", "tea")).join();
    for (String key : List.of("1", "2")) {
      misled.write(Request.insert("sales", "quotes", key, fields("{}"))).join();
    }
    client
        .operator(shop.token("ann", Role.OPERATOR))
        .revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "Wrong", true))
        .join();
    signIn("#/repair?id=1");
    browser.sees("two operators must apply it", "Applied so far by ann");
    browser.click("Apply plan…");
    browser.sees("puts 2 actions to a decision");
    browser.type("otherMoney", "EUR=200");
    browser.type("reason", "Agreed\n");
    browser.sees("Every stored value was right");
    assertThat(client.operator(shop.token("ann", Role.OPERATOR)).show(1).join().moneyLimit())
        .containsKey("EUR");

    browser.run("location.hash = '#/decisions'");
    browser.click("Undo all 2…");
    browser.type("reason", "Wrong\n");

    browser.sees("Nothing changes until two operators apply plan 2");
  }

  private void start(String name, String settings) throws Exception {
    shop = new ShopCluster(Files.createDirectory(folder.resolve(name)), 1, settings).start();
    client = shop.client();
  }

  private void signIn(String page) {
    browser.open(shop.cluster.urls().getFirst().resolve("/console/" + page));
    browser.type("token", shop.token("bob", Role.OPERATOR));
    browser.click("Sign in");
  }
}
