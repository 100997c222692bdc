package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.postgres.Sql;
import dev.unpick.testkit.Group;
import dev.unpick.verify.DatabaseCheck;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttachedErasureTest extends OnPostgres {
  @BeforeEach
  void open() throws Exception {
    attach(
        """
        create table customers (id int primary key, email text unique, visits int default 0);
        create table contacts (id int primary key, customer int, phone text);
        create table carts (id int primary key, email text references customers (email) on delete cascade, note text);
        create table orders (id int primary key, customer int references customers);
        """);
    shop.as(
        "clerk",
        "insert into customers values (7, 'secret@a'), (8, 'other@a')",
        "insert into contacts values (1, 7, 'secret 1'), (2, 7, 'secret 2'), (3, 8, 'other 3')",
        "insert into carts values (1, 'secret@a', 'secret cart'), (2, 'other@a', 'other cart')");
    shop.settle();
  }

  private Erasure erase(String key, String... tables) throws SQLException {
    long id = shop.unpick.startErasing(List.of(tables), key).id();
    shop.settle();
    return shop.unpick.erasure(id);
  }

  private String journal() throws SQLException, IOException {
    var chunks = new ArrayList<byte[]>();
    shop.admin.forEach("select body from unpick.journal", row -> chunks.add(row.getBytes(1)));
    var text = new StringBuilder();
    for (byte[] chunk : chunks) {
      try (var plain = new InflaterInputStream(new ByteArrayInputStream(chunk))) {
        text.append(new String(plain.readAllBytes(), ISO_8859_1));
      }
    }
    return text.toString();
  }

  private void assertAllAgree() throws SQLException {
    assertThat(shop.faults()).isEmpty();
    assertThat(shop.inspect().decisionGroups(DecisionFilter.OPEN)).isEmpty();
    var copy = shop.copy();
    long last = shop.unpick.repairs().getFirst().id();
    assertThat(Shop.verify(copy, last, List.of(DatabaseCheck.of(copy, shop.own()))).examples())
        .isEmpty();
  }

  @Test
  void theRowsGoWithWhatCascades_fromTheTablesTheJournalAndTheHistory() throws Exception {
    assertThat(journal()).contains("secret");
    Erasure done = erase("007", "shop.customers", "shop.contacts:customer");

    assertThat(done.state()).isEqualTo(Erasure.State.ERASED);
    assertThat(done.rows()).isEqualTo(4);
    assertThat(done.refused()).isEmpty();
    assertThat(shop.rows("contacts")).containsExactly("(3,8,\"other 3\")");
    assertThat(journal()).doesNotContain("secret").contains("other cart");
    assertThat(Json.write(shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100))))
        .doesNotContain("secret")
        .contains("other cart");
    assertThat(
            Json.write(
                shop.inspect()
                    .history(new CellName("shop", "contacts", "1", null), Paging.first(100))))
        .doesNotContain("secret");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void noUndoBringsBackWhatAnAgentHadDeletedBefore_butItsOtherWorkIsUndone() throws Exception {
    shop.as("bot", "delete from contacts where id in (1, 3)", "update customers set visits = 5");
    erase("7", "shop.customers", "shop.contacts:customer");
    shop.revoke("bot");

    assertThat(shop.rows("contacts")).containsExactly("(3,8,\"other 3\")");
    assertThat(shop.rows("customers")).containsExactly("(8,other@a,0)");
    assertAllAgree();
  }

  @Test
  void norDoesAReinstatement() throws Exception {
    shop.as("bot", "insert into contacts values (4, 7, 'secret 4'), (5, 8, 'other 5')");
    shop.revoke("bot");
    erase("7", "shop.contacts:customer");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));

    assertThat(shop.rows("contacts")).hasSize(2).noneMatch(it -> it.contains("secret"));
    assertAllAgree();
  }

  @Test
  void aRowThatTakesTheKeyLaterIsRepairedAsAnyOther() throws Exception {
    shop.as("bot", "delete from contacts where id = 1");
    shop.unpick.startErasing(List.of("shop.contacts"), "1");
    shop.requests =
        sync -> {
          if (sync.erased() != null && sync.erased().from() == 0) {
            insertAgain();
          }
          return sync;
        };
    shop.settle();
    shop.as("bot", "update contacts set phone = 'wrong' where id = 1");
    shop.revoke("bot");

    assertThat(shop.rows("contacts")).contains("(1,9,new)");
    assertAllAgree();
  }

  private void insertAgain() {
    try {
      shop.as("clerk", "insert into contacts values (1, 9, 'new') on conflict do nothing");
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void whatTheDatabaseRefusesIsToldWithoutTheKey_andNothingIsDeleted() throws Exception {
    shop.as("clerk", "insert into orders values (1, 7)");

    assertThat(erase("7", "shop.customers", "shop.contacts:customer").refused())
        .singleElement()
        .asString()
        .contains("orders_customer_fkey")
        .doesNotContain("7");
    assertThat(erase("secret", "shop.customers").refused().getFirst())
        .endsWith("no integer, which customers needs");
    assertThat(erase("7", "shop.nobody").refused().getFirst()).endsWith("no table nobody");
    assertThat(erase("7", "shop.orders:who").refused().getFirst()).endsWith("no column who");
    assertThat(shop.rows("contacts")).hasSize(3);
    assertThat(journal()).contains("secret 1");

    assertThat(erase("7", "shop.customers", "shop.orders:customer").rows()).isEqualTo(3);
  }

  @Test
  void itWaitsForALockedRow_andOthersAreReportedMeanwhile() throws Exception {
    Sql holder = shop.connect("clerk");
    holder.connection().setAutoCommit(false);
    holder.texts("select 1 from customers where id = 7 for update");
    shop.as("bot", "update customers set visits = 5 where id = 8");
    long id = shop.unpick.startErasing(List.of("shop.customers"), "7").id();
    shop.feed();
    assertThat(shop.unpick.erasure(id).state()).isEqualTo(Erasure.State.ERASING);
    assertThat(shop.inspect().requests("bot", TimeRange.ALL, Paging.first(100)).items()).hasSize(1);

    holder.connection().commit();
    shop.settle();
    assertThat(shop.unpick.erasure(id).state()).isEqualTo(Erasure.State.ERASED);
  }

  @Test
  void partitionsAndThousandsOfRowsGoToo() throws Exception {
    shop.admin.script(
        """
        create table events (customer int, n int, note text, primary key (customer, n)) partition by hash (n);
        create table events0 partition of events for values with (modulus 2, remainder 0);
        create table events1 partition of events for values with (modulus 2, remainder 1);
        """);
    shop.as(
        "bot", "insert into events select 7, n, 'secret event' from generate_series(1, 2500) n");
    assertThat(erase("7", "shop.events").refused().getFirst()).endsWith("events:COLUMN");
    assertThat(erase("7", "shop.events:customer").rows()).isEqualTo(2500);
    assertThat(journal()).doesNotContain("secret event");
    shop.revoke("bot");
    assertAllAgree();
  }

  @Test
  void aRestoreOfUnpickErasesTheSameRowsAgain_andDeletesNoNewOnes() throws Exception {
    var cluster = shop.unpick.cluster();
    long cut = cluster.timeline().now();
    Erasure done = erase("7", "shop.customers", "shop.contacts:customer");
    shop.as("clerk", "insert into contacts values (9, 7, 'new')");
    shop.settle();

    cluster.network().dropAll();
    for (Group group : cluster.groups()) {
      group.restoreTo(cut);
      group.markRestored(cut);
    }
    cluster.groups().forEach(Group::start);
    shop.unpick.advance(Duration.ofSeconds(3));
    shop.restartAdapter();
    shop.settle();

    assertThat(shop.unpick.erasure(done.id()).state()).isEqualTo(Erasure.State.ERASED);
    assertThat(shop.rows("contacts")).contains("(9,7,new)");
    assertThat(Json.write(shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100))))
        .doesNotContain("secret")
        .contains("new");
  }

  @Test
  void aQuestionAboutItsReadersNamesNoRow() throws Exception {
    shop.as("clerk", "insert into contacts values (77077077, 7, 'secret 4')");
    shop.as("bot", "update contacts set phone = 'wrong' where id = 77077077");
    shop.revoke("bot");
    erase("7", "shop.customers", "shop.contacts:customer");

    assertThat(shop.unpick.listed(shop.unpick.questions().getFirst()).getFirst().note())
        .contains("phone: wrong at times")
        .doesNotContain("77077077");
  }

  @Test
  void onItsDateTheStoreHasNothingOfThem() throws Exception {
    shop.as("bot", "update contacts set phone = 'secret, and wrong' where customer = 7");
    shop.revoke("bot");
    Erasure done = erase("7", "shop.customers", "shop.contacts:customer");
    shop.unpick.questions().forEach(shop.unpick::close);
    assertThat(shop.unpick.placesOf("secret")).isNotEmpty();

    shop.unpick.advanceTo(done.goneMicros());
    assertThat(shop.unpick.erasure(done.id()).state()).isEqualTo(Erasure.State.GONE);
    assertThat(shop.unpick.placesOf("secret")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          varchar(6) | C10001 | C100017 | C10001
          char(6) | C10001 | C100017 | C10001
          numeric(5) | 7 | 7.4 | 7.0
          bit(2) | 10 | 101 | 10
          timestamptz(0) | 2020-01-01 10:00Z | 2020-01-01 10:00:00.4Z | 2020-01-01T11:00+01
          timestamp | 2020-01-01 10:00 | 2020-01-01 10:00+05 | 2020-01-01T10:00
          timestamp | 2020-01-01 10:00 | 2020-01-01 10:00:00.0000004 | 2020-01-01T10:00
          date | 2020-01-01 | 2020-01-01 10:00 | 20200101
          real | 16777216 | 16777217 | 16777216
          money | 1 | 1.004 | $1.00
          "char" | a | ab | a
          short[] | {ab} | {abc} | {ab}
          """)
  void aKeyIsNeverCutOrRoundedToFit(String type, String stored, String other, String same)
      throws Exception {
    shop.admin.script(
        """
        create domain short as varchar(2); create domain base as %s; create domain code as base;
        create table codes (id code primary key); insert into codes values ('%s')
        """
            .formatted(type, stored));

    erase(other, "shop.codes");
    assertThat(shop.rows("codes")).hasSize(1);

    assertThat(erase(same, "shop.codes").refused()).isEmpty();
    assertThat(shop.rows("codes")).isEmpty();
  }

  @Test
  void theAdaptersRoleMayBeAPoolThatMustNameItsCallers() throws Exception {
    shop.admin.script("update unpick.installation set requires_name = true");
    Installation.install(shop.own(), "shop", List.of("test"), List.of());

    assertThat(erase("1", "shop.contacts").rows()).isEqualTo(1);
  }
}
