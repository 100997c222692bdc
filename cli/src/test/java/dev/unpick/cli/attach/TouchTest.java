package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.rules.RuleFile;
import dev.unpick.attach.rules.RuleSet;
import dev.unpick.attach.setup.Installation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a table hear of an undo. */
class TouchTest extends OnPostgres {
  private static String stamped(String type, String parts) {
    return """
    create table items (id int primary key, price int, at %s not null default now()) %s;
    insert into items values (1, 1), (2, 2), (3, 3);
    create table lines (id int primary key, item int references items);
    create function stamp() returns trigger language plpgsql as 'begin new.at = clock_timestamp(); return new; end';
    create trigger stamp before update on items for each row execute function stamp();
    """
        .formatted(type, parts);
  }

  @ParameterizedTest
  @CsvSource({
    "timestamptz, '', false",
    "timestamp, '', true",
    "timestamptz, partition by range (id); create table part partition of items default, false"
  })
  void oneThatPollsATimestampGetsTheRightRows(String type, String parts, boolean late)
      throws Exception {
    String url = server.newDatabase();
    shop = new Shop(url, "set timezone = 'UTC';" + stamped(type, parts));
    if (!late) {
      install("shop", "--db", url, "--touch", "items.at");
    }
    shop.as("bot", "set timezone = 'UTC'", BAD_PRICE, "delete from items where id = 2");
    install("shop", "--db", url, "--touch", "items.at");
    String polled = shop.admin.texts("select clock_timestamp()").getFirst();

    shop.revoke("bot");

    assertThat(
            shop.admin.texts(
                "select price from items where at > ?::timestamptz order by id", polled))
        .containsExactly("1", "2");
    shop.as("clerk", "insert into lines values (1, 1)", "update items set price = price * 2");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void theColumnMayBeRenamed_andCanBeGivenUp() throws Exception {
    String url = server.newDatabase();
    shop = new Shop(url, ITEMS + "alter table items add at timestamptz");
    install("shop", "--db", url, "--touch", "items.at");
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter table items rename at to changed; alter table items rename to goods");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select price from goods where changed is not null"))
        .containsExactly("2.50");

    install("shop", "--db", url, "--no-touch", "goods.changed");
    shop.as("clerk", "update goods set changed = null");
    shop.revoke("clerk");
    assertThat(shop.admin.number("select count(changed) from goods")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"at", "items.none", "items.price", "log.at", "days.at"})
  void aColumnThatCannotBeTouchedIsNamed(String column) throws Exception {
    attach(ITEMS + "create table log (at timestamp); create table days (at timestamp primary key)");
    String touch = "select unpick.touch('%s', true);".formatted(column);

    assertThatThrownBy(() -> Installation.install(shop.own(), "shop", List.of(), List.of(), touch))
        .hasMessageContainingAll(column, "touch");
  }

  @Test
  void aTriggerThatIsAlwaysEnabledHearsOfADeletedRowToo() throws Exception {
    String url = server.newDatabase();
    shop =
        new Shop(
            url,
            ITEMS
                + """
                create table news (what text, id int);
                create function tell() returns trigger language plpgsql as $$
                  begin insert into public.news values (tg_op, coalesce(new.id, old.id)); return null; end $$;
                create trigger tell after insert or update or delete on items for each row execute function tell();
                alter table items enable always trigger tell
                """);
    install("shop", "--db", url, "--exclude", "news");
    shop.as("bot", "insert into items values (3)");

    shop.revoke("bot");

    assertThat(shop.rows("news")).containsExactly("(DELETE,3)", "(INSERT,3)");
  }

  @Test
  void soIsOneThatARuleUses() throws Exception {
    attach(stamped("timestamptz", "") + "alter table lines add at timestamptz");
    RuleFile file = RuleFile.parse("derive: {lines.at: items.at}".getBytes(UTF_8));
    String both =
        "select unpick.touch('items.at', true);"
            + RuleSet.compile(shop.own(), file, List.of(), () -> null).script();

    assertThatThrownBy(() -> Installation.install(shop.own(), "shop", List.of(), List.of(), both))
        .hasMessageContainingAll("items", "touched");
  }
}
