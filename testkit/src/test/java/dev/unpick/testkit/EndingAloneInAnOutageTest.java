package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.INVOICE;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.MOVE;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.STOCK;
import static dev.unpick.testkit.ShopAndBank.handler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The bank publishes a part of a repair without the shop, while an action in doubt waits for the
 * shop's counter. The shop comes back by a resume, so the bank ends that attempt alone.
 */
final class EndingAloneInAnOutageTest {
  private final Field<Long> note = Table.of("bank", "notes").integer("note");
  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final Group shop = unpick.cluster().group(1);

  private Catalog catalog() {
    Service shop =
        Service.named("shop")
            .tables(ORDERS)
            .handler(
                handler(MOVE, (it, in) -> it.row(ORDERS, in.key()).add(STOCK, in.number()))
                    .writes(STOCK))
            .build();
    Service bank =
        Service.named("bank")
            .tables(ACCOUNTS, note.table())
            .handler(
                handler(INVOICE, (it, in) -> it.row(ACCOUNTS, in.key()).set(LIMIT, in.number()))
                    .writes(LIMIT))
            .build();
    return new Catalog().add(shop, 1).add(bank, 1);
  }

  @Test
  void anEarlierDecisionStaysListed() {
    Actor ann = unpick.as("ann");
    ann.insert(ORDERS, "tea", Map.of("stock", 10));
    ann.insert(ACCOUNTS, "tea", Map.of());
    ann.insert(note.table(), "jam", Map.of("note", 1));
    unpick.as("second").set(note, "jam", 2L);
    unpick.as("first").call(MOVE, new In("tea", 1));
    unpick.as("second").call(MOVE, new In("tea", 1));
    unpick.as("second").call(MOVE, new In("tea", -1));
    ann.read(STOCK, "tea");
    ann.call(INVOICE, new In("tea", 11));
    unpick.revoke("first");
    assertThat(unpick.decisions()).hasSize(1);

    Group.Point start = shop.point();
    Network.Hold questions = unpick.cluster().network().hold((from, to) -> from == 2 && to == 1);
    unpick.startRevoking("second");
    unpick.cluster().timeline().runFor(Duration.ofMillis(100));
    shop.resumeFrom(start);
    questions.drop();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(unpick.get(note, "jam")).isEqualTo(1);
    shop.start();
    unpick.advance(Duration.ofSeconds(6));

    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN)).hasSize(1);
  }
}
