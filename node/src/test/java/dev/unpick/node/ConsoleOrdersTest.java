package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An order from the console does what was shown, or its operator is told that it did not. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class ConsoleOrdersTest {
  /** The next order waits until the test refuses it. */
  private static final String HOLDING_AN_ORDER =
      """
      const real = fetch;
      window.fetch = (url, options) => {
        if (options.method !== "POST") return real(url, options);
        window.fetch = real;
        const problem = { type: "urn:unpick:problem:conflict", detail: "Somebody else was quicker" };
        return new Promise((done) => (window.refuse = () => done(Response.json(problem, { status: 409 }))));
      };
      """;

  /** The next order is carried out, and its answer waits until the test lets it through. */
  private static final String HOLDING_AN_ANSWER =
      """
      const real = fetch;
      window.saved = new Promise((saved) => {
        window.fetch = async (url, options) => {
          const answer = await real(url, options);
          if (options.method !== "POST") return answer;
          window.fetch = real;
          saved();
          return new Promise((done) => (window.answer = () => done(answer)));
        };
      });
      """;

  /** A small repair is taken back at once, so a finished one poses as one that is stopping. */
  private static final String POSING_AS_STOPPING =
      """
      const real = fetch;
      window.fetch = async (url, options) => {
        const answer = await real(url, options);
        if (!String(url).includes("/summary")) return answer;
        return new Response((await answer.text()).replace(/"state":"(done|stopped)"/, '"state":"stopping"'), answer);
      };
      """;

  private static Browser browser;

  @TempDir Path folder;
  private ShopCluster shop;
  private UnpickClient client;
  private Operator colleague;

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

  @AfterEach
  void stop() {
    client.close();
    shop.close();
  }

  private void start(List<Service> services) throws IOException {
    shop = new ShopCluster(folder, 1, "").start(services);
    client = shop.client();
    colleague = client.operator(shop.token("admin", Role.OPERATOR));
    browser.open(shop.cluster.urls().getFirst());
    signIn();
  }

  private void signIn() {
    browser.type("token", shop.token("olga", Role.OPERATOR));
    browser.click("Sign in");
    browser.sees("olga (operator)");
  }

  private static ObjectNode price(int price) {
    return Json.MAPPER.createObjectNode().put("price", price);
  }

  private ActionId insert(String principal, String item) {
    return await(
            client.write(
                shop.token(principal, Role.AGENT),
                Request.insert("shop", "items", item, price(99))))
        .action();
  }

  private void noteThePrice(String memo) {
    Session clerk = client.session(shop.token("clerk", Role.STAFF));
    await(clerk.get(Request.get("shop", "items", "tea", "price")));
    await(clerk.write(Request.insert("shop", "items", memo, price(1))));
  }

  private long revokePricer(boolean apply) {
    return await(
            colleague.revoke(
                new Orders.Revoke(List.of(Orders.Target.of("pricer")), "a test", apply)))
        .id();
  }

  private static void visit(String address) {
    browser.run("location.hash = '#/" + address + "'");
  }

  private static String undo(ActionId action) {
    return "{\"action\":\"" + action + "\",\"undo\":true}";
  }

  private static String listedAmendments() {
    return (String) browser.run("return document.querySelector('[name=amendments]').value");
  }

  @Test
  void aLabelLeadsToItsFleet_andAWebhookIsAddedAndRemoved() throws IOException {
    start(Shop.SERVICES);
    Identity bot =
        Identity.of("bot", Role.AGENT, Duration.ofHours(1)).labelled(List.of("model=v7"));
    await(client.write(shop.token(bot), Request.insert("shop", "items", "tea", price(99))));

    visit("agent?name=bot");
    browser.click("model=v7");
    browser.sees("model=v7 Find the first request");
    browser.type("reason", "A bad model");
    browser.click("Block it and draft a plan");
    browser.sees("Revoke model=v7", "The plan is ready");

    visit("cluster");
    browser.click("Add a webhook…");
    browser.type("name", "pager");
    browser.type("url", shop.cluster.urls().getFirst() + "/nowhere");
    browser.type("reason", "On call");
    browser.click("Add");
    browser.sees("whsec_", "HTTP 404");
    browser.click("Remove…");
    browser.type("reason", "A typo");
    browser.click("Remove");
    browser.sees("No other system is told");
  }

  @Test
  void aKeyIsErased() throws IOException {
    start(Shop.SERVICES);
    insert("ann", "tea");
    visit("cluster");
    browser.click("Erase keys…");
    browser.type("places", "shop");
    browser.type("keys", "tea");
    browser.type("reason", "Asked");
    browser.click("Erase");
    browser.sees("1 key in shop", "erased", "Not reached");
  }

  @Test
  void keysWithACommaBetweenThemAreNotErasedAsOneUnseen() throws IOException {
    start(Shop.SERVICES);
    visit("cluster");
    browser.click("Erase keys…");
    browser.type("places", "shop");
    browser.type("keys", "tea, jam");
    browser.type("reason", "Asked");
    browser.click("Erase");
    browser.sees("is taken as one key", "Nothing is erased yet", "No key has been erased");
  }

  @Test
  void noAmendmentIsLost_andNoneIsAppliedUnseen() throws Exception {
    start(Shop.SERVICES);
    List<ActionId> actions =
        List.of(insert("ann", "tea"), insert("ann", "jam"), insert("ann", "egg"));
    visit("amend");
    browser.choose("file", Files.writeString(folder.resolve("undo.jsonl"), undo(actions.get(0))));
    while (listedAmendments().isEmpty()) {
      Thread.sleep(10);
    }
    visit("action?id=" + actions.get(1));
    browser.click("Undo it…");
    browser.sees("Amend actions");
    assertThat(listedAmendments().lines())
        .containsExactly(undo(actions.get(0)), undo(actions.get(1)));

    browser.click("Sign out");
    signIn();
    browser.sees("Amend actions");
    assertThat(listedAmendments()).isEmpty();

    browser.type("amendments", undo(actions.get(0)) + "\n" + undo(actions.get(0)));
    browser.type("reason", "wrong");
    browser.click("Draft a plan");
    browser.sees("is amended twice");
    browser.type("amendments", undo(actions.get(0)));
    browser.click("Draft a plan");

    browser.click("Discard…");
    browser.sees("No data changes");
    assertThat(browser.text()).doesNotContain("stays blocked");
    browser.click("Cancel");
    browser.click("Apply plan…");
    browser.sees("This undoes 1 action ");
    String more = "{\"reason\":\"more\",\"plan\":1,\"amendments\":[" + undo(actions.get(2)) + "]}";
    assertThat(
            shop.send(shop.token("admin", Role.OPERATOR), "POST", "/v1/amendments", more)
                .statusCode())
        .isBetween(200, 202);
    browser.click("Apply");
    browser.sees("has been added to since you read it", "2 undone", "The plan is ready");
    browser.click("Cancel");
    browser.click("Apply plan…");
    browser.sees("This undoes 2 actions");
    browser.click("Apply");
    browser.sees("All final");

    browser.click("Take the decisions back…");
    browser.type("reason", "they were right");
    browser.click("Take back");
    browser.sees("Take the decisions of repair 1 back", "All final");
    assertThat(browser.text()).doesNotContain("Take the decisions back…");
  }

  @Test
  void questionsAppearAsTheyAreAsked_andAFailedAnswerIsNeverSilent() throws Exception {
    start(Shop.SERVICES);
    insert("pricer", "tea");
    long plan = revokePricer(false);
    visit("repair?id=" + plan);
    browser.sees("The plan is ready");
    browser.run("document.querySelector('.tile.awaiting-decision').click()");
    browser.sees("This plan asks no questions");
    noteThePrice("memo/1");
    noteThePrice("memo/2");
    browser.sees("Keep all 2…", "The plan has followed live traffic");

    browser.click("Decisions");
    browser.sees("Nothing awaits a decision");
    await(colleague.apply(plan, "a test", null));
    browser.click("Review one by one");
    browser.sees("memo/2");
    browser.run("document.querySelector('[aria-label=Select]').click()");
    browser.click("Keep selected…");
    browser.type("reason", "it is fine");
    browser.click("Decide");
    browser.sees("Decided 1.");

    browser.click("Undo it…");
    browser.run("document.querySelector('[name=cascade]').click()");
    browser.sees("This drafts a plan");
    browser.run(HOLDING_AN_ORDER);
    browser.type("reason", "it is wrong");
    browser.click("Decide");
    browser.click("Cancel");
    browser.run("window.refuse()");
    browser.sees("Somebody else was quicker");
    assertThat(browser.text()).doesNotContain("Decided 1.");

    visit("repair?id=" + plan);
    browser.click("Reinstate pricer…");
    browser.sees("ends all of its revocations");
  }

  @Test
  void aStoppedRepairSaysThatItsWithheldEffectsNeverWentOut() throws Exception {
    start(Postbox.SERVICES);
    long repair = Postbox.outgrowALimit(shop, client);
    visit("repair?id=" + repair);
    browser.click("Stop…");
    browser.type("reason", "too many");
    browser.click("Stop");
    browser.sees("Taken back", "2 planned for the outside world", "shop · letter 2 undone");
    browser.click("Outside effects");
    browser.sees("Nothing went out for this repair");
    Postbox.awaitTotal(shop, client, 3);
    visit("repair?id=" + (repair + 1));
    browser.sees("All final", "shop · letter 2 undone");
    browser.click("Outside effects");
    browser.sees("It only drops what repair " + repair + " had not sent");
    visit("repair?id=" + repair);

    browser.run(POSING_AS_STOPPING);
    browser.sees("about to change back");
    assertThat(browser.text()).doesNotContain("All final");
  }

  @Test
  void aNoteHidesNoChangedValue_andAPatchShowsItsRange() throws Exception {
    start(Shop.SERVICES);
    Object shown =
        browser.run(
            """
            const cells = [{ table: "shop.items", key: "tea", field: "price", before: 99, after: 10 }];
            const diff = { cells, outside: [], calls: [], input: [], cut: true };
            return Promise.all([import("./values.js"), import("./dom.js")]).then(
              ([{ outcomeOf }, { h }]) => h("p", {}, outcomeOf({ note: "Is it whole?", diff })).textContent);
            """);
    assertThat((String) shown).contains("Is it whole?", "99→10", "More differs");

    insert("pricer", "tea");
    long plan = revokePricer(false);
    browser.run(
        """
        const real = fetch;
        window.fetch = async (url, options) => {
          const answer = await real(url, options);
          if (!String(url).includes("/summary")) return answer;
          const summary = await answer.json();
          const range = { sinceMicros: 1e15, untilMicros: 2e15 };
          summary.repair.rulings = [{ "@type": "Patch", service: "shop", handler: "sell", from: 1, to: 2, ...range }];
          return Response.json(summary);
        };
        """);
    visit("repair?id=" + plan);
    browser.sees("Patch shop.sell");
    assertThat(browser.text()).containsPattern("since \\d+ Sep.* until \\d+ May");
  }

  @Test
  void aRevocationThatFailsAfterItsPageWasLeftIsReported() throws Exception {
    start(Shop.SERVICES);
    insert("pricer", "tea");
    visit("agent?name=pricer");
    browser.type("reason", "wrong");
    browser.run(HOLDING_AN_ORDER);
    browser.click("Block it and draft a plan");
    browser.click("Decisions");
    browser.sees("Nothing awaits a decision");

    browser.run("window.refuse()");

    browser.sees("pricer: “Block it and draft a plan” failed. Somebody else was quicker");
  }

  @Test
  void anAmendmentThatIsAddedWhileTheListIsOnItsWayStays() throws Exception {
    start(Shop.SERVICES);
    ActionId later = insert("ann", "jam");
    draftWithoutAnAnswer(insert("ann", "tea"));
    visit("action?id=" + later);
    browser.click("Undo it…");
    browser.sees("Amend actions");

    browser.run("window.answer()");
    browser.sees("The plan is ready");
    visit("amend");
    browser.sees("Amend actions");

    assertThat(listedAmendments().lines()).containsExactly(undo(later));
  }

  @Test
  void amendmentsThatAreSentAgainAfterAReloadMakeOnePlan() throws Exception {
    start(Shop.SERVICES);
    draftWithoutAnAnswer(insert("ann", "tea"));

    browser.reload();
    browser.type("reason", "in other words");
    browser.click("Draft a plan");

    browser.sees("The plan is ready");
    assertThat(await(colleague.list(Long.MAX_VALUE, 10))).hasSize(1);
  }

  @Test
  void aRevocationIsNoRepeatOfOneThatHasBeenAppliedSince() throws Exception {
    start(Shop.SERVICES);
    insert("bot", "tea");
    visit("agent?name=bot");
    browser.type("reason", "wrong");
    browser.run(HOLDING_AN_ANSWER);
    browser.click("Block it and draft a plan");
    browser.run("return window.saved");
    await(colleague.apply(1, "Looks right", null));
    StoredCluster.await("the repair", () -> await(colleague.show(1)).settled());
    long reinstatement = await(colleague.reinstate("bot", "Mended", true)).id();
    StoredCluster.await("its end", () -> await(colleague.show(reinstatement)).settled());

    browser.reload();
    browser.type("reason", "wrong again");
    browser.click("Block it and draft a plan");

    browser.sees("The plan is ready");
  }

  private static void draftWithoutAnAnswer(ActionId action) {
    visit("amend");
    browser.type("amendments", undo(action));
    browser.type("reason", "wrong");
    browser.run(HOLDING_AN_ANSWER);
    browser.click("Draft a plan");
    browser.run("return window.saved");
  }
}
