package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.exec.StatefulHandlerCheck;
import dev.unpick.core.exec.Watched;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A handler may read its rows in another order each time, as it does from a HashSet of its own
 * objects.
 */
final class UnorderedReadsTest {
  record Tab(String key) {}

  private final Table menu = Table.of("menu", "menu");
  private final Field<Long> price = menu.integer("price");
  private final Table line = Table.scannable("till", "line");
  private final Field<Long> count = line.integer("count");
  private final Endpoint<Tab> total = new Endpoint<>("till", "total", Tab.class, "key");

  /** Like the code of a jar that calls System.nanoTime(). */
  private final class Sum implements Handler.Body<Tab>, Watched {
    private final IntPredicate reverses;
    private final StatefulHandlerCheck bar = new StatefulHandlerCheck();
    private int runs;

    Sum(IntPredicate reverses) {
      this.reverses = reverses;
    }

    @Override
    public @Nullable Object run(Context context, Tab in) {
      List<Row> rows = context.scan(line, in.key() + "/", 10);
      boolean reversed = reverses.test(runs++);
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
    public StatefulHandlerCheck bar() {
      return bar;
    }
  }

  private TestCluster withTwoLines(Handler.Body<Tab> body) {
    var unpick =
        TestCluster.of(
            Service.named("menu").tables(menu).build(),
            Service.named("till").tables(line).handler(Handler.answering(total, 1, body)).build());
    Actor ann = unpick.as("ann");
    ann.insert(menu, "tea", Map.of("price", 7));
    ann.insert(line, "t/1", Map.of("count", 1));
    ann.insert(line, "t/2", Map.of("count", 2));
    return unpick;
  }

  @Test
  void aSumOverRowsInAnyOrderIsNotTakenForACache() {
    Actor ann = withTwoLines(new Sum(run -> run % 2 == 0)).as("ann");

    assertThat(ann.call(total, new Tab("t")).answer()).isEqualTo("21");

    assertThat(ann.call(total, new Tab("other")).answer()).isEqualTo("0");
  }

  @Test
  void norIsOneWhoseFirstOrderIsRare() {
    Actor ann = withTwoLines(new Sum(run -> run % 1000 == 0)).as("ann");

    assertThat(ann.call(total, new Tab("t")).answer()).isEqualTo("21");

    assertThat(ann.call(total, new Tab("other")).answer()).isEqualTo("0");
  }

  @Test
  void norIsItWhileThatActionAwaitsItsLookUp() {
    MemoryCluster cluster = withTwoLines(new Sum(run -> run == 0)).cluster();
    Group till = cluster.partitionOf("till", "t");
    till.submit(totalOf("t"), _ -> {});

    Reply meanwhile = cluster.call(till, totalOf("other"));

    assertThat(meanwhile)
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem().retryable()).isTrue());
    cluster.settle();
    assertThat(cluster.call(till, totalOf("other"))).isInstanceOf(Reply.Done.class);
  }

  @Test
  void norIfThatActionNeverComesToThoseCells() {
    TestCluster unpick = withTwoLines(new Sum(run -> run == 0));
    unpick.as("ann").delete(menu, "tea");
    Group till = unpick.cluster().partitionOf("till", "t");
    unpick.cluster().call(till, totalOf("t"));

    Reply afterwards = unpick.cluster().call(till, totalOf("other"));

    KnownBug.stillBreaks(() -> assertThat(afterwards).isInstanceOf(Reply.Done.class));
  }

  private static Command totalOf(String key) {
    return new Command.Invoke(Caller.of("ann"), "", "total", Json.write(new Tab(key)), List.of());
  }

  @Test
  void rowsHaveTheSameHashesInEachRun() {
    Actor ann =
        withTwoLines((context, in) -> context.scan(line, in.key() + "/", 10).hashCode()).as("ann");

    assertThat(ann.call(total, new Tab("t")).answer())
        .isEqualTo(ann.call(total, new Tab("t")).answer());
  }
}
