package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.exec.Watched;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A handler may read its rows in another order each time, as it does from a HashSet of them. */
final class UnorderedReadsTest {
  record Tab(String key) {}

  private final Table menu = Table.of("menu", "menu");
  private final Field<Long> price = menu.integer("price");
  private final Table line = Table.scannable("till", "line");
  private final Field<Long> count = line.integer("count");
  private final Endpoint<Tab> total = new Endpoint<>("till", "total", Tab.class, "key");
  private final List<String> bars = new ArrayList<>();

  /** Like the code of a jar that calls System.nanoTime(). */
  private final class Sum implements Handler.Body<Tab>, Watched {
    private boolean reversed;

    @Override
    public @Nullable Object run(Context context, Tab in) {
      List<Row> rows = context.scan(line, in.key() + "/", 10);
      reversed = !reversed;
      long sum = 0;
      for (Row row : reversed ? rows.reversed() : rows) {
        sum += row.get(count) * context.lookUp(menu, "tea").get(price);
      }
      return sum;
    }

    @Override
    public void pause() {}

    @Override
    public void resume() {}

    @Override
    public boolean mayKeepState() {
      return true;
    }

    @Override
    public void bar(String reason) {
      bars.add(reason);
    }
  }

  @Test
  void aSumOverRowsInAnyOrderIsNotTakenForACache() {
    var unpick =
        TestCluster.of(
            Service.named("menu").tables(menu).build(),
            Service.named("till")
                .tables(line)
                .handler(Handler.answering(total, 1, new Sum()))
                .build());
    Actor ann = unpick.as("ann");
    ann.insert(menu, "tea", Map.of("price", 7));
    ann.insert(line, "t/1", Map.of("count", 1));
    ann.insert(line, "t/2", Map.of("count", 2));

    assertThat(ann.call(total, new Tab("t")).answer()).isEqualTo("21");

    assertThat(bars).isEmpty();
  }
}
