package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.Grants;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import dev.unpick.node.auth.Role;
import dev.unpick.testsupport.KnownBug;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against three replicas. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientTest {
  private static ShopCluster shop;
  private static UnpickClient client;
  private static Operator operator;
  private static String staff;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shop = new ShopCluster(folder, 3, "").start();
    client = shop.client();
    operator = client.operator(shop.token("admin", Role.OPERATOR));
    staff = shop.token("sam", Role.STAFF);
  }

  @AfterAll
  static void stop() {
    client.close();
    shop.close();
  }

  private static ObjectNode json(String text) {
    return Json.read(text.replace('\'', '"'), ObjectNode.class);
  }

  private static ObjectNode read(String service, String table, String key) {
    return requireNonNull(await(client.get(staff, Request.get(service, table, key))).fields());
  }

  private static RepairView repair(String principal) {
    return awaitDone(
        await(
            operator.revoke(
                new Orders.Revoke(List.of(Orders.Target.of(principal)), "a test", true))));
  }

  private static RepairView awaitDone(RepairView ordered) {
    RepairView repair = ordered;
    while (repair.state() != RepairView.State.DONE) {
      repair = await(operator.show(repair.id()));
    }
    return repair;
  }

  @Test
  void everyWriteCountsOnceWhileALeaderStops() {
    var writes = new ArrayList<CompletableFuture<Saved>>();
    CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> shop.stop("n2"));
    for (int after = 0; after < 3; after += stopped.isDone() ? 1 : 0) {
      for (int i = 0; i < 200; i++) {
        writes.add(
            client.write(
                staff, Request.invoke(Shop.SELL, new Shop.Sell("many" + i % 10, 1, null))));
      }
      await(writes.get(writes.size() - 200));
    }

    assertThat(writes.stream().map(write -> await(write).action()).distinct())
        .hasSameSizeAs(writes);
    for (int i = 0; i < 10; i++) {
      assertThat(read("shop", "items", "many" + i).path("sold").asInt())
          .isEqualTo(writes.size() / 10);
    }
    ClusterStatus status = await(operator.status());
    assertThat(status.nodes())
        .extracting(ClusterStatus.Node::up)
        .containsExactly(true, false, true);
    assertThat(status.groups()).allMatch(group -> group.troubles().contains("n2: unreachable"));
  }

  @Test
  void aSessionCitesWhatItReadSoARepairAsksAboutItsWrite() {
    String rogue = shop.token("rogue", Role.AGENT);
    await(client.write(staff, Request.insert("shop", "items", "tea", json("{'price':1.10}"))));
    await(client.write(rogue, Request.set("shop", "items", "tea", json("{'price':99}"))));
    Session session = client.session(staff);
    assertThat(
            await(session.write(Request.invoke(Shop.QUOTE, new Shop.Quote(7, "tea"))))
                .answer(BigDecimal.class))
        .isEqualTo("99");
    await(session.write(Request.insert("shop", "items", "gift", json("{'price':120}"))));

    RepairView repair = repair("rogue");

    assertThat(read("sales", "quotes", "7")).hasToString("{\"amount\":1.10}");
    assertThat(read("shop", "items", "gift").path("price").asInt()).isEqualTo(120);
    assertThat(
            repair.partitions().stream()
                .flatMap(share -> share.tally().actions().values().stream())
                .mapToLong(Tally.Actions::awaitingDecision)
                .sum())
        .isEqualTo(1);
    assertThatThrownBy(() -> await(client.write(rogue, Request.delete("shop", "items", "tea"))))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REVOKED));
    assertThatThrownBy(() -> await(client.get(rogue, Request.get("shop", "items", "tea"))))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REVOKED));
  }

  @Test
  void revokingAGrantUndoesOnlyWhatWasDoneUnderIt() {
    Grants.Grant first =
        await(client.delegate(staff, new Grants.Delegate("helper", "shop:write", 600)));
    Grants.Grant second = await(client.delegate(staff, new Grants.Delegate("helper", null, null)));
    await(client.write(staff, Request.invoke(Shop.SELL, new Shop.Sell("granted", 1, null))));
    await(
        client.write(first.token(), Request.invoke(Shop.SELL, new Shop.Sell("granted", 10, null))));
    await(
        client.write(
            second.token(), Request.invoke(Shop.SELL, new Shop.Sell("granted", 100, null))));

    repair(first.id());

    assertThat(read("shop", "items", "granted").path("sold").asInt()).isEqualTo(101);
  }

  @Test
  void oneBadRequestSpoilsNoOtherInItsBatch() {
    var broken = client.write(staff, Request.invoke("shop", "sell", "{\"item\":\"mixed\"}\n{}"));
    var unknown = client.write(staff, Request.invoke("nowhere", "sell", "{}"));
    var stranger =
        client.write("nonsense", Request.invoke(Shop.SELL, new Shop.Sell("mixed", 1, null)));
    var odd =
        client.write(
            staff, Request.insert("shop", "items", "odd", json("{'note':'\\ud800 😀\\n'}")));
    var good =
        client.write(
            staff, Request.invoke("shop", "sell", "{\n  \"item\": \"mixed\",\n  \"count\": 5\n}"));

    assertThatThrownBy(() -> await(broken)).hasMessageContaining("one object");
    assertThatThrownBy(() -> await(unknown)).hasMessageContaining("no service nowhere");
    assertThatThrownBy(() -> await(stranger)).hasMessageContaining("token is malformed");
    await(good);
    await(odd);
    assertThat(read("shop", "items", "mixed").path("sold").asInt()).isEqualTo(5);
    assertThat(read("shop", "items", "odd").path("note").asText()).isEqualTo("\ud800 😀\n");
  }

  @Test
  void aSessionsSaveWritesWhatDiffersFromItsOwnLastEdit() {
    await(
        client.write(
            staff, Request.insert("shop", "items", "twice", json("{'price':1,'note':'open'}"))));
    Session session = client.session(staff);
    ObjectNode row =
        requireNonNull(await(session.get(Request.get("shop", "items", "twice"))).fields());
    await(
        session.write(
            Request.save("shop", "items", "twice", row.put("note", "held").put("price", 2))));
    await(client.write(staff, Request.set("shop", "items", "twice", json("{'price':3}"))));
    await(session.get(Request.get("shop", "items", "twice", "note")));

    await(session.write(Request.save("shop", "items", "twice", row.put("note", "open"))));

    assertThat(read("shop", "items", "twice").path("note").asText()).isEqualTo("open");
    assertThat(read("shop", "items", "twice").path("price").asInt()).isEqualTo(3);
  }

  @Test
  void aSaveDoesNotTakeBackASet() {
    await(client.write(staff, Request.insert("shop", "items", "set", json("{'price':1}"))));
    Session session = client.session(staff);
    ObjectNode row =
        requireNonNull(await(session.get(Request.get("shop", "items", "set"))).fields());
    await(session.write(Request.set("shop", "items", "set", json("{'price':2}"))));
    await(client.write(staff, Request.set("shop", "items", "set", json("{'price':7}"))));

    await(session.write(Request.save("shop", "items", "set", row.put("note", "new"))));

    assertThat(read("shop", "items", "set").path("price").asInt()).isEqualTo(7);
    assertThat(read("shop", "items", "set").path("note").asText()).isEqualTo("new");
  }

  @Test
  void aSessionReadsAndSavesOneRowManyTimes() {
    await(client.write(staff, Request.insert("shop", "items", "loop", json("{'price':0}"))));
    Session session = client.session(staff);
    for (int price = 1; price <= 260; price++) {
      ObjectNode row =
          requireNonNull(await(session.get(Request.get("shop", "items", "loop"))).fields());
      await(session.write(Request.save("shop", "items", "loop", row.put("price", price))));
    }
    assertThat(read("shop", "items", "loop").path("price").asInt()).isEqualTo(260);
  }

  @Test
  void aSessionCitesEachOfManyValuesThatItHasReadOfOneRow() {
    Session session = client.session(shop.token("poller", Role.STAFF));
    Request.Get get = Request.get("shop", "items", "polled");
    for (int price = 0; price < Limits.RECEIPTS + 10; price++) {
      String author =
          price == 3 || price == 2
              ? shop.token(price == 3 ? "blip" : "other-blip", Role.AGENT)
              : staff;
      await(
          client.write(
              author, Request.upsert("shop", "items", "polled", json("{'price':" + price + "}"))));
      await(session.get(get));
    }
    Request.Write payOut = Request.upsert("sales", "quotes", "paid", json("{'amount':3}"));
    await(session.write(Request.upsert("shop", "items", "slip", json("{}"))));
    Saved paid = await(session.write(payOut));
    var slip = Orders.Target.of("poller").only(null, null, "slip");
    awaitDone(await(operator.revoke(new Orders.Revoke(List.of(slip), "a test", true))));
    await(operator.unblock("poller", "a test"));
    assertThat(questionsTo("poller")).isEmpty();

    repair("blip");

    assertThat(questionsTo("poller")).containsExactly(paid.action());
    assertThatThrownBy(() -> await(session.write(payOut)))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.STALE_RECEIPT));
    await(session.get(get));
    Saved reconsidered = await(session.write(payOut));

    String seen = bundleAsItStands();
    repair("other-blip");
    assertThat(bundleAsItStands()).isNotEqualTo(seen);
    assertThat(questionsTo("poller")).containsOnly(paid.action(), reconsidered.action());
    awaitDone(await(operator.reinstate("other-blip", "a test", true)));
    assertThat(bundleAsItStands()).isEqualTo(seen);
    assertThat(questionsTo("poller")).containsExactly(paid.action());

    awaitDone(await(operator.reinstate("blip", "a test", true)));
    List<ActionId> left = questionsTo("poller");
    assertThat(left).isSubsetOf(reconsidered.action());
    KnownBug.stillBreaks(() -> assertThat(left).isEmpty());
  }

  private static String bundleAsItStands() {
    return Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging)).stream()
        .flatMap(decision -> decision.reads().stream())
        .map(read -> String.valueOf(read.after()))
        .filter(answer -> answer.contains("wrongReads"))
        .findFirst()
        .orElseThrow();
  }

  private static List<ActionId> questionsTo(String principal) {
    return Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging)).stream()
        .map(Decision::action)
        .filter(action -> action != null && principal.equals(action.principal()))
        .map(action -> requireNonNull(action).id())
        .toList();
  }

  @Test
  void aFieldThatIsReadAgainAfterASaveIsComparedWithThatRead() {
    await(
        client.write(
            staff, Request.insert("shop", "items", "field", json("{'price':1,'note':''}"))));
    Session session = client.session(staff);
    await(session.get(Request.get("shop", "items", "field")));
    Request.Write two = Request.save("shop", "items", "field", json("{'price':2,'note':''}"));
    await(session.write(two));
    await(client.write(staff, Request.set("shop", "items", "field", json("{'price':3}"))));
    await(session.get(Request.get("shop", "items", "field", "price")));
    await(client.write(staff, Request.set("shop", "items", "field", json("{'price':4}"))));

    assertThatThrownBy(() -> await(session.write(two))).hasMessageContaining("different values");
    await(session.write(Request.save("shop", "items", "field", json("{'price':3,'note':'new'}"))));

    assertThat(read("shop", "items", "field")).isEqualTo(json("{'price':4,'note':'new','sold':0}"));
  }

  @Test
  void aRepeatedInsertChangesNoLaterSave() {
    Session session = client.session(staff);
    assertThat(priceAfterRepeating(session, session, "own")).isEqualTo(30);

    assertThat(priceAfterRepeating(client.session(staff), session, "anothers")).isEqualTo(30);
  }

  @Test
  void norDoesOneThatTheSessionHasTakenInBefore() {
    Session session = client.session(staff);
    await(client.write(staff, Request.insert("shop", "items", "anew2", json("{'price':10}"))));
    await(session.get(Request.get("shop", "items", "anew2")));
    await(session.write(Request.delete("shop", "items", "anew2")));
    Request.Write insert =
        Request.insert("shop", "items", "anew2", json("{'price':20}")).keyed("anew2");
    await(session.write(insert));
    await(session.write(Request.save("shop", "items", "anew2", json("{'price':25}"))));
    await(session.write(insert));
    await(client.write(staff, Request.set("shop", "items", "anew2", json("{'price':30}"))));
    await(session.write(Request.save("shop", "items", "anew2", json("{'price':25,'note':'x'}"))));

    assertThat(read("shop", "items", "anew2").path("price").asInt()).isEqualTo(30);
  }

  private static int priceAfterRepeating(Session first, Session session, String key) {
    Request.Write insert = Request.insert("shop", "items", key, json("{'price':10}")).keyed(key);
    await(first.write(insert));
    await(client.write(staff, Request.set("shop", "items", key, json("{'price':20}"))));
    ObjectNode row = requireNonNull(await(session.get(Request.get("shop", "items", key))).fields());
    await(session.write(insert));
    await(client.write(staff, Request.set("shop", "items", key, json("{'price':30}"))));
    await(session.write(Request.save("shop", "items", key, row.put("note", "checked"))));
    return read("shop", "items", key).path("price").asInt();
  }

  @Test
  void aSessionStillCitesAValueThatItHasReadAgain() {
    await(client.write(staff, Request.insert("shop", "items", "reread", json("{'price':10}"))));
    await(
        client.write(
            shop.token("dear", Role.AGENT),
            Request.set("shop", "items", "reread", json("{'price':99}"))));
    Session session = client.session(staff);
    Request.Get get = Request.get("shop", "items", "reread");
    ObjectNode first = requireNonNull(await(session.get(get)).fields());
    repair("dear");
    for (int i = 0; i < 5; i++) {
      await(session.get(get));
    }

    assertThatThrownBy(
            () ->
                await(
                    session.write(
                        Request.save("shop", "items", "reread", first.put("note", "fragile")))))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.STALE_RECEIPT));
    assertThat(session.receipts()).hasSize(6);

    ObjectNode again = requireNonNull(await(session.get(get)).fields());
    await(session.write(Request.save("shop", "items", "reread", again.put("note", "fragile"))));
    assertThat(read("shop", "items", "reread").path("price").asInt()).isEqualTo(10);
    assertThat(read("shop", "items", "reread").path("note").asText()).isEqualTo("fragile");
  }

  @Test
  void aSaveIsNotComparedWithARowThatItsSessionSawDeleted() {
    Session session = client.session(staff);
    var get = Request.get("shop", "items", "anew");
    var save = Request.save("shop", "items", "anew", json("{'price':1}"));
    await(session.write(Request.insert("shop", "items", "anew", json("{'price':1}"))));
    await(session.get(get));
    await(client.write(staff, Request.delete("shop", "items", "anew")));
    await(session.get(get));
    await(session.write(Request.insert("shop", "items", "anew", json("{'price':2}"))));

    assertThatThrownBy(() -> await(session.write(save))).hasMessageContaining("from reading it");

    await(session.get(get));
    await(session.write(save));
    assertThat(read("shop", "items", "anew").path("price").asInt()).isEqualTo(1);
  }

  @Test
  void norOnlyWithOneThatItsSessionHasReplaced() {
    Session session = client.session(staff);
    await(session.write(Request.insert("shop", "items", "replaced", json("{'price':1}"))));
    await(session.get(Request.get("shop", "items", "replaced")));
    await(session.write(Request.delete("shop", "items", "replaced")));
    await(session.write(Request.insert("shop", "items", "replaced", json("{'price':2}"))));

    await(session.write(Request.save("shop", "items", "replaced", json("{'price':1}"))));

    assertThat(read("shop", "items", "replaced").path("price").asInt()).isEqualTo(1);
  }
}
