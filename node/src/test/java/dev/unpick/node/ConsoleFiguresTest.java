package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.node.auth.Role;
import dev.unpick.terminal.RepairText;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console has the figures of {@code repair show}, and offers only orders that are taken. */
@Timeout(180)
class ConsoleFiguresTest {
  private static final List<String> ACCOUNTS = List.of("a", "b", "c");

  @AutoClose private final Browser browser = new Browser();
  @AutoClose private ShopCluster shop;
  @AutoClose private UnpickClient client;
  @TempDir private static Path folder;
  private Billing billing;
  private Inspector inspector;

  @Test
  void afterDecisionsAndTheirFollowUps() throws Exception {
    start("", 100);
    await(operator("ann").apply(1, "Agreed", null));
    signIn(1);
    browser.click("Release them…");
    browser.sees("This lets up to 3 outside effects and GBP 270.00 gross go out");
    browser.click("Cancel");
    assertSameFigures(1);

    browser.run("document.querySelectorAll('[role=tab]')[4].click()");
    browser.click("Review one by one");
    browser.sees("Undo selected…");
    browser.run("document.querySelectorAll('.pager [type=checkbox]').forEach(it => it.click())");
    browser.sees("3 selected");
    Decision first = inspector.decisions(DecisionFilter.OPEN, Paging.first(1)).items().getFirst();
    inspector.decide(DecisionOrder.of("keep", "Fair", List.of(first.id())).asSeen(first.seen()));
    browser.sees("2 selected");
    browser.click("Undo selected…");
    browser.type("reason", "Not earned\n");
    browser.sees("Decided 2.");
    for (String account : ACCOUNTS) {
      billing.awaitLedger(account, account.equals(first.action().key()) ? 900 : 1000);
    }

    for (RepairView repair : await(operator("ann").list(Long.MAX_VALUE, 100))) {
      awaitRepair(repair.id(), RepairView::settled);
      assertSameFigures(repair.id());
    }
    assertSameFigures(1);
    browser.sees("5 undone", "1 kept");
    assertThat(await(operator("ann").show(1)).followUps()).isNotEmpty();
  }

  @Test
  void whenItsFollowUpsNeedApproval() throws Exception {
    start("", 0);
    signIn(1);
    browser.click("Apply plan…");
    browser.sees("may change up to another 3 outside effects", "so allow 26 outside effects");
    browser.type("limit", "3");
    browser.click("Apply");
    awaitRepair(1, it -> it.needed() != null && it.needed().outside() == 6);
    assertSameFigures(1);
    browser.sees(
        "it needs 6 outside effects and GBP 270.00 gross, past its limit of 3 outside effects.");

    assertThat(browser.text()).doesNotContain("Stop…");
    assertThatThrownBy(() -> await(operator("ann").stop(1, "No")))
        .hasMessageContaining("has ended");
    browser.click("Approve the effects…");
    browser.sees("This lets 3 outside effects go out");
    browser.click("Approve");
    billing.awaitLedger("a", 1000);
    awaitRepair(1, RepairView::settled);
    assertSameFigures(1);
  }

  @Test
  void twoApproversSeeWhereTheyStand() throws Exception {
    start("secondApproval: {outsideEffects: 1}", 0);
    var limits = new Orders.Apply("Little", 3L, null, null, Map.of("GBP", new BigDecimal("300")));
    await(operator("ann").apply(1, limits));
    signIn(1);
    browser.sees("Applied so far by ann, with a limit of 3 outside effects and GBP 300.");
    browser.click("Apply plan…");
    browser.sees("the limit of 300 stays");
    assertThat(browser.run("return document.querySelector('[name=limit]').value")).isEqualTo("3");
    browser.click("Apply");

    awaitRepair(1, it -> it.needed() != null && it.needed().outside() == 6);
    browser.sees("What ann and bob approved no longer counts. Two operators must apply it again.");
    browser.click("Approve the effects…");
    browser.click("Approve");
    browser.sees("What ann approved no longer counts. Applied so far by bob");
    assertThat(show(1)).contains("What ann approved no longer counts. Applied so far by bob");
    await(operator("ann").apply(1, "Agreed", null));
    billing.awaitLedger("a", 1000);
  }

  @Test
  void aStopThatTakesTwoIsTheOthersMainButton() throws Exception {
    start("secondApproval: {outsideEffects: 1}", 0);
    await(operator("ann").apply(1, "Agreed", 3L));
    awaitRepair(1, RepairView::hasLapsed);
    billing.billAgain("a");
    awaitRepair(1, it -> it.total().outside() == 4);
    await(operator("bob").apply(1, "Agreed", null));
    awaitRepair(1, it -> it.doneMicros() > 0);
    await(operator("ann").stop(1, "Too much"));

    signIn(1);
    browser.sees("ann has ordered its stop. Another operator must stop it too.");
    assertThat(browser.run("return document.querySelector('button.primary').textContent"))
        .isEqualTo("Stop…");
    browser.click("Stop…");
    browser.type("reason", "Agreed\n");
    browser.sees("Stopped.");
  }

  @Test
  void aPhoneShowsExamplesAndDecisionsWhole() throws Exception {
    start("", 100);
    signIn(1);
    for (int width : new int[] {390, 260}) {
      browser.resize(width);
      browser.click("Examples");
      browser.sees("List all");
      assertThat(offScreen(".examples .change")).isEmpty();
      browser.run("document.querySelectorAll('[role=tab]')[4].click()");
      browser.sees("Undo all 3…");
      assertThat(offScreen(".group *")).isEmpty();
      assertThat(browser.run("return document.documentElement.scrollWidth <= innerWidth"))
          .isEqualTo(true);
    }
  }

  private String offScreen(String selector) {
    assertThat(browser.count(selector)).isPositive();
    return (String)
        browser.run(
            """
            return [...document.querySelectorAll('%s')]
              .filter(it => it.getBoundingClientRect().right > innerWidth)
              .map(it => it.textContent).join()
            """
                .formatted(selector));
  }

  /** Ends with plan 1, which revokes the bot. */
  private void start(String settings, long discount) throws Exception {
    shop =
        new ShopCluster(Files.createTempDirectory(folder, "shop"), 1, settings)
            .start(Billing.SERVICES);
    client = shop.client();
    inspector = client.inspect(shop.token("ann", Role.OPERATOR));
    billing = new Billing(shop, client);
    for (String account : ACCOUNTS) {
      billing.overcharge(account, discount);
    }
    await(
        operator("ann").revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "x10", false)));
    awaitRepair(1, it -> it.state() == RepairView.State.PLANNED);
  }

  private Operator operator(String name) {
    return client.operator(shop.token(name, Role.OPERATOR));
  }

  private void awaitRepair(long id, Predicate<RepairView> goal) throws InterruptedException {
    while (!goal.test(await(operator("ann").show(id)))) {
      Thread.sleep(20);
    }
  }

  private void signIn(long repair) {
    browser.open(shop.cluster.urls().getFirst().resolve("/console/#/repair?id=" + repair));
    browser.type("token", shop.token("bob", Role.OPERATOR));
    browser.click("Sign in");
  }

  private String show(long repair) {
    return RepairText.summary(inspector.summary(repair), inspector.outsideCounts(repair));
  }

  /** It reads them off the command's text. */
  private void assertSameFigures(long repair) {
    String shown = show(repair);
    browser.run("location.hash = '#/repair?id=" + repair + "'");
    var actions = Pattern.compile("(?m)^  shop +(\\d+) +(\\d+) +\\d+ +(\\d+)$").matcher(shown);
    assertThat(actions.find()).as(shown).isTrue();
    long outside =
        shown
            .lines()
            .filter(line -> line.matches("  shop\\.\\w+( +\\d+)+"))
            .flatMap(line -> Pattern.compile("\\d+").matcher(line).results())
            .mapToLong(it -> Long.parseLong(it.group()))
            .sum();
    String kept = actions.group(3).equals("0") ? "" : actions.group(3) + " kept ";
    browser.sees(
        "Repair " + repair + " ",
        " %s undone %s re-executed %s%d outside effects "
            .formatted(actions.group(1), actions.group(2), kept, outside));
    var need = Pattern.compile("needs approval\\. (.*)").matcher(shown);
    if (need.find()) {
      browser.sees(need.group(1));
    }
  }
}
