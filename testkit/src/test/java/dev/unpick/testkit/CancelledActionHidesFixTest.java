package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An action that no longer counts must not use up the pairing that finds a fix by hand. */
final class CancelledActionHidesFixTest {
  record Move(String key, long amount) {}

  private final Table bin = Table.of("store", "bin");
  private final Field<Long> stock = bin.counter("stock");
  private final Endpoint<Move> move = new Endpoint<>("store", "move", Move.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("store")
              .tables(bin)
              .handler(
                  Handler.of(move, 1, (it, in) -> it.row(bin, in.key()).add(stock, in.amount())))
              .build());

  private void add(String principal, long amount) {
    unpick.as(principal).call(move, new Move("a", amount));
  }

  @Test
  void theFixIsAskedAbout() {
    unpick.as("ann").insert(bin, "a", Map.of("stock", 100));
    add("bot", 5);
    add("other", -5);
    unpick.revoke("other");
    add("clerk", -5);

    unpick.revoke("bot");

    assertThat(unpick.get(stock, "a")).isEqualTo(95);
    KnownBug.stillBreaks(() -> assertThat(unpick.decisions()).hasSize(1));
  }
}
