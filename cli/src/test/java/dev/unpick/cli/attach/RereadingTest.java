package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.attach.Sync;
import dev.unpick.testkit.Group;
import dev.unpick.testsupport.KnownBug;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A journal that another cluster, or a history that is lost, has read before. */
class RereadingTest extends WithRules {
  @BeforeEach
  void openShop() throws Exception {
    open();
  }

  private void takeOver() throws SQLException {
    shop.close();
    shop = new Shop(shop, catalog());
  }

  private List<Group.Point> backUp() throws SQLException {
    shop.settle();
    return shop.unpick.cluster().groups().stream().map(Group::point).toList();
  }

  private void restore(List<Group.Point> backup) {
    List<Group> groups = shop.unpick.cluster().groups();
    groups.forEach(group -> group.resumeFrom(backup.get(group.number())));
    groups.forEach(Group::start);
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
  }

  private long chargesAskedAbout() {
    return shop.asked("outcome-unknown").stream().filter(it -> it.id().contains("card")).count();
  }

  private void redate(int minutesAhead) throws SQLException {
    shop.redate("?::timestamptz", shop.unpick.now().plusSeconds(60L * minutesAhead).toString());
  }

  /** As the release that kept no reader left it. */
  private void upgradeFromFormat4() throws Exception {
    shop.admin.script("drop table unpick.reading; update unpick.installation set format = 4");
    Installation.require(shop.admin, "shop").upgrade(shop.own());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeOverAsksAboutWhatWasRead_andChargesWhatWasNot(boolean upgraded) throws Exception {
    orderAndBill("read", "tea");
    shop.settle();
    orderAndBill("waiting", "jam");
    if (upgraded) {
      upgradeFromFormat4();
    }
    takeOver();
    orderAndBill("later", "jam");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("waiting", 50L, "later", 50L));
    assertThat(chargesAskedAbout()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasPackedAndNotReportedIsChargedUnaskedByTheSameCluster(boolean upgraded)
      throws Exception {
    orderAndBill("a", "tea");
    shop.settle();
    orderAndBill("b", "jam");
    shop.requests =
        _ -> {
          throw new IllegalStateException("Killed");
        };
    assertThatThrownBy(shop::feed).hasMessage("Killed");
    shop.requests = sync -> sync;
    if (upgraded) {
      upgradeFromFormat4();
    }
    shop.restartAdapter();
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("a", 100L, "b", 50L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBillInARestoredDatabasesInboxIsAskedAbout(boolean takenOver) throws Exception {
    List<Group.Point> backup = backUp();
    orderAndBill("read", "jam");
    redate(-15);
    // A restored database has another start than the one that wrote its inbox.
    shop.admin.script(
        """
        create table unpick.copied_inbox as table unpick.inbox;
        update unpick.copied_inbox set boot = boot - interval '1 hour';
        create table unpick.copied_journal as table unpick.journal;
        create table unpick.copied_reading as table unpick.reading
        """);
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("read", 50L));
    shop.admin.script(
        """
        delete from unpick.journal; insert into unpick.journal table unpick.copied_journal;
        delete from unpick.reading; insert into unpick.reading table unpick.copied_reading;
        insert into unpick.inbox table unpick.copied_inbox
        """);
    if (takenOver) {
      // Simulated clusters start at the same time, and so have the same claim.
      shop.admin.run("update unpick.reading set claim = claim - 1");
      takeOver();
    } else {
      restore(backup);
      shop.restartAdapter();
    }
    orderAndBill("later", "jam");
    shop.settle();
    assertThat(chargesAskedAbout()).isOne();
    assertThat(paid())
        .isEqualTo(takenOver ? Map.of("later", 50L) : Map.of("read", 50L, "later", 50L));
  }

  /** The earlier cluster may have charged it, in a time that the database has lost since. */
  @Test
  void soIsOneThatIsPreparedAndCommitsLater() throws Exception {
    run("web", order("held", "jam"));
    shop.settle();
    shop.as("clerk", "begin", ShopSql.bill("held"), "prepare transaction 'held'");
    takeOver();
    shop.restartAdapter();
    shop.as("clerk", "commit prepared 'held'");
    orderAndBill("later", "jam");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("later", 50L));
    assertThat(chargesAskedAbout()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneInACopyOnTheSameServer(boolean isFromBeforeAnyAdapter) throws Exception {
    orderAndBill("copied", "jam");
    // Simulated clusters start at the same time, and so have the same claim.
    shop.admin.run(
        "update unpick.reading set claim = " + (isFromBeforeAnyAdapter ? "null" : "claim - 1"));
    // A dump that is loaded gives it another file too.
    shop.admin.script("vacuum full unpick.installation");
    takeOver();
    assertThat(paid()).isEmpty();
    orderAndBill("later", "jam");
    takeOver();
    assertThat(paid()).isEqualTo(Map.of("later", 50L));
    assertThat(chargesAskedAbout()).isOne();
  }

  @Test
  void aBillThatIsReadAgainStaysOnItsSideOfAServicesErasure() throws Exception {
    List<Group.Point> backup = backUp();
    run("web", order("old", "jam") + order("new", "tea"));
    run("biller", "insert into bills values ('old', 'ann', 'old', 50)");
    redate(0);
    shop.settle();
    shop.unpick.advance(Duration.ofMinutes(1));
    shop.unpick.erase(List.of("billing"), "ann");
    run("biller", "insert into bills values ('new', 'ann', 'new', 100)");
    redate(-15);
    shop.settle();
    shop.unpick.settle();
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/old")).isFalse();

    // The coordinator keeps the order, and has it repeated.
    for (Group group : shop.unpick.cluster().partitions()) {
      group.resumeFrom(backup.get(group.number()));
      group.start();
    }
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(shop.unpick.get(Billing.TOTAL, "ann/new")).isEqualTo(100);
    assertThat(paid()).isEqualTo(Map.of("ann", 150L));
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/old")).isFalse();
  }

  @Test
  void aNewInstallationsBillComesAfterAnErasureThatARestoreRepeats() throws Exception {
    List<Group.Point> backup = backUp();
    shop.unpick.startErasing(List.of("shop.bills:customer", "billing"), "ann");
    shop.settle();
    for (Group group : shop.unpick.cluster().partitions()) {
      group.resumeFrom(backup.get(group.number()));
      group.start();
    }
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    Installation.remove(shop.own());
    shop.sync(Sync.detaching());
    install(ShopSql.RULES);
    orderAndBill("ann", "jam");
    shop.restartAdapter();
    shop.settle();
    shop.unpick.settle();
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isTrue();
  }

  @Test
  void aTakeOverLeavesAnErasedCustomerOutOfAService() throws Exception {
    orderAndBill("ann", "jam");
    shop.settle();
    shop.unpick.startErasing(List.of("shop.orders", "shop.lines:ord", "billing"), "ann");
    shop.settle();
    assertThat(shop.unpick.exists(Billing.INVOICES, "ann/ann")).isFalse();

    takeOver();
    shop.unpick.settle();
    boolean isBack = shop.unpick.exists(Billing.INVOICES, "ann/ann");
    KnownBug.stillBreaks(() -> assertThat(isBack).isFalse());
  }

  @Test
  void aTakeOverDoesNotBringAnUndonePriceBack() throws Exception {
    shop.as("bot", BAD_TEA);
    shop.revoke("bot");
    takeOver();
    orderAndBill("a", "tea");
    shop.settle();
    assertThat(total("a")).isEqualTo("100");
    assertThat(paid()).isEqualTo(Map.of("a", 100L));
  }

  @Test
  void norDoesItRefundAgainWhenTheRevocationIsGivenAgain() throws Exception {
    shop.as("bot", BAD_TEA);
    orderAndBill("a", "tea");
    shop.settle();
    shop.revoke("bot");
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("a", 100L));

    takeOver();
    for (var asked : shop.asked("outcome-unknown")) {
      shop.decide("happened", asked, "");
    }
    shop.revoke("bot");
    for (var asked : shop.asked("wrong-row")) {
      shop.decide("keep", asked, "");
    }
    shop.unpick.settle();
    assertThat(paid()).isEmpty();
    assertThat(total("a")).isEqualTo("100");
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, -15})
  void theDatabasesClockDoesNotSayWhatARestoreRepeats(int minutesAhead) throws Exception {
    List<Group.Point> backup = backUp();
    orderAndBill("before", "jam");
    redate(minutesAhead);
    shop.settle();
    restore(backup);
    shop.restartAdapter();
    orderAndBill("after", "jam");
    redate(minutesAhead);
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("before", 50L, "after", 50L));
    assertThat(chargesAskedAbout()).isOne();
  }

  @Test
  void anAdapterThatOutlivesARestoreReportsNothingUntilItHasStartedAgain() throws Exception {
    List<Group.Point> backup = backUp();
    orderAndBill("a", "jam");
    // The partition records the bill, and the adapter never hears so.
    shop.network =
        state -> {
          throw new IllegalStateException("Cut off");
        };
    shop.unpick.cluster().timeline().runFor(Duration.ofMinutes(1));
    assertThatThrownBy(shop::feed).hasMessage("Cut off");
    shop.network = state -> state;
    shop.unpick.settle();
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
    restore(backup);

    assertThatThrownBy(shop::feed).hasMessageContaining("has lost history");
    shop.restartAdapter();
    shop.settle();
    assertThat(shop.unpick.get(Billing.TOTAL, "a/a")).isEqualTo(50);
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
  }

  @Test
  void nothingIsRecordedAfterADetachmentUntilAnAdapterStarts() throws Exception {
    shop.settle();
    orderAndBill("a", "jam");
    shop.sync(Sync.detaching());
    assertThatThrownBy(shop::feed).hasMessageContaining("has been detached");
    shop.restartAdapter();
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
  }
}
