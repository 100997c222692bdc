package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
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
    return check();
  }

  private Report check() {
    return oracle().check();
  }

  private Oracle oracle() {
    List<Store> stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    return Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs());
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
  void aTakeBackThatOnlyTakesAHoldOver() {
    Table fees = Table.of("bank", "fees");
    Field<Long> fee = fees.integer("fee");
    Handler<Add> charge =
        Handler.of(
            add,
            2,
            (context, in) -> {
              long amount = context.row(fees, in.key()).get(fee);
              if (amount == 0) {
                throw new Rejection("It is free");
              }
              context.row(accounts, in.key()).upsert().add(balance, amount);
            });
    unpick.deploy(Service.named("bank").tables(accounts, fees).handler(charge).build());
    unpick.as("ann").insert(fees, "a", Map.of("fee", 0));
    unpick.as("first").set(fee, "a", 3L);
    unpick.as("second").set(fee, "a", 9L);
    unpick.as("ann").call(add, new Add("a", 0));
    unpick.revoke("second");
    RepairView holder = unpick.startRevoking("first");
    unpick.advance(Duration.ofSeconds(2));
    var again = List.of(new Ruling.Revoke("first", 1, Long.MAX_VALUE));
    unpick.finish(unpick.order(new Control.Revoke(unpick.author(), again, true)));

    unpick.stop(holder);

    assertThat(unpick.get(balance, "a")).isEqualTo(3);
    assertThat(check().examples()).isEmpty();
  }

  @Test
  void aKeepOfResultsThatWereWorkedOutWhileTheCodeWasMissing() {
    Table fees = Table.of("bank", "fees");
    Field<Long> fee = fees.integer("fee");
    Handler<Add> charge =
        Handler.of(
            add, 2, (it, in) -> it.row(accounts, "a").add(balance, it.row(fees, "a").get(fee)));
    unpick.deploy(Service.named("bank").tables(accounts, fees).handler(charge).build());
    Catalog release = unpick.cluster().catalog();
    Actor ann = unpick.as("ann");
    ann.insert(accounts, "a", Map.of());
    ann.insert(fees, "a", Map.of("fee", 3));
    unpick.as("bot").set(fee, "a", 9L);
    unpick.as("bot").set(balance, "a", 100L);
    ann.read(balance, "a");
    ann.call(add, new Add("a", 0));
    unpick.deploy(Service.named("bank").tables(accounts, fees).build());
    unpick.cluster().loseCode(release);
    long without = unpick.revoke("bot").id();
    unpick.cluster().keepCode(release);

    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(unpick.get(balance, "a")).isEqualTo(9);
    Oracle oracle =
        oracle()
            .withDeployments(
                (_, repair) ->
                    repair == without ? Oracle.Presence.MISSING : Oracle.Presence.LOADED);
    assertThat(oracle.check().examples()).isEmpty();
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
