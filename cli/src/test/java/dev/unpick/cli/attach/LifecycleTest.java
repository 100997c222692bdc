package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Sync;
import dev.unpick.testkit.Group;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database that goes on while Unpick is restored, or while it or a table is not followed. */
class LifecycleTest extends OnPostgres {
  @Test
  void anUndoIsNotTakenForOneThatARestoreHasLost() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    List<Group.Point> backup = backUp();
    shop.revoke("bot");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    restore(backup);

    shop.revoke("bot");
    shop.decide("send", shop.asked("maybe-sent").getFirst(), "");

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @Test
  void aBlockThatARestoreHasLostIsListedWithItsUndos_andEndsWithThatQuestion() throws Exception {
    attach(ITEMS);
    shop.as("clerk", BAD_PRICE);
    List<Group.Point> backup = backUp();
    shop.revoke("clerk");

    restore(backup);

    assertThatThrownBy(() -> shop.as("clerk", BAD_PRICE)).hasMessageContaining("is revoked");
    Question loss = shop.unpick.questions().getFirst();
    assertThat(Json.write(shop.unpick.listed(loss)))
        .contains("refuses clerk", "that is not on record, in items");
    shop.unpick.close(loss);
    shop.settle();

    shop.as("clerk", "delete from items");
    assertThat(shop.rows("items")).isEmpty();
  }

  @Test
  void orWithAnUnblockingOnceItIsOrderedAgain() throws Exception {
    attach(ITEMS);
    List<Group.Point> backup = backUp();
    shop.revoke("clerk");
    restore(backup);
    shop.revoke("clerk");
    shop.order(new Control.Reinstate(shop.unpick.author(), "clerk", true));

    shop.as("clerk", "delete from items");
    assertThat(shop.rows("items")).isEmpty();
  }

  @Test
  void aDatabaseThatWasGivenUpIsWaitedForOnceItIsBack() throws Exception {
    attach(ITEMS);
    shop.sync(Sync.detaching());
    shop.restartAdapter();
    shop.settle();

    RepairView repair = shop.unpick.startRevoking("bot");
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(shop.unpick.show(repair).notBlocked()).contains("shop/0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatIsRecordedAgainStartsFromWhatItHolds(boolean unlogged) throws Exception {
    attach(ITEMS);
    shop.as("clerk", "update items set note = 'a'");
    shop.admin.script(unlogged ? "alter table items set unlogged" : "select");
    Installation.install(shop.own(), "shop", List.of(), unlogged ? List.of() : List.of("items"));
    shop.admin.script("alter table items drop stock; update items set price = 3");
    shop.admin.script("alter table items set logged");
    Installation.install(shop.own(), "shop", List.of(), List.of());

    shop.as("clerk", "update items set note = 'b'");
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");

    assertThat(shop.rows("items")).contains("(1,3.00,b)");
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void addingOrRenamingAnEnumsValueMakesNoRowWrong() throws Exception {
    attach(
        ITEMS + "create type state as enum ('new'); alter table items add s state default 'new'");
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter type state add value 'old'");
    shop.revoke("bot");

    shop.admin.script("alter type state rename value 'new' to 'fresh'");
    shop.as("clerk", "update items set note = 'a'");
    shop.settle();

    assertThat(shop.rows("items")).contains("(1,2.50,100,a,fresh)");
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void anUndoThatIsLostBeforeItIsReportedIsMissed() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.unpick.startRevoking("bot");
    shop.feed();
    shop.feed();
    shop.undo();
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    shop.admin.script(
        "delete from unpick.inbox; delete from unpick.small_entries; delete from unpick.journal"
            + " where last > 1");
    assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
  }

  @Test
  void aDroppedTableDoesNotShadowOneThatARestoreGaveItsOid() throws Exception {
    attach(ITEMS);
    shop.admin.script("create table retired (id int); drop table retired");
    shop.settle();
    shop.admin.script("update unpick.layouts set rel = 'items'");
    shop.restartAdapter();
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @Test
  void installingAgainKeepsWhatIsNotTakenAwayByName() throws Exception {
    String url = server.newDatabase();
    shop = new Shop(url, ITEMS);
    install("shop", "--db", url, "--exclude", "items");
    install("shop", "--db", url);
    assertThat(shop.admin.texts("select pools || excluded from unpick.installation"))
        .containsExactly("{pool,items}");
    install("shop", "--db", url, "--include", "items", "--no-pool", "pool", "--pool", "clerk");
    assertThat(shop.admin.texts("select pools || excluded from unpick.installation"))
        .containsExactly("{clerk}");
  }

  private List<Group.Point> backUp() throws SQLException {
    shop.settle();
    return IntStream.range(0, 3).mapToObj(n -> shop.unpick.cluster().group(n).point()).toList();
  }

  private void restore(List<Group.Point> backup) throws SQLException {
    for (int n = 0; n < backup.size(); n++) {
      shop.unpick.cluster().group(n).resumeFrom(backup.get(n));
    }
    IntStream.range(0, backup.size()).forEach(n -> shop.unpick.cluster().group(n).start());
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    shop.restartAdapter();
    shop.settle();
  }

  /**
   * The database has undone the bot's price, a clerk has seen that, and Unpick has no such order.
   */
  private void writeAfterALostUndo() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    List<Group.Point> backup = backUp();
    shop.revoke("bot");
    restore(backup);
    shop.as("clerk", "update items set note = 'a' where id = 1");
    shop.settle();
    assertThat(shop.rows("items")).contains("(1,2.50,100,a)");
  }

  private void closeTheLoss() throws SQLException {
    shop.unpick.questions().stream()
        .filter(it -> it.kind() == Question.Kind.HISTORY_LOST)
        .forEach(shop.unpick::close);
    shop.settle();
  }

  @Test
  void anUndoThatOnlyTheDatabaseStillKnowsOfMakesNoRowWrong() throws Exception {
    writeAfterALostUndo();
    assertThat(shop.asked("wrong-row")).isEmpty();

    shop.revoke("bot");
    shop.decide("send", shop.asked("maybe-sent").getFirst(), "");
    closeTheLoss();
    assertThat(shop.asked("wrong-row")).isEmpty();

    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.asked("wrong-row")).as("once the bot's price is right").hasSize(1);
  }

  @Test
  void unlessTheLossIsClosedWithoutThatOrder() throws Exception {
    writeAfterALostUndo();
    closeTheLoss();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void orTheWriteAlsoMetARowThatARepairHasFoundWrong() throws Exception {
    writeAfterALostUndo();
    shop.as("pool", "update items set price = 320 where id = 2");
    RepairView repair = shop.unpick.startRevoking("pool");
    shop.feed();
    shop.unpick.await(repair, RepairView.State.DONE);
    shop.as("clerk", "update items set note = 'b'");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }
}
