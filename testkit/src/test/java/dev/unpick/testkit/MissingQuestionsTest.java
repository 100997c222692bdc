package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A repair does nothing unasked that rests on a wrong read, or that never happened. */
final class MissingQuestionsTest {
  record Sale(String key, long price) {}

  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final Field<Long> stock = item.counter("stock");
  private final Field<String> state = item.text("state");
  private final Field<String> depot = item.text("depot");
  private final Field<Long> total = item.integer("total");
  private final Table seen = Table.of("shop", "seen");
  private final Endpoint<Sale> confirm = new Endpoint<>("shop", "confirm", Sale.class, "key");
  private final Endpoint<Sale> scan = new Endpoint<>("shop", "scan", Sale.class, "key");
  private final Endpoint<Sale> arrive = new Endpoint<>("shop", "arrive", Sale.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(item, seen)
              .independent(state, price)
              .handler(Handler.of(confirm, 1, this::confirm))
              .handler(
                  Handler.of(
                      scan,
                      1,
                      (context, in) ->
                          context.call(
                              "it", arrive, new Sale(context.row(item, in.key()).get(depot), 0))))
              .handler(
                  Handler.of(
                          arrive,
                          1,
                          (Context context, Sale in) -> context.row(seen, in.key()).insert())
                      .fact())
              .build());
  private final Actor bot = unpick.as("bot");
  private final Actor clerk = unpick.as("clerk");

  MissingQuestionsTest() {
    clerk.insert(item, "tea", Map.of("price", 5, "stock", 100, "depot", "leeds"));
  }

  private void confirm(Context context, Sale in) {
    Row row = context.row(item, in.key());
    if (row.atLeast(stock, 1)) {
      row.set(total, in.price());
    } else {
      row.set(state, "back-ordered");
    }
  }

  private void assertAsked(Doubt.Cause cause) {
    assertThat(unpick.decisions()).extracting(each -> each.doubt().cause()).containsExactly(cause);
  }

  @Test
  void aReplayThatDoesMoreThanWasIndependentOfItsCitationIsAskedAbout() {
    bot.set(price, "tea", 99_999L);
    bot.set(stock, "tea", 0L);
    clerk.call(confirm, new Sale("tea", requireNonNull(clerk.read(price, "tea"))));

    unpick.revoke("bot");

    assertThat(unpick.get(total, "tea")).isNull();
    assertAsked(Doubt.Cause.CITED_READ_CHANGED);
  }

  @Test
  void aRowWithoutFieldsKeepsItsCitations() {
    bot.set(price, "tea", 1L);
    clerk.read(price, "tea");
    clerk.insert(seen, "tea", Map.of());

    unpick.revoke("bot");

    assertAsked(Doubt.Cause.CITED_READ_CHANGED);
  }

  @Test
  void aFactThatOnlyAReplayCallsIsNotRecordedUntilSomebodySaysSo() {
    bot.set(depot, "tea", "york");
    clerk.call(scan, new Sale("tea", 0));

    unpick.revoke("bot");

    assertThat(unpick.exists(seen, "leeds")).isFalse();
    assertAsked(Doubt.Cause.FACT_CHANGED);
    unpick.decide(unpick.decisions().getFirst().replace(new Sale("leeds", 0)));
    assertThat(unpick.exists(seen, "leeds")).isTrue();
  }

  @Test
  void aKeptInsertKeepsTheZeroThatItGaveACounter() {
    bot.delete(item, "tea");
    clerk.insert(item, "tea", Map.of("price", 6, "stock", 0));
    unpick.revoke("bot");

    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(unpick.get(stock, "tea")).isZero();
    assertThat(unpick.get(depot, "tea")).isEqualTo("leeds");
  }
}
