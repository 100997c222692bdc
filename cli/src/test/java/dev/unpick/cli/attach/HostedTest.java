package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.rules.RuleFile;
import dev.unpick.attach.rules.RuleSet;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.setup.Survey;
import dev.unpick.postgres.Sql;
import dev.unpick.testsupport.KnownBug;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The installation and the adapter have no more rights than a host gives its customers. */
class HostedTest extends OnPostgres {
  private static int roles;

  private final String dba = "dba" + ++roles;
  private String url;

  /** The superuser runs only what the check asks for. */
  private void attachAsOwner(String schema) throws Exception {
    url = server.newDatabase();
    try (Connection host = DriverManager.getConnection(url)) {
      var superuser = new Sql(host);
      superuser.script(
          """
          create user %1$s; create role %1$s_other; grant all on schema public to %1$s, %1$s_other;
          set role %1$s; alter default privileges grant all on tables to public; %2$s; reset role
          """
              .formatted(dba, schema));
      try (Connection own = DriverManager.getConnection(urlOfOwner())) {
        Sql sql = Sessions.prepare(own);
        List<String> lacking = Survey.of(sql, List.of(), List.of()).obstacles();
        assertThat(lacking).hasSize(3);
        superuser.script(String.join("\n", lacking));
        assertThat(Survey.of(sql, List.of(), List.of()).obstacles()).isEmpty();
      }
    }
    shop = new Shop(url, "select", dba);
  }

  private String urlOfOwner() {
    return url.replace("user=test", "user=" + dba);
  }

  @Test
  void anUpgradeByASuperuserLeavesItsNewTablesToTheOwner() throws Exception {
    attachAsOwner("create table items (id int primary key deferrable)");
    shop.admin.script(
        "drop table unpick.reading, unpick.due_turns; update unpick.installation set format = 4");
    Installation.require(shop.admin, "shop").upgrade(shop.admin);

    shop.as("bot", "insert into items values (1)");
    shop.restartAdapter();
    shop.settle();
    assertThat(shop.admin.number("select recorded from unpick.reading")).isOne();
  }

  @Test
  void andItsNewFunctions_soTheOwnerCanInstallAgain() throws Exception {
    attachAsOwner("create table items (id int primary key)");
    shop.admin.script(
        """
        alter function unpick.lacks_name() rename to earlier;
        drop table unpick.reading, unpick.due_turns; update unpick.installation set format = 4
        """);
    Installation.require(shop.admin, "shop").upgrade(shop.admin);

    assertThat(
            shop.admin.texts(
                "select distinct proowner::regrole::text from pg_proc where pronamespace ="
                    + " 'unpick'::regnamespace"))
        .containsExactly(dba);
    Installation.install(shop.own(), "shop", List.of(), List.of());
  }

  @Test
  void anOwnerRecordsBlocksUndoesMigratesAndRemoves() throws Exception {
    attachAsOwner(ITEMS);
    shop.as("bot", "do $$ begin " + BAD_PRICE + "; end $$");
    shop.as(
        dba, "alter table items alter stock type bigint", "create table more (id int primary key)");
    install("shop", "--db", urlOfOwner());
    shop.as("bot", "insert into more values (1)", "begin", "select from items for update");

    shop.revoke("bot");
    for (int round = 0; round < 200 && !shop.rows("items").contains("(1,2.50,100,tea)"); round++) {
      shop.settle();
    }

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    assertThat(shop.rows("more")).isEmpty();
    assertThat(shop.faults()).isEmpty();
    assertThatThrownBy(() -> shop.connect("bot").script(BAD_PRICE))
        .hasMessageContaining("is revoked");
    Installation.remove(shop.own());
    assertThat(
            shop.admin.texts(
                "select tgname from pg_trigger union select evtname from pg_event_trigger"))
        .isEmpty();
  }

  @Test
  void anUndoUnderADeferrableConstraintWaitsForASuperusersStatement() throws Exception {
    attachAsOwner(ITEMS);
    shop.as(dba, "alter table items add unique (note) deferrable");
    assertThat(Survey.of(shop.own(), List.of(), List.of()).unrepairable())
        .anyMatch(line -> line.contains("items has a deferrable"));
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");

    shop.admin.script(shop.refusals().getFirst().replaceFirst("^.*run:", ""));
    shop.sendRefused();

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    Installation.remove(shop.own());
  }

  @Test
  void anotherOwnersTableIsNamedUntilItIsExcludedOrRecorded() throws Exception {
    attachAsOwner(ITEMS);
    shop.admin.script(
        """
        create schema auth authorization %1$s_other; set role %1$s_other;
        create table auth.users (id int); create table theirs (id int primary key); grant all on theirs to bot; reset role;
        alter table items owner to %1$s_other; alter table items add more int
        """
            .formatted(dba));
    shop.restartAdapter();
    shop.settle();
    assertThat(shop.inspect().backlogs().troubles())
        .singleElement()
        .asString()
        .contains("auth.users, items, theirs");
    assertThat(shop.faults()).hasSize(3).allMatch(it -> it.contains("belongs to another role"));
    assertThat(Survey.of(shop.own(), List.of(), List.of()).obstacles()).hasSize(3);
    assertThat(Survey.of(shop.own(), List.of(), List.of("auth.*")).obstacles()).hasSize(2);

    shop.admin.script("grant %1$s_other to %1$s".formatted(dba));
    install("shop", "--db", urlOfOwner(), "--exclude", "auth.*");
    shop.restartAdapter();
    shop.as("bot", "insert into theirs values (1)");
    shop.revoke("bot");

    assertThat(shop.rows("theirs")).isEmpty();
    assertThat(shop.inspect().backlogs().troubles()).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  private void installSum() throws Exception {
    RuleFile sum = RuleFile.parse("derive: {orders.total: sum(lines.pence)}".getBytes(UTF_8));
    String script = RuleSet.compile(shop.own(), sum, List.of(), () -> null).script();
    Installation.install(shop.own(), "shop", List.of("pool"), List.of(), script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table lines enable row level security, force row level security;"
            + " create policy own on lines using (pence = current_setting('app.tenant')::int)",
        "revoke select on lines from public, %s",
        "revoke usage on schema public from public, %s; grant usage on schema public to clerk"
      })
  void aWriteCommitsThoughItsWitnessCannotRead(String obstacle) throws Exception {
    attachAsOwner(
        """
        create table orders (id int primary key, total bigint);
        create table lines (ord int references orders, n int, pence int, primary key (ord, n));
        insert into orders values (1, 0); insert into lines values (1, 1, 5)
        """);
    installSum();
    shop.admin.script(obstacle.formatted(dba));

    shop.as("clerk", "create temporary table notes (id int)", "update orders set total = 5");
    shop.settle();

    assertThat(shop.rows("orders")).containsExactly("(1,5)");
  }

  @Test
  void anInstallerMayStopBeingASuperuser() throws Exception {
    attachAsOwner(ITEMS);
    shop.admin.script("alter role %s superuser".formatted(dba));
    Installation.install(shop.own(), "shop", List.of("pool"), List.of());
    shop.admin.script("alter role %s nosuperuser".formatted(dba));

    shop.as("bot", "do $$ begin " + BAD_PRICE + "; end $$");
    shop.admin.script("alter table items alter stock type bigint");
    shop.revoke("bot");

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @Test
  void aPoolThatMustNameItsCallersDoesSoInAnExcludedTableToo() throws Exception {
    attachAsOwner(ITEMS + "create table outbox (note text)");
    install("shop", "--db", urlOfOwner(), "--require-name", "--exclude", "outbox");

    assertThatThrownBy(() -> shop.as("pool", "insert into outbox values ('lost')"))
        .hasMessageContaining("must name its caller");
    shop.as(
        "pool", "begin; set local unpick.principal = 'a'; insert into outbox values ('a'); end");
    shop.as("clerk", "insert into outbox values ('b')");
    assertThat(shop.rows("outbox")).containsExactly("(a)", "(b)");
  }

  /** The installation's role can put no trigger on it. */
  @Test
  void aRevokedRoleCannotWriteToATableThatAnotherOwnerMakesLater() throws Exception {
    attachAsOwner(ITEMS);
    shop.revoke("bot");
    shop.admin.script(
        "set role %s_other; create table theirs (id int); grant all on theirs to public; reset role"
            .formatted(dba));
    shop.settle();
    KnownBug.stillBreaks(
        () ->
            assertThatThrownBy(() -> shop.as("bot", "insert into theirs values (1)"))
                .hasMessageContaining("is revoked"));
  }
}
