package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.setup.Installation;
import dev.unpick.postgres.Sql;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The recorded layouts follow what happens to the types of their columns. */
class MigrationsTest extends OnPostgres {
  private static final String WITH_ENUM =
      ITEMS + "create type state as enum ('new'); alter table items add state state";

  @Test
  void aColumnMayHaveTheRowTypeOfATableThatGrows() throws Exception {
    attach(ITEMS + "create table place (x int); alter table items add at place default '(1)'");
    shop.as("clerk", "update items set price = 3");

    shop.admin.script("alter table place add y int");
    shop.as("clerk", "update items set price = 4");
    shop.settle();

    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void anEnumMayGrowWhileAColumnIsBeingAdded() throws Exception {
    attach(WITH_ENUM);
    Sql one = shop.connect("test");
    Sql other = shop.connect("test");
    one.script("begin; alter table items add colour text");
    try (var threads = Executors.newSingleThreadExecutor()) {
      var grown = threads.submit(() -> other.run("alter type state add value 'old'"));
      while (!grown.isDone()
          && shop.admin.number("select count(*) from pg_locks where not granted") == 0) {
        Thread.sleep(10);
      }
      one.script("commit");
      grown.get();
    }

    assertThatABadPriceIsUndone();
  }

  @Test
  void aRestoreThatRenumbersTypesConvertsNothing() throws Exception {
    attach(WITH_ENUM);
    shop.as("bot", "update items set price = 249 where id = 1");
    shop.admin.script(
        "update unpick.layouts set oid = 1, body = jsonb_set(body, '{columns,4,type}', '99999')");

    Installation.install(shop.own(), "shop", List.of(), List.of());

    assertThatABadPriceIsUndone();
  }

  private void assertThatABadPriceIsUndone() throws Exception {
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.admin.texts("select price from items where id = 1")).containsExactly("2.50");
  }
}
