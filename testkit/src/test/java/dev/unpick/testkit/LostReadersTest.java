package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A partition keeps a value, and loses only its note of who has cited that. */
final class LostReadersTest {
  private final Table items = Table.of("list", "items");
  private final Field<Long> price = items.integer("price");
  private final Table quotes = Table.of("sales", "quotes");
  private final Field<Long> total = quotes.integer("total");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("list").tables(items).build(), 1)
              .add(Service.named("sales").tables(quotes).build(), 1),
          Settings.defaults("test"));

  @Test
  void theReaderIsToldOfARepair_thoughTheTwoHaveNotSpokenSince() {
    Group list = unpick.cluster().group(1);
    unpick.as("ann").insert(items, "tea", Map.of("price", 5));
    unpick.as("bot").set(price, "tea", 1L);
    var receipt = unpick.as("ann").readRow(items, "tea", "price").receipt();
    unpick.advance(Duration.ofSeconds(1));
    unpick.as("ann").insert(items, "salt", Map.of("price", 2));
    unpick.advance(Duration.ofSeconds(1));
    unpick.as("ann").insert(items, "rice", Map.of("price", 3));
    Group.Point point = list.point();
    ActionId quote =
        unpick.as("ann").cite(receipt).insert(quotes, "q", Map.of(total.name(), 1)).action();

    Network.Hold cut = unpick.cluster().network().hold((from, to) -> from != 0 && to != 0);
    list.resumeFrom(point);
    list.start();
    unpick.advance(Duration.ofSeconds(5));
    unpick.startRevoking("bot");
    unpick.advance(Duration.ofSeconds(5));
    cut.drop();
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.get(price, "tea")).isEqualTo(5);
    assertThat(unpick.status(quote)).contains(Status.AWAITING_DECISION);
  }
}
