package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A write that may rest on a read which a repair has changed is saved, and asked about. */
final class OvertakenReadTest {
  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final Table quote = Table.of("sales", "quote");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop").tables(item).build(), Service.named("sales").tables(quote).build());

  private Receipt repairedRead() {
    unpick.as("ann").insert(item, "tea", Map.of("price", 450));
    unpick.as("bot").set(price, "tea", 1L);
    Receipt read = unpick.as("agent").readRow(item, "tea").receipt();
    unpick.revoke("bot");
    return read.overtaken();
  }

  private ActionId write(Receipt read) {
    return unpick.as("agent").cite(read).insert(quote, "q", Map.of()).action();
  }

  @Test
  void itsQuestionOutlastsAnOutageOfTheCoordinatorAndARestart() {
    Receipt read = repairedRead();
    unpick.settleAfterEachWrite(false);
    unpick.cluster().coordinator().stop(0);
    ActionId action = write(read);
    unpick.cluster().partitionOf("sales", "q").restart();
    unpick.cluster().coordinator().start();
    unpick.settle();

    assertThat(unpick.exists(quote, "q")).isTrue();
    assertThat(unpick.decisions())
        .singleElement()
        .satisfies(it -> assertThat(it.doubt().cause()).isEqualTo(Doubt.Cause.MAYBE_STALE));
    Inspector inspector = unpick.cluster().inspector(Viewer.operator("olga"));
    assertThat(unpick.repairs())
        .flatMap(it -> inspector.decided(it.id(), Paging.first(10)).items())
        .hasSize(1);

    unpick.decide(new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0));
    assertThat(unpick.exists(quote, "q")).isFalse();
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void noAgeOfThatReadRefusesIt() {
    Receipt read = repairedRead();
    unpick.advance(Duration.ofDays(2));

    write(read);

    assertThat(unpick.decisions()).hasSize(1);
  }
}
