package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 dropped a call that found no handler. Only a person has it run. */
final class GivenUpCallTest {
  record Post(String key, long amount) {}

  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final Table ledger = Table.of("books", "ledger");
  private final Field<Long> total = ledger.counter("total");
  private final Endpoint<Post> sell = new Endpoint<>("shop", "sell", Post.class, "key");
  private final Endpoint<Post> post = new Endpoint<>("books", "post", Post.class, "key");
  private final Service shop =
      Service.named("shop")
          .tables(item)
          .handler(
              Handler.of(
                  sell,
                  1,
                  (context, in) ->
                      context.call(
                          "it", post, new Post("ann", context.row(item, in.key()).get(price)))))
          .build();

  @Test
  void aRepairThatChangesItsInputAsksAgain() {
    var unpick = TestCluster.of(shop, Service.named("books").tables(ledger).build());
    unpick.as("ann").insert(item, "tea", Map.of("price", 10));
    unpick.as("bot").set(price, "tea", 70L);
    unpick.as("ann").call(sell, new Post("tea", 0));
    unpick.advance(Duration.ofHours(1));
    assertThat(unpick.decisions()).hasSize(1);
    Group books = unpick.cluster().partitionOf("books", "ann");
    books.stop(0);
    byte[] key = {Tables.Meta.RELEASES};
    Releases releases = Releases.CODEC.decode(requireNonNull(books.store().get(Spaces.META, key)));
    var put =
        new Batch.Put(
            Spaces.META,
            key,
            Releases.CODEC.encode(new Releases(releases.activations(), books.wallClock())));
    long last = books.store().lastBatch();
    books.commit(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
    unpick.deploy(
        shop,
        Service.named("books")
            .tables(ledger)
            .handler(
                Handler.of(
                    post,
                    1,
                    (context, in) ->
                        context.row(ledger, in.key()).upsert().add(total, in.amount())))
            .build());

    unpick.revoke("bot");

    assertThat(unpick.exists(ledger, "ann")).isFalse();
    assertThat(unpick.decisions())
        .extracting(each -> each.doubt().cause())
        .containsExactly(Doubt.Cause.CALL_FAILED);
    unpick.decide(Ruling.Verdict.run(unpick.decisions().getFirst().action(), books.wallClock()));
    assertThat(unpick.get(total, "ann")).isEqualTo(10);
  }
}
