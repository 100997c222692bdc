package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.Catalog;
import dev.unpick.node.http.Schemas;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror against a real PostgreSQL. */
class MirrorTest extends MirrorFixture {
  @Test
  void everyTypeAndNameArrivesExactly() throws Exception {
    String tiny = "0." + "1".repeat(100);
    test.as("ann")
        .insert(
            THING,
            "a'\"\\{,}",
            Map.of(
                "select",
                "NULL 😀\n",
                "xmin",
                Long.MIN_VALUE,
                "Price",
                new BigDecimal("1.10"),
                "key",
                true,
                "photo-1",
                "AP8=",
                "sold",
                3));
    test.as("ann").insert(THING, "b", Map.of("Price", new BigDecimal("1E+3"), "select", ""));
    test.as("ann").insert(THING, "c", Map.of("Price", new BigDecimal(tiny)));
    for (String odd : List.of("\0", "\uFFFD", "\uFFFD0000", "\uD83D")) {
      test.as("ann").insert(THING, "z" + odd, Map.of());
    }

    mirror();

    assertThat(things())
        .map(row -> row.replace('"', '`').replace('\uFFFD', '?'))
        .containsExactly(
            "{`key`: true, `_key`: `a'\\`\\\\{,}`, `sold`: 3, `Price`: 1.10, `_xmin`:"
                + " -9223372036854775808, `select`: `NULL 😀\\n`, `photo-1`: `\\\\x00ff`}",
            "{`_key`: `b`, `sold`: 0, `Price`: 1000, `select`: ``}",
            "{`_key`: `c`, `sold`: 0, `Price`: " + tiny + "}",
            "{`_key`: `z?`, `sold`: 0}",
            "{`_key`: `z?0000`, `sold`: 0}",
            "{`_key`: `z?d83d`, `sold`: 0}",
            "{`_key`: `z?fffd0000`, `sold`: 0}");
  }

  @Test
  void aRepairArrivesAsItsChangedRowsAlone() throws Exception {
    for (String key : List.of("kept", "spoiled", "deleted")) {
      test.as("ann").insert(THING, key, Map.of("select", "right"));
    }
    mirror();
    List<String> right = things();
    test.as("bot").set(NOTE, "spoiled", "wrong");
    test.as("bot").delete(THING, "deleted");
    test.as("bot").insert(THING, "made", Map.of());
    assertThat(mirror()).isEqualTo(3);
    assertThat(things()).isNotEqualTo(right);

    test.revoke("bot");

    assertThat(mirror()).isEqualTo(3);
    assertThat(things()).isEqualTo(right);
  }

  @Test
  void anErasedKeysRowsAreDeleted_andNoRepairBringsThemBack() throws Exception {
    for (String key : List.of("ann", "ann/1", "bob")) {
      test.as("clerk").insert(THING, key, Map.of("select", "right"));
    }
    test.as("bot").set(NOTE, "ann", "wrong");
    mirror();

    test.erase(List.of("Shop"), "ann");
    test.revoke("bot");

    mirror();
    assertThat(things()).singleElement().asString().contains("bob");
  }

  @Test
  void whatWasMissedOrDroppedIsCopiedAgainAndWhatIsGoneIsDeleted() throws Exception {
    for (String key : List.of("a", "b", "c")) {
      test.as("ann").insert(THING, key, Map.of("select", key));
    }
    mirror();
    List<String> all = things();
    test.advance(Duration.ofHours(2));
    test.as("ann").delete(THING, "c");
    mirror();
    assertThat(things()).isEqualTo(all.subList(0, 2));

    for (String change :
        List.of(
            "alter table %s drop \"select\"",
            "alter table %s drop \"select\", add \"select\" text", "drop table %s")) {
      TestPostgres.run(database, change.formatted("\"Shop\".order"));
      mirror();
      assertThat(things()).isEqualTo(all.subList(0, 2));
    }

    test.as("ann").delete(THING, "b");
    mirror("Shop.secret");
    mirror();
    assertThat(things()).isEqualTo(all.subList(0, 1));
  }

  @Test
  void aNewFieldBecomesAColumnWithoutACopy() throws Exception {
    test.as("ann").insert(SECRET, "old", Map.of());
    mirror("Shop.secret");
    Table wider = Table.of("Shop", "secret");
    wider.counter("uses");
    test.deploy(
        Service.named("Shop").tables(THING, wider).build(),
        Service.named("later").tables(EXCLUDED).build());
    test.as("ann").insert(wider, "new", Map.of("uses", 2));
    test.as("ann").insert(THING, "unwanted", Map.of());

    assertThat(mirror("Shop.secret")).isEqualTo(1);
    assertThat(ask(database, "select _key || uses from \"Shop\".secret order by 1"))
        .containsExactly("new2", "old0");
    assertThat(ask(database, "select tablename from pg_tables where schemaname = 'Shop'"))
        .containsExactly("secret");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aColumnFromAReleaseThatNeverBecameActiveGetsItsRightType(int runs) throws Exception {
    Table canary = Table.of("Shop", "order");
    canary.counter("Price");
    canary.text("sold");
    var wrong =
        Schemas.describe(
            new Catalog()
                .add(Service.named("Shop").tables(canary).build(), 1)
                .serviceOrThrow("Shop"));
    var asked = new AtomicInteger();
    // The command asks first, and then its mirror.
    schema = () -> List.of(runs == 2 || asked.incrementAndGet() <= 2 ? wrong : described("Shop"));
    if (runs == 2) {
      mirror();
      schema = () -> List.of(described("Shop"));
    }
    test.as("ann").insert(THING, "tea", Map.of("Price", new BigDecimal("1.49")));

    mirror();

    assertThat(things()).singleElement().asString().contains("\"Price\": 1.49", "\"sold\": 0");
  }

  @Test
  void aNodeWithAnOlderSchemaMakesItLetGoOfNothing() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of());
    mirror();
    List<String> right = things();
    test.as("bot").set(NOTE, "tea", "bogus");
    test.as("bot").insert(SECRET, "bogus", Map.of());
    mirror();
    Schema.Service older =
        new Schema.Service(
            "Shop", 1, List.of(new Schema.Table("order", List.of(), false)), List.of());
    schema = () -> List.of(older);
    test.revoke("bot");

    assertThat(mirror()).isEqualTo(2);

    assertThat(things()).isEqualTo(right);
    assertThat(keys("secret")).isEmpty();
  }

  @Test
  void aMirrorThatNamesFewerTablesKeepsUpTheOthersUntilTheyAreDropped() throws Exception {
    test.as("bot").insert(THING, "bogus", Map.of());
    mirror("Shop.order");
    test.revoke("bot");

    mirror("Shop.secret");
    assertThat(keys("order")).isEmpty();

    sql("drop table \"Shop\".order");
    mirror("Shop.secret");
    assertThat(ask(database, "select tablename from pg_tables where schemaname = 'Shop'"))
        .containsExactly("secret");
  }

  @Test
  void aRefusedRowIsNamedAndHoldsUpNoOther_untilItOrTheConstraintIsPutRight() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of("select", "short"));
    mirror();
    sql("alter table \"Shop\".order add constraint brief check (length(\"select\") < 10)");
    String currentAt = "select current_at from unpick_mirror.services";
    List<String> before = ask(database, currentAt);
    test.as("bot").set(NOTE, "tea", "far too long");
    test.as("ann").insert(THING, "other", Map.of());

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.order tea");
    assertThat(keys("order")).containsExactly("other", "tea");
    assertThat(ask(database, currentAt)).isEqualTo(before);

    test.revoke("bot");
    mirror();
    assertThat(ask(database, currentAt)).isNotEqualTo(before);

    test.as("ann").set(NOTE, "tea", "long, and meant");
    assertThatThrownBy(this::mirror).hasMessageContaining("brief");
    sql("alter table \"Shop\".order drop constraint brief");
    mirror();
    assertThat(things().getLast()).contains("long, and meant");
  }

  @Test
  void aRunningMirrorFindsANewServiceAndADroppedTable() throws Exception {
    test.as("ann").insert(SECRET, "quiet", Map.of());
    test.as("ann").insert(EXCLUDED, "new", Map.of());
    try (var threads = Executors.newSingleThreadExecutor()) {
      var _ = threads.submit(() -> mirror(false));
      try {
        awaitRow("Shop", "secret");
        sql("drop table \"Shop\".secret");
        schema = () -> List.of(described("Shop"), described("later"));

        assertThat(awaitRow("Shop", "secret")).isEqualTo("quiet");
        assertThat(awaitRow("later", "excluded")).isEqualTo("new");
      } finally {
        threads.shutdownNow();
      }
    }
  }

  @Test
  void rowsThatOnlyTogetherMeetADeferredConstraintArrive() throws Exception {
    mirror();
    String link =
        "alter table \"Shop\".%s add foreign key (_key) references \"Shop\".%s initially deferred";
    sql(link.formatted("order", "secret"));
    sql(link.formatted("secret", "order"));
    test.as("ann").insert(THING, "pair", Map.of());
    test.as("ann").insert(SECRET, "pair", Map.of());

    assertThat(mirror()).isEqualTo(2);
    assertThat(keys("secret")).containsExactly("pair");
  }

  @Test
  void aCopyDeletesRowsUnderAForeignKey_andNamesOneThatMustStay() throws Exception {
    for (String key : List.of("pair", "held\0", "lone")) {
      test.as("bot").insert(THING, key, Map.of());
    }
    test.as("bot").insert(SECRET, "pair", Map.of());
    mirror();
    sql("alter table \"Shop\".secret add foreign key (_key) references \"Shop\".order");
    sql("create table notes (thing text collate \"C\" references \"Shop\".order)");
    sql("insert into notes select _key from \"Shop\".order where _key like 'held%'");
    test.advance(Duration.ofHours(2));
    test.revoke("bot");

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.order held");
    assertThat(keys("order")).singleElement().asString().startsWith("held");
    assertThat(keys("secret")).isEmpty();

    sql("delete from notes");
    mirror();
    assertThat(keys("order")).isEmpty();
  }

  @Test
  void aCopyDeletesNoRowWhoseChangeWasRefused() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of("select", "short"));
    test.as("ann").insert(SECRET, "tea", Map.of());
    mirror();
    sql("alter table \"Shop\".order add check (length(\"select\") < 10)");
    sql(
        "alter table \"Shop\".secret add foreign key (_key) references \"Shop\".order on delete"
            + " cascade");
    test.advance(Duration.ofHours(2));
    test.as("ann").set(NOTE, "tea", "far too long");

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.order tea");

    assertThat(keys("secret")).containsExactly("tea");
  }

  private void linkThingsToSecrets(String onDelete) throws Exception {
    test.as("ann").insert(SECRET, "old", Map.of());
    test.as("bot").insert(SECRET, "bogus", Map.of());
    test.as("ann").insert(THING, "tea", Map.of("select", "old"));
    test.as("bot").set(NOTE, "tea", "bogus");
    mirror();
    sql(
        "alter table \"Shop\".order add foreign key (\"select\") references \"Shop\".secret on"
            + " delete "
            + onDelete);
  }

  @Test
  void aRowThatMovesAwayFromADeletedParentKeepsItsOwnChildren() throws Exception {
    test.as("ann").insert(THING, "old", Map.of());
    test.as("bot").insert(THING, "bogus", Map.of());
    test.as("ann").insert(THING, "tea", Map.of("select", "old"));
    test.as("bot").set(NOTE, "tea", "bogus");
    test.as("ann").insert(THING, "leaf", Map.of("select", "tea"));
    mirror();
    sql(
        "alter table \"Shop\".order add foreign key (\"select\") references \"Shop\".order on"
            + " delete cascade");

    test.revoke("bot");
    mirror();

    assertThat(keys("order")).containsExactly("leaf", "old", "tea");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cascade", "set null"})
  void aDeletionWaitsWhileItWouldTakeAMirroredRowWithIt(String onDelete) throws Exception {
    linkThingsToSecrets(onDelete);
    List<String> before = things();
    test.as("ann").delete(SECRET, "bogus");

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.secret bogus");
    assertThat(things()).isEqualTo(before);

    test.as("ann").set(NOTE, "tea", "old");
    mirror();
    assertThat(keys("secret")).containsExactly("old");
    assertThat(keys("order")).containsExactly("tea");
  }

  @Test
  void aDeletedRowGivesUpItsUniqueValue_andCascadesToTheUsersOwnTable() throws Exception {
    test.as("ann").insert(THING, "b", Map.of("select", "one"));
    mirror();
    sql("create unique index on \"Shop\".order (\"select\")");
    sql(
        "create table notes (thing text collate \"C\" references \"Shop\".order on delete"
            + " cascade)");
    sql("insert into notes values ('b')");
    test.as("ann").insert(THING, "a", Map.of("select", "one"));
    test.as("ann").delete(THING, "b");

    mirror();

    assertThat(keys("order")).containsExactly("a");
    assertThat(ask(database, "select * from notes")).isEmpty();
  }

  @Test
  void overAThousandRowsThatPassTheirUniqueValuesRoundArrive() throws Exception {
    mirror();
    sql(
        """
        set unpick.mirror = 'on';
        create unique index on "Shop".order ("select");
        insert into "Shop".order (_key, _copy, "select")
          select n, copy, n from generate_series(0, 1099) n, unpick_mirror.services;
        insert into unpick_mirror.refused (service, name, reason, change)
          select 'Shop', 'order ' || n, 'duplicate', json_build_object(
            'table', 'order', 'key', n::text,
            'fields', json_build_object('select', ((n + 1) % 1100)::text))
          from generate_series(0, 1099) n
        """);

    mirror();

    assertThat(ask(database, "select \"select\" from \"Shop\".order where _key = '1099'"))
        .containsExactly("0");
  }

  @Test
  void rowsThatSwapValuesUnderAUniqueIndexArrive() throws Exception {
    test.as("ann").insert(THING, "a", Map.of("select", "one", "sold", 1));
    test.as("ann").insert(THING, "b", Map.of("select", "two", "sold", 2));
    mirror();
    sql("create unique index on \"Shop\".order (\"select\")");
    test.as("ann").set(NOTE, "a", "two");
    test.as("ann").set(NOTE, "b", "one");

    mirror();

    assertThat(ask(database, "select \"select\" || sold from \"Shop\".order order by _key"))
        .containsExactly("two1", "one2");
  }

  @Test
  void soDoTheyBesideARowThatIsRefusedForGood() throws Exception {
    test.as("ann").insert(THING, "a", Map.of("select", "one"));
    test.as("ann").insert(THING, "b", Map.of("select", "two"));
    mirror();
    sql("alter table \"Shop\".order add unique (\"select\"), add check (sold < 10)");
    test.as("ann").set(NOTE, "a", "two");
    test.as("ann").set(NOTE, "b", "one");
    test.as("ann").insert(THING, "c", Map.of("sold", 10));

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.order c");

    assertThat(ask(database, "select \"select\" from \"Shop\".order order by _key"))
        .containsExactly("two", "one");
  }

  @Test
  void theUsersOwnDefaultsTypesTriggersAndRulesStayAndHoldUpNothing() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of("xmin", 1));
    test.as("bot").insert(SECRET, "bogus", Map.of());
    mirror();
    sql(
        """
        set search_path = "Shop";
        alter table "order" alter _xmin set not null, alter _xmin set default 0,
          alter sold type numeric, add secrets integer default 0,
          add foreign key ("select") references secret on update cascade;
        create view things as select * from "order";
        create function tally() returns trigger language plpgsql as
          $$ begin update "Shop".order set secrets = secrets + 1; return null; end $$;
        create trigger tally after insert on secret for each row execute function tally();
        create table gone (key text);
        create rule note as on delete to secret do also insert into gone values (old._key)
        """);
    test.as("ann").insert(SECRET, "new", Map.of());
    test.revoke("bot");

    assertThat(mirror()).isEqualTo(2);

    assertThat(keys("secret")).containsExactly("new");
    assertThat(
            ask(
                database,
                "select key || secrets from \"Shop\".gone, (select secrets from \"Shop\".things)"
                    + " t"))
        .containsExactly("bogus1");
  }

  @Test
  void itOverwritesNeitherAnothersTableNorAnotherClustersRows() throws Exception {
    TestPostgres.run(database, "create schema \"Shop\"; create table \"Shop\".secret as select 7");
    assertThatThrownBy(this::mirror).hasMessageContaining("no mirror made it");
    assertThat(ask(database, "select * from \"Shop\".secret")).containsExactly("7");

    mirror("Shop.order");
    cluster = "staging";
    assertThatThrownBy(() -> mirror("Shop.order")).hasMessageContaining("not of staging");
    assertThatThrownBy(() -> mirror("Shop.orders")).hasMessageContaining("It reaches: Shop, ");
  }
}
