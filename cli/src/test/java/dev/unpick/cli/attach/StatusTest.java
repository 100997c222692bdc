package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.Version;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.RepairText;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is shown is what the database has. */
class StatusTest extends OnPostgres {
  @ParameterizedTest
  @ValueSource(strings = {"send", "leave"})
  void aRefusedUndoIsNotShownAsMade(String answer) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter table items add constraint dear check (price > 3)");
    RepairView repair = shop.revoke("bot");
    assertThat(shop.refusals()).hasSize(1);
    assertShownAsMade(repair, false);

    shop.admin.script("alter table items drop constraint dear");
    shop.decide(answer, shop.asked("refused").getFirst(), "");
    assertShownAsMade(repair, answer.equals("send"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneThatTheDatabaseHasLost(boolean lost) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    RepairView repair = shop.revoke("bot");
    shop.admin.script(
        "delete from unpick.journal where last > 1; delete from unpick.steps where " + lost);
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
    }
    assertShownAsMade(repair, !lost);
    assertThat(shop.asked("failed-later")).hasSize(lost ? 1 : 0);
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    assertThat(shop.unpick.questions()).map(Question::id).doesNotContain("1:steps-lost:shop");
  }

  private void assertShownAsMade(RepairView repair, boolean made) {
    String summary = RepairText.summary(shop.inspect().summary(repair.id()));
    assertThat(summary.contains("250.00 -> 2.50")).as(summary).isEqualTo(made);
    assertThat(summary.contains("The database still has")).as(summary).isEqualTo(!made);
    Version write = history("1", "price").getFirst();
    assertThat(write.writes().isEmpty()).isEqualTo(made);
    assertThat(write.repairs().getLast().status() == Status.UNDONE).isEqualTo(made);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void anAbsentRowHasNoNumber(int earlierColumns) throws Exception {
    attach(
        ITEMS
            + "alter table items add c int; alter table items drop c;".repeat(earlierColumns)
            + "alter table items add n int");
    shop.as("clerk", "insert into items (id, n) values (3, 7)", "delete from items where id = 3");
    shop.settle();
    assertThat(
            history("3", "n").stream().flatMap(it -> it.writes().stream()).map(ChangeText::write))
        .containsExactly("shop.items 3 n: 7 -> (absent)", "shop.items 3 n: (absent) -> 7");
  }

  private List<Version> history(String key, String column) {
    return shop.inspect()
        .history(new CellName("shop", "items", key, column), new Paging(null, 10))
        .items();
  }

  @Test
  void aLostReinstatementIsAskedAbout() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    shop.admin.script("delete from unpick.journal where last > 2; delete from unpick.steps");
    assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    assertThat(shop.unpick.questions()).map(Question::id).contains("2:steps-lost:shop");
  }

  @Test
  void soIsALostUndoThatRelease050Made() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.requests =
        sync ->
            sync.reached() == null
                ? sync
                : Sync.undoing(sync.journal(), List.of(), sync.outcomes(), sync.room(), false);
    shop.revoke("bot");
    shop.admin.script("delete from unpick.journal where last > 1; delete from unpick.steps");
    assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    assertThat(shop.unpick.questions()).map(Question::id).contains("1:steps-lost:shop");
  }

  @Test
  void aRefusedUndoIsShownBesideAWriteThatIsAskedAbout() throws Exception {
    attach(
        "create table people (id int primary key); create table orders (who int references"
            + " people)");
    shop.as("bot", "insert into people values (1)");
    shop.as("clerk", "insert into orders values (1)");

    String summary = RepairText.summary(shop.inspect().summary(shop.revoke("bot").id()));

    assertThat(summary).contains("The database still has");
  }
}
