package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console says only what is true, and keeps the operator's place. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class ConsoleFactsTest {
  private static final int NOTES = 30;

  /** A small repair is over at once, so it poses as one whose rows lag far behind its frontier. */
  private static final String WITH_ONE_ACTION_PUBLISHED =
      """
      const real = fetch;
      window.fetch = async (url, options) => {
        const answer = await real(url, options);
        if (!String(url).includes("/summary")) return answer;
        const summary = await answer.json();
        Object.assign(summary.repair, { state: "applying", doneMicros: 0 });
        summary.repair.frontierMicros = Date.now() * 1000;
        summary.repair.outage = { absent: ["bank/0"], heldFields: ["shop.items.price"] };
        return Response.json({ ...summary, published: 1 });
      };
      """;

  /** Decisions reach the node, and their answers break off. */
  private static final String LOSING_ANSWERS =
      """
      const real = fetch;
      window.losing = true;
      window.fetch = async (url, options) => {
        const answer = await real(url, options);
        const lost = window.losing && options.method === "POST";
        return lost ? new Response("{", answer) : answer;
      };
      """;

  private static Browser browser;

  @BeforeAll
  static void open() {
    browser = new Browser();
  }

  @AfterAll
  static void close() {
    if (browser != null) {
      browser.close();
    }
  }

  private static ObjectNode price(int price) {
    return Json.MAPPER.createObjectNode().put("price", price);
  }

  private static void signIn(ShopCluster shop) {
    browser.open(shop.cluster.urls().getFirst());
    browser.type("token", shop.token("olga", Role.OPERATOR));
    browser.click("Sign in");
    browser.sees("olga (operator)");
  }

  private static void revoke(ShopCluster shop, UnpickClient client) {
    var order = new Orders.Revoke(List.of(Orders.Target.of("pricer")), "a test", true);
    await(client.operator(shop.token("admin", Role.OPERATOR)).revoke(order));
  }

  @Test
  void tokensAgentsAndRows(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      String pricer = shop.token("pricer", Role.AGENT);
      for (String item : List.of("tea", "jam", "toast", "egg")) {
        await(client.write(pricer, Request.insert("shop", "items", item, price(7))));
      }
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", "eyJraWQ…");
      browser.click("Sign in");
      browser.sees("The token has “…” in it");
      signIn(shop);

      browser.click("pricer");
      browser.clickInRow("jam", "Wrong from here");
      assertThat(browser.count("tr.revoked")).isEqualTo(3);
      browser.run(
          "document.querySelector('[name=until]')"
              + ".pick(document.querySelector('tr.revoked:last-child').action.atMicros)");
      assertThat(browser.count("tr.revoked")).isEqualTo(2);
      browser.type("keyPrefix", "t");
      assertThat(browser.count("tr.revoked")).isEqualTo(1);

      browser.click("items tea price");
      browser.sees("Current value Field Value price 7");
      String ann = shop.token("ann", Role.STAFF);
      await(client.write(ann, Request.set("shop", "items", "tea", price(8))));
      browser.click("Show");
      browser.sees("Current value Field Value price 8", "ann");
      await(client.write(ann, Request.delete("shop", "items", "tea")));
      browser.click("Show");
      browser.sees("The row does not exist.");

      browser.run("history.back()");
      browser.sees("Its first requests", "toast");
      assertThat(browser.count("tr.revoked")).as("the selection is kept").isEqualTo(1);
      assertThat(browser.text()).doesNotContain("Blocked since");
      revoke(shop, client);
      browser.sees("Blocked since", "See repair 1");
      browser.run("location.hash = '#/agent?name=pricer~helper'");
      browser.sees("as pricer is");
    }
  }

  @Test
  void progressDecisionsAndTheOperatorsPlace(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      String pricer = shop.token("pricer", Role.AGENT);
      await(client.write(pricer, Request.insert("shop", "items", "tea", price(99))));
      Session clerk = client.session(shop.token("clerk", Role.STAFF));
      await(clerk.get(Request.get("shop", "items", "tea", "price")));
      for (int note = 0; note < NOTES; note++) {
        await(clerk.write(Request.insert("shop", "items", "memo/" + note, price(note))));
      }
      revoke(shop, client);
      signIn(shop);
      browser.click("Repairs");
      browser.click("Revoke pricer");
      browser.sees("All final", NOTES + " to decide now");

      browser.click("Actions");
      browser.click("Next");
      browser.sees("Page 2", "Its author had read");
      browser.clickInRow("clerk", "Why?");
      browser.sees("Why was this repaired?");
      browser.run("history.back()");
      browser.sees("Page 2", "Its author had read");

      browser.run("document.querySelector('.tile.awaiting-decision').click()");
      browser.click("Review one by one");
      browser.click("Next");
      browser.sees("Page 2", "memo/12");
      browser.run("document.querySelector('[aria-label=Select]').click()");
      browser.click("Keep selected…");
      Object scrolled = browser.run("scrollTo(0, 300); return scrollY");
      browser.type("reason", "it is fine");
      browser.click("Decide");
      browser.sees("Decided 1.", "Keep all 29", "29 to decide now", "Page 2", "memo/20");
      assertThat(browser.run("return scrollY")).isEqualTo(scrolled).isEqualTo(300L);

      browser.run(LOSING_ANSWERS);
      browser.click("Undo all 29…");
      browser.type("reason", "none of them");
      browser.click("Decide");
      browser.sees("It may have been carried out.");
      assertThat(browser.count("dialog input:enabled")).isZero();
      browser.sees("0 to decide now");
      browser.run("window.losing = false");
      browser.click("Decide");
      browser.sees("Decided, by an earlier try. Repair 3", "Nothing awaits a decision");

      browser.run(WITH_ONE_ACTION_PUBLISHED);
      browser.sees("1 of 31 so far published", "may be wrong");
      browser.sees("bank/0 is silent", "and perhaps shop.items.price. All else is published");
      assertThat(browser.text()).doesNotContainIgnoringCase("final");
      assertThat((Double) browser.run("return document.querySelector('progress').position"))
          .isBetween(0.01, 0.05);
    }
  }

  @Test
  void aRepairOverItsLimitPausesUntilTheLimitIsRaised(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start(Postbox.SERVICES);
        var client = shop.client()) {
      long repair = Postbox.outgrowALimit(shop, client);
      signIn(shop);
      browser.click("Cluster");
      browser.sees("Repair " + repair + " has needed approval");
      browser.click("Repairs");
      browser.click("Revoke bot");
      browser.sees(
          "needs approval", "It needs 2 outside effects, past its limit of 1 outside effect.");

      browser.click("Approve the effects…");
      browser.sees("This lets 2 outside effects go out");
      browser.type("limit", "1");
      browser.click("Approve");
      browser.sees("past the limit of 1");
      Postbox.awaitTotal(shop, client, 3);
      browser.type("limit", "2");
      browser.click("Approve");

      browser.sees("Every compensation has been answered", "2 compensated");
      assertThat(browser.text()).containsPattern("was right [0-9.]+ m?s after approval");
      Postbox.awaitTotal(shop, client, 0);
    }
  }
}
