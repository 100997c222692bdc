package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Foreign tables are not recorded, but blocks cover them. */
class ForeignTablesTest extends OnPostgres {
  private static final String EVENTS =
      """
      create table events (id int) partition by range (id);
      create table sink (id int) partition by list (id);
      create unlogged table first_sink partition of sink for values in (1);
      create unlogged table other_sink partition of sink default;
      create extension postgres_fdw;
      do $$ begin execute format(
        'create server far foreign data wrapper postgres_fdw options (host %L, port %L, dbname %L)',
        '127.0.0.1', inet_server_port(), current_database()); end $$;
      create user mapping for public server far options (user 'clerk', password_required 'false');
      create foreign table rest partition of events default server far options (table_name 'sink')
      """;

  @Test
  void aDeleteHitsOnlyItsOwnRow_thoughRemotePartitionsShareAddresses() throws Exception {
    attach(EVENTS);
    shop.as("clerk", "insert into events values (1), (2)");

    shop.as("clerk", "delete from events where id = 1");

    assertThat(shop.admin.texts("select id from sink")).containsExactly("2");
  }

  @Test
  void aBlockCoversEveryWayToOne() throws Exception {
    attach(EVENTS);
    shop.revoke("bot");
    shop.admin.script(
        """
        create table above (id int) partition by range (id);
        alter table above attach partition events default;
        create table elder (id int);
        create foreign table heir () inherits (elder) server far options (table_name 'sink');
        alter table above disable trigger all;
        do $$ declare name text; begin
          for name in select tgname from pg_trigger where tgrelid = 'events'::regclass loop
            execute format('drop trigger %I on events', name);
          end loop; end $$
        """);

    assertThat(shop.connect("clerk").run("insert into events values (1)")).isOne();
    for (String table : List.of("rest", "events", "above", "elder")) {
      for (String write :
          List.of("insert into T values (2)", "update T set id = 2", "delete from T")) {
        assertThatThrownBy(() -> shop.as("bot", write.replace("T", table)))
            .hasMessageContaining("is revoked");
      }
    }
  }

  @Test
  void alsoItsTruncation() throws Exception {
    attach(EVENTS);
    shop.revoke("bot");

    KnownBug.Demand truncating =
        () ->
            assertThatThrownBy(() -> shop.as("bot", "truncate rest"))
                .hasMessageContaining("is revoked");
    if (shop.admin.number("show server_version_num") < 160_000) {
      KnownBug.stillBreaks(truncating);
    } else {
      truncating.check();
    }
  }
}
