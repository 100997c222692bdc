package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.attach.setup.Survey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Foreign tables are not recorded, but blocks cover them. */
class ForeignTablesTest extends OnPostgres {
  private static final String EVENTS =
      """
      create table events (id int) partition by range (id);
      alter default privileges revoke truncate on tables from public;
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
  void alsoItsTruncation_whereThatCanBeGranted() throws Exception {
    attach(EVENTS);
    shop.revoke("bot");
    assertThatThrownBy(() -> shop.as("bot", "truncate events")).hasMessageContaining("is revoked");

    if (isRelease15()) {
      for (String grant :
          List.of(
              "grant truncate on rest to bot",
              "grant all on all tables in schema public to clerk",
              "alter default privileges grant all on tables to clerk; create foreign table more (id"
                  + " int) server far")) {
        assertThatThrownBy(() -> shop.admin.script(grant)).hasMessageContaining("may truncate");
      }
      shop.admin.script(
          "grant select, insert, update, delete on all tables in schema public to clerk");
    } else {
      shop.admin.script("grant truncate on rest to bot");
    }
    assertThatThrownBy(() -> shop.as("bot", "truncate rest"))
        .hasMessageContaining(isRelease15() ? "permission denied" : "is revoked");
  }

  @Test
  void anEarlierGrantOfItIsAnObstacle_butStopsNoOtherGrant() throws Exception {
    attach(EVENTS + "; grant truncate on rest to bot");
    assumeTrue(isRelease15());
    assertThat(obstacles()).singleElement().asString().contains("bot may truncate");
    shop.admin.script("grant all on sink to clerk");

    shop.admin.script("revoke truncate on rest from bot");
    assertThat(obstacles()).isEmpty();
  }

  private List<String> obstacles() throws Exception {
    return Survey.of(shop.own(), List.of(), List.of()).obstacles();
  }

  private boolean isRelease15() throws Exception {
    return shop.admin.number("show server_version_num") < 160_000;
  }
}
