package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.Item;
import dev.unpick.examples.tpcc.Schema.Order;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Schema.Stock;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.model.api.RepairView;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import dev.unpick.sdk.Field;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Repairs TPC-C while its terminals keep working. The result must satisfy the oracle and the
 * consistency conditions, and match a twin that ran the same terminals and never had the agent.
 */
class TpccRepairTest {
  private static final long SEED = Long.getLong("tpcc.seed", 1);
  private static final int BEFORE = 1200;
  private static final int DURING = 300;

  private final Terminals damaged = new Terminals(SEED);
  private final Terminals twin = new Terminals(SEED);

  @Test
  void anAgentCorruptsItemPrices() {
    var random = new Random(SEED);
    for (int step = 0; step < BEFORE; step++) {
      if (step > BEFORE / 4 && step % 10 == 0) {
        Actor agent = damaged.unpick.as("agent");
        String item = key(1 + random.nextInt(Terminals.ITEMS));
        agent.set(Item.PRICE, item, Objects.requireNonNull(agent.read(Item.PRICE, item)) * 3);
      }
      stepBoth();
    }

    repairUnderLoad();
  }

  /** Every later order of a district gets another number, and other orders get delivered. */
  @Test
  void anAgentRunsATerminalOfItsOwn() {
    for (int step = 0; step < BEFORE; step++) {
      if (step % 12 == 0) {
        damaged.step("agent", false);
        twin.step("agent", true);
      }
      stepBoth();
    }

    repairUnderLoad();
  }

  @Test
  void theConditionsNoticeOneWrongCell() {
    IntStream.range(0, 200).forEach(_ -> damaged.step("clerk", false));
    damaged.unpick.as("agent").set(Customer.BALANCE, key(1, 1, 1), 1L);

    assertThat(damaged.brokenConditions())
        .containsExactly(
            "Condition 10 fails in " + key(1, 1, 1), "Condition 12 fails in " + key(1, 1, 1));
  }

  private void stepBoth() {
    damaged.step("clerk", false);
    twin.step("clerk", false);
  }

  private void repairUnderLoad() {
    assertThat(damaged.column(Customer.BALANCE)).isNotEqualTo(twin.column(Customer.BALANCE));
    TestCluster unpick = damaged.unpick;

    RepairView started = unpick.startRevoking("agent");
    IntStream.range(0, DURING).forEach(_ -> stepBoth());
    RepairView repair = unpick.finish(started);

    MemoryCluster cluster = unpick.cluster();
    var stores = cluster.partitions().stream().map(Group::store).toList();
    Report report = Oracle.of(cluster.catalog(), stores, List.of(repair)).thoroughly().check();
    assertThat(report.errors()).as("%s", report).isZero();
    assertThat(unpick.decisions()).isEmpty();
    assertThat(report.changedActions()).isGreaterThan(300);
    assertThat(damaged.brokenConditions()).isEmpty();
    for (Field<Long> field :
        List.of(
            Item.PRICE,
            OrderLine.ITEM,
            OrderLine.AMOUNT,
            Order.CARRIER,
            Customer.BALANCE,
            Stock.QUANTITY,
            Warehouse.YEAR_TO_DATE)) {
      assertThat(damaged.column(field).equals(twin.column(field))).as("%s", field).isTrue();
    }
  }
}
