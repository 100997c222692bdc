package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testsupport.KnownBug;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rules have summed the erased rows, and sent them to a service that charges cards. */
class ErasureWithRulesTest extends WithRules {
  @BeforeEach
  void overcharge() throws Exception {
    open();
    shop.as("bot", ShopSql.triplePrice("tea"));
    orderAndBill("secret", "tea", "jam");
    orderAndBill("bob", "tea", "jam");
    shop.settle();
  }

  private Erasure erase(String key, String... places) throws SQLException {
    long id = shop.unpick.startErasing(List.of(places), key).id();
    shop.settle();
    assertThat(shop.unpick.erasure(id).refused()).isEmpty();
    return shop.unpick.erasure(id);
  }

  @Test
  void onlyTheOthersAreRefunded_andOnItsDateNothingIsLeft() throws Exception {
    long id = erase("secret", "shop.orders", "shop.lines:ord", "shop.bills", "billing").id();
    shop.revoke("bot");
    var shown =
        List.of(
            shop.inspect().decisions(DecisionFilter.OPEN, Paging.first(100)),
            shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100)),
            shop.unpick.questions().stream().map(shop.unpick::listed).toList());
    assertThat(Json.write(shown)).contains("bob").doesNotContain("secret");
    keepAll();
    assertThat(shop.rows("bills")).containsExactly("(bob,bob,bob,150)");
    assertThat(paid()).isEqualTo(Map.of("secret", 350L, "bob", 150L));

    shop.unpick.questions().forEach(shop.unpick::close);
    shop.unpick.advanceTo(shop.unpick.erasure(id).goneMicros());
    assertThat(shop.unpick.placesOf("secret")).isEmpty();
  }

  @Test
  void aSumGoesOnWithoutItsErasedRows() throws Exception {
    erase("jam", "shop.lines:sku");
    run("web", ShopSql.oneMore("bob"));
    assertThat(total("bob")).isEqualTo("600");

    shop.revoke("bot");
    keepAll();
    assertThat(total("bob")).isEqualTo("200");
  }

  @Test
  void aBillThatWaitsDoesNotBringItsCustomerBackIntoAService() throws Exception {
    orderAndBill("ann", "jam");
    shop.unpick.startErasing(List.of("shop.bills:customer", "billing"), "ann");
    shop.unpick.advance(Duration.ofSeconds(3));
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(paid()).containsEntry("ann", 50L);
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isFalse();

    run("biller", ShopSql.bill("ann"));
    shop.settle();
    assertThat(shop.unpick.get(Billing.TOTAL, "ann/ann")).as("a later one").isEqualTo(50);
  }

  record Bill(String order) {}

  record Credit(String customer) {}

  @Test
  void norIfItsHandlerWorksOutWhoSheIs() throws Exception {
    Table accounts = Table.of("billing", "accounts");
    Field<Long> points = accounts.counter("points");
    var bill = new Endpoint<>("billing", "bill", Bill.class, "order");
    var credit = new Endpoint<>("billing", "credit", Credit.class, "customer");
    Service billing =
        Service.named("billing")
            .tables(accounts)
            .handler(
                Handler.of(
                    bill,
                    1,
                    (it, in) -> it.call("credit", credit, new Credit(in.order().substring(0, 3)))))
            .handler(
                Handler.of(
                    credit, 1, (it, in) -> it.row(accounts, in.customer()).upsert().add(points, 1)))
            .build();
    shop.close();
    var catalog =
        new Catalog().add(Attached.service("shop", List.of("billing.bill")), 1).add(billing, 2);
    shop =
        new Shop(
            server.newDatabase(),
            "create table bills (id text primary key, customer text)",
            "test",
            catalog);
    install("send: {bills: {to: billing.bill, input: {order: id}}}");

    shop.as("clerk", "insert into bills values ('ann-1', 'ann'), ('bob-1', 'bob')");
    shop.unpick.startErasing(List.of("shop.bills:customer", "billing"), "ann");
    shop.unpick.advance(Duration.ofSeconds(3));
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(shop.unpick.get(points, "bob")).isOne();
    assertThat(shop.unpick.exists(accounts, "ann")).isFalse();
  }

  @Test
  void norIfTheOrderNamesOnlyTheService() throws Exception {
    orderAndBill("ann", "jam");
    shop.unpick.erase(List.of("billing"), "ann");
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(paid()).containsEntry("ann", 50L);
    boolean isBack = shop.unpick.exists(Billing.INVOICES, "ann/ann");
    KnownBug.stillBreaks(() -> assertThat(isBack).isFalse());
  }

  @Test
  void norBehindOtherOrders_norThroughARepair() throws Exception {
    orderAndBill("ann", "tea");
    orderAndBill("cy", "tea");
    shop.unpick.startErasing(List.of("shop.bills:customer", "billing"), "secret");
    shop.unpick.startErasing(List.of("billing"), "dee");
    shop.unpick.startErasing(List.of("shop.bills:customer", "billing"), "ann");
    shop.unpick.advance(Duration.ofSeconds(3));
    orderAndBill("dee", "tea");
    shop.unpick.cluster().groups().forEach(Group::restart);
    shop.unpick.advance(Duration.ofSeconds(3));
    shop.restartAdapter();
    shop.settle();
    shop.revoke("bot");
    keepAll();
    assertThat(paid()).containsAllEntriesOf(Map.of("ann", 300L, "cy", 100L, "dee", 100L));
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isFalse();
    assertThat(shop.unpick.get(Billing.TOTAL, "cy/cy")).isEqualTo(100);
    assertThat(shop.unpick.get(Billing.TOTAL, "dee/dee")).isEqualTo(100);
  }

  @Test
  void aKeyIsUsedAgainThoughTheDatabasesPartitionHasMissedItsErasure() throws Exception {
    Group attached = shop.unpick.cluster().partitionOf("shop", "");
    attached.stop(0);
    assertThat(shop.unpick.erase(List.of("billing"), "ann").state())
        .isEqualTo(Erasure.State.ERASED);
    shop.unpick.cluster().coordinator().stop(0);
    attached.start();
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));

    orderAndBill("ann", "jam");
    long now = attached.wallClock();
    shop.redate("to_timestamp(?::numeric / 1e6)", now);
    shop.restartAdapter();
    shop.feed();
    shop.unpick.cluster().coordinator().start();
    shop.settle();
    shop.unpick.settle();
    assertThat(paid()).containsEntry("ann", 50L);
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isTrue();
  }

  @Test
  void aKeyIsUsedAgainWhileAnothersErasureWaitsForTheDatabase() throws Exception {
    shop.unpick.startErasing(List.of("shop.bills:customer"), "secret");
    shop.unpick.startErasing(List.of("billing"), "ann");
    shop.unpick.advance(Duration.ofSeconds(3));
    orderAndBill("ann", "jam");
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(paid()).containsEntry("ann", 50L);
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isTrue();
  }

  @Test
  void aBillThatWaitsIsChargedBeforeItIsErased() throws Exception {
    long id =
        shop.unpick
            .startErasing(List.of("shop.orders", "shop.lines:ord", "shop.bills"), "ann")
            .id();
    shop.unpick.advance(Duration.ofSeconds(3));
    orderAndBill("ann", "jam");
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();

    assertThat(shop.unpick.erasure(id).rows()).isEqualTo(3);
    assertThat(paid()).containsEntry("ann", 50L);
    assertThat(shop.rows("unpick.unreported")).isEmpty();
    assertThat(Json.write(shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100))))
        .doesNotContain("\"ann");
    assertThat(shop.faults()).isEmpty();
  }
}
