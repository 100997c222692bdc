package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Limits;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Right repairs of kinds that the simulator's services never need. */
final class RareRulesTest {
  record Add(String key, long amount) {}

  private final Table accounts = Table.of("bank", "accounts");
  private final Field<Long> balance = accounts.counter("balance");
  private final Endpoint<Add> add = new Endpoint<>("bank", "add", Add.class, "key");
  private final Service bank = bankWith(accounts);
  private final TestCluster unpick = TestCluster.of(bank);

  private Service bankWith(Table... tables) {
    return Service.named("bank")
        .tables(tables)
        .handler(
            Handler.of(
                add, 1, (context, in) -> context.row(accounts, in.key()).add(balance, in.amount())))
        .build();
  }

  private Report repairAndCheck() {
    unpick.revoke("bot");
    List<Store> stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    return Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check();
  }

  @Test
  void anAddThatWouldLeaveTheRangeOfItsCounter() {
    unpick.as("ann").insert(accounts, "a", Map.of("balance", Limits.COUNTER));
    unpick.as("bot").call(add, new Add("a", -Limits.COUNTER));
    unpick.as("ann").call(add, new Add("a", Limits.COUNTER));
    unpick.as("ann").call(add, new Add("a", -Limits.COUNTER));

    Report report = repairAndCheck();

    assertThat(report.examples()).isEmpty();
    assertThat(report.decisions()).isOne();
  }

  @Test
  void anEditOfATableThatWasRolledBack() {
    Table notes = Table.of("bank", "notes");
    notes.text("text");
    unpick.deploy(bankWith(accounts, notes));
    unpick.as("bot").insert(notes, "a", Map.of());
    unpick.as("ann").upsert(notes, "a", Map.of("text", "mine"));
    unpick.deploy(bank);

    Report report = repairAndCheck();

    assertThat(report.examples()).isEmpty();
    assertThat(report.changedActions()).isEqualTo(2);
  }
}
