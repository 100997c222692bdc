package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work in a row that refers to a wrong one awaits a decision. */
class ParentsTest extends OnPostgres {
  private static final String LINES =
      "create table lines (id int primary key, item int references items);";

  @Test
  void theParentMayBePartitioned() throws Exception {
    attach(
        "create table items (id int primary key, price int) partition by range (id); create table"
            + " rest partition of items default; insert into items values (1, 10)");
    shop.admin.script(LINES);
    shop.as("bot", BAD_PRICE, "insert into items values (2, 1); insert into lines values (2, 2)");
    shop.as("clerk", "insert into lines values (1, 1)");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,10)");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theWorkMayEndTheReference() throws Exception {
    attach(ITEMS + LINES + "insert into lines values (1, 1), (2, 1)");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "delete from lines where id = 1", "update lines set item = null");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(2);
  }

  @Test
  void theParentMayBeTheLastOfMany() throws Exception {
    attach(
        ITEMS
            + LINES
            + IntStream.range(0, 21)
                .mapToObj(n -> "add c" + n + " text")
                .collect(joining(", ", "alter table items ", "")));
    shop.as("clerk", "insert into items select generate_series(3, 700)");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines select id, id from items order by id desc");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theWorkMayCommitAfterTheUndo() throws Exception {
    attach(ITEMS + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "begin", "insert into lines values (1, 1)");
    shop.revoke("bot");
    shop.as("clerk", "insert into lines values (2, 2)", "commit");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theForeignKeyMayComeAfterTheWrongWrite() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.admin.script(LINES);
    shop.as("clerk", "insert into lines values (1, 1)");

    shop.revoke("bot");

    assertThat(shop.asked("wrong-row")).hasSize(1);
  }
}
