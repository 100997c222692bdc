package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.console.ConsoleFiles;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, and its routes, on a real node. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static ObjectNode json(String text) {
    return Json.read(text, ObjectNode.class);
  }

  /** The pricer sets a good price and then a bad one. Two quotes follow, and a note on each. */
  private static final String WITH_A_FAILED_REPLICA =
      """
      const real = fetch;
      window.fetch = async (url, options) => {
        const answer = await real(url, options);
        if (!String(url).includes("v1/status")) return answer;
        const status = await answer.json();
        status.groups[0].troubles.push("n1: failed");
        return Response.json(status);
      };
      """;

  /** A repair this small is done before anybody could stop it, so a plan poses as one. */
  private static final String WITH_PLANS_APPLYING =
      """
      const real = fetch;
      window.fetch = async (url, options) => {
        const answer = await real(url, options);
        if (!String(url).includes("/summary")) return answer;
        const text = (await answer.text())
          .replace('"state":"planned"', '"state":"applying"')
          .replace('"orders":["apply","discard"]', '"orders":["stop"]');
        return new Response(text, answer);
      };
      """;

  private static void badNight(ShopCluster shop, UnpickClient client) {
    String pricer = shop.token("pricer", Role.AGENT);
    client.write(pricer, Request.insert("shop", "items", "tea", json("{\"price\":1.10}"))).join();
    client.write(pricer, Request.set("shop", "items", "tea", json("{\"price\":99.00}"))).join();
    for (int id : List.of(1, 2)) {
      client
          .write(
              shop.token("buyer", Role.AGENT),
              Request.invoke(Shop.QUOTE, new Shop.Quote(id, "tea")))
          .join();
      Session staff = client.session(shop.token("staff-" + id, Role.STAFF));
      staff.get(Request.get("sales", "quotes", Integer.toString(id), "amount")).join();
      staff
          .write(
              Request.insert(
                  "shop",
                  "items",
                  "memo-" + id,
                  Json.MAPPER.createObjectNode().put("note", MARKUP)))
          .join();
    }
  }

  @Test
  void anOperatorHandlesABadNightFromSignInToTheLastDecision(@TempDir Path folder)
      throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      badNight(shop, client);
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", shop.token("olga", Role.OPERATOR));
      browser.click("Sign in");

      browser.click("pricer");
      browser.sees("2 requests");
      browser.clickInRow("99.00", "Wrong from here");
      browser.type("keyPrefix", "te");
      browser.type("reason", "prices are off");
      browser.click("Block it and draft a plan");
      browser.sees(
          "The plan is ready",
          "1 undone",
          "2 re-executed",
          "2 left to a person",
          "amount 99.00→1.10");
      assertThat(browser.count(".graph .node")).isEqualTo(3);

      browser.click("Apply plan…");
      browser.click("Apply");
      browser.sees("Every stored value was right", "All final");
      browser.clickInRow("sales · quote", "Why?");
      browser.sees("olga revoked pricer: prices are off", "items tea price 99.00→1.10");

      browser.click("Decisions");
      browser.sees("Made after reading sales.quotes.amount", MARKUP);
      assertThat(browser.count("main img")).isZero();
      browser.click("Replace all 2…");
      browser.type("fields.note", "cheap after all");
      browser.type("reason", "the notes were about the price");
      browser.click("Decide");
      browser.sees("Decided 2.", "Nothing awaits a decision");

      browser.click("Rows");
      browser.click("Show");
      browser.sees("cheap after all");
      browser.click("items tea");
      browser.sees("undone in repair 1");
      browser.click("Repairs");
      browser.click("Revoke pricer");
      browser.sees("keys te*");
      browser.click("Unblock pricer…");
      browser.type("reason", "it is mended");
      browser.click("Unblock");
      browser.sees("Unblock pricer", "done");
      browser.click("Repairs");
      browser.click("Revoke pricer");
      browser.sees("Reinstate pricer…");
      browser.stopsSeeing("Unblock pricer…");

      browser.click("Cluster");
      browser.sees("Every partition has a leader", "Placement", "active", "No replica is moving");
      browser.run(WITH_A_FAILED_REPLICA);
      browser.sees("Replicas need attention in coordinator");
      browser.click("Repairs");
      browser.sees("Revoke pricer");
      String title = "document.querySelector('tr:last-child td a')";
      assertThat(browser.run("return " + title + ".getClientRects().length"))
          .as("lines of a repair's title")
          .isEqualTo(1L);

      assertThat(browser.complaints()).isEmpty();
      String admin = shop.token("admin", Role.OPERATOR);
      assertThat(client.get(admin, Request.get("sales", "quotes", "1")).join().fields())
          .hasToString("{\"amount\":1.10}");
      assertThat(client.get(admin, Request.get("shop", "items", "memo-2", "note")).join().fields())
          .hasToString("{\"note\":\"cheap after all\"}");
    }
  }

  @Test
  void anOperatorSuppliesTheRightPrice(@TempDir Path folder) throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      badNight(shop, client);
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", shop.token("olga", Role.OPERATOR));
      browser.click("Sign in");
      browser.click("Rows");
      browser.run("location.hash = '#/rows?service=sales&table=quotes&key=1'");
      browser.click("What does it rest on?");
      browser.sees("pricer 2 requests", "read from shop · direct edit", "1.10→99.00");
      browser.click("pricer");
      browser.clickInRow("99.00", "shop · direct edit");
      browser.click("Change its input…");
      browser.type("fields.price", "1.20");
      browser.click("Add to the amendments");
      browser.sees("Amend actions");
      assertThat(browser.run("return document.querySelector('textarea').value"))
          .asString()
          .endsWith("\"input\":{\"fields\":{\"price\":1.20}}}\n");
      browser.type("reason", "the new price");
      browser.click("Draft a plan");
      browser.sees("Amend 1 action", "The plan is ready", "amount 99.00→1.20");
      browser.click("Audit");
      browser.sees("replace", "olga", "the new price");
      browser.click("Prepare the file");
      browser.sees("Save repair-1.jsonl (7 lines)");

      browser.click("Repairs");
      browser.click("Patch a handler");
      browser.type("handler", "sales.quote");
      browser.type("from", "1");
      browser.type("to", "1");
      browser.type("reason", "a tax rate");
      browser.click("Draft a plan");
      browser.sees("Patch sales.quote from version 1 to 1", "planned");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  /** Poses as a cluster with one group of decisions, and keeps the last order. */
  private static final String WITH_A_GROUP =
      """
      const real = (window.unposed ??= fetch);
      const [cause, choice, count, members] = ["%s", "%s", %d, %s];
      const options = [{ choice, consequence: "" }];
      const example = { id: "1-1", group: `${cause}:shop`, repair: 0, detail: "one of [a, b]",
        reads: [], inputChanges: [], undoing: { cells: [], calls: [], outside: [], input: [] },
        options, seen: "s", ...members };
      const group = { id: example.group, cause, service: "shop", handler: "bill", count,
        question: "Why?", options, seen: "g", example };
      window.fetch = async (url, request) => {
        if (String(url).includes("decisions/groups")) return Response.json([group]);
        if (!String(url).endsWith("v1/decisions")) return real(url, request);
        window.order = request.body;
        return Response.json({ count, remaining: 0 });
      };
      """;

  private static String order(Browser browser, String button, String box, String text) {
    browser.click("Repairs");
    browser.run("location.hash = '#/decisions'");
    browser.click(button);
    browser.type(box, text);
    browser.type("reason", "looked");
    browser.click("Decide");
    browser.sees("Decided");
    return String.valueOf(browser.run("return order"));
  }

  @Test
  void anOrderHasJustWhatWasTypedForIt(@TempDir Path folder) throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start()) {
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", shop.token("olga", Role.OPERATOR));
      browser.click("Sign in");
      browser.sees("Repairs");
      String bill =
          """
          { action: { id: "1-1", service: "shop", handler: "bill", key: "k", atMicros: 1 },
            input: { lines: [{ item: "tea", price: 99 }, { item: "milk", price: 2 }] } }
          """;
      String effect = "{ effect: { kind: 'pay', reference: 'r', action: '1-1', sent: {} } }";

      browser.run(WITH_A_GROUP.formatted("cited-read-changed", "replace", 3, bill));
      String lines = "[{\"item\":\"tea\",\"price\":1.10},{\"item\":\"milk\",\"price\":2}]";
      assertThat(order(browser, "Replace all 3…", "lines", lines))
          .contains("\"input\":{\"lines\":{\"0\":{\"price\":1.10}}}");

      String shorter = "[{\"item\":\"tea\"},{\"item\":\"milk\",\"price\":2}]";
      assertThat(order(browser, "Replace all 3…", "lines", shorter)).contains(shorter);

      browser.run(WITH_A_GROUP.formatted("receiver-unknown", "send", 2, effect));
      assertThat(order(browser, "Send all 2…", "receiver", "b"))
          .contains("\"group\"", "\"input\":{\"receiver\":\"b\"}");

      browser.run(WITH_A_GROUP.formatted("maybe-sent", "holds", 2, effect));
      String line = "{\"reference\":\"r\",\"payload\":null}";
      assertThat(order(browser, "Say what stands of all 2…", "held", line))
          .contains("\"group\"", "\"input\":{\"held\":[" + line + "]}");

      browser.run(WITH_A_GROUP.formatted("maybe-sent", "happened", 1, effect));
      assertThat(order(browser, "Mark it as done…", "answer", "{\"tracking\":\"T1\"}"))
          .contains("\"ids\":[\"1-1\"]", "\"input\":{\"tracking\":\"T1\"}");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void anOperatorPlansACascadeAndStopsARepair(@TempDir Path folder) throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      badNight(shop, client);
      String olga = shop.token("olga", Role.OPERATOR);
      var order = new Orders.Revoke(List.of(Orders.Target.of("pricer")), "a test", true);
      client.operator(olga).revoke(order).join();
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", olga);
      browser.click("Sign in");
      browser.click("Repairs");
      browser.click("Revoke pricer");
      browser.sees("Every stored value was right");

      browser.click("Decisions");
      browser.click("Undo all 2…");
      browser.run("document.querySelector('[name=cascade]').click()");
      browser.type("reason", "and all that follows");
      browser.click("Decide");
      browser.sees("The plan is ready");

      browser.run(WITH_PLANS_APPLYING);
      browser.click("Stop…");
      browser.type("reason", "too much");
      browser.click("Stop");
      browser.sees("Discarded. It changed nothing.");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void mistakesAreNamedAndEachRoleGetsOnlyItsOwn(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        var client = shop.client()) {
      badNight(shop, client);
      String admin = shop.token("admin", Role.OPERATOR);
      client
          .operator(admin)
          .revoke(new Orders.Revoke(List.of(Orders.Target.of("buyer")), "a test", false))
          .join();
      String tea = "service=shop&table=items&key=tea";
      var mistakes =
          Map.of(
              "/v1/repairs/1/effects?limit=0",
              "400 limit must be from 1",
              "/v1/repairs/1/effects?status=gone",
              "400 status must be one of",
              "/v1/repairs/1/outside?service=nope",
              "400 There is no service nope",
              "/v1/repairs/9/summary",
              "404 There is no repair 9",
              "/v1/actions/what",
              "400 \"what\" is not an action id",
              "/v1/actions/99-1/why",
              "404 There is no action 99-1",
              "/v1/cells/history?service=shop&table=items",
              "400 key is missing",
              "/v1/cells/why?" + tea,
              "404 No published repair has changed shop.items tea",
              "/v1/decisions?group=notes",
              "400 \"notes\" is not the id of a group",
              "/v1/principals/activity?principal=a&sinceMicros=2&untilMicros=1",
              "400 since must be before until");
      for (var mistake : mistakes.entrySet()) {
        assertThat(refusal(shop.send(admin, "GET", mistake.getKey(), "")))
            .startsWith(mistake.getValue());
      }

      String clerk =
          shop.token(
              Identity.of("clerk", Role.STAFF, Duration.ofHours(1))
                  .withScope(Scope.parse("sales:write")));
      for (String path :
          List.of(
              "/v1/cells/history?" + tea,
              "/v1/export/rows?service=shop&table=items",
              "/v1/decisions/groups?plan=1")) {
        assertThat(refusal(shop.send(clerk, "GET", path, ""))).startsWith("403");
      }
      assertThat(shop.send(clerk, "GET", "/v1/export/rows?service=sales&table=quotes", "").body())
          .contains("99.00");
      assertThat(shop.send(null, "GET", "/console/ConsoleFiles.class", "").statusCode())
          .isEqualTo(404);
      assertThat(
              shop.send(null, "GET", "/console/", "")
                  .headers()
                  .firstValue("Content-Security-Policy"))
          .contains(ConsoleFiles.CONTENT_SECURITY_POLICY);
    }
  }

  private static String refusal(HttpResponse<String> response) {
    return response.statusCode() + " " + json(response.body()).path("detail").asText();
  }
}
