package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.feed.Blocker;
import dev.unpick.attach.journal.Principals;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.setup.Verifier;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.io.InputStream;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An installation outlasts other clusters and earlier releases. */
class OwnershipTest extends OnPostgres {
  @Test
  void anotherClusterLiftsNoBlockUnlessItIsGivenTheDatabase() throws Exception {
    attach(ITEMS);
    shop.revoke("bot");
    var trial =
        new Synced(0, 0, 0, 0, List.of(), 0, List.of(), 42, 0, null, null, null, null, null);
    assertThatThrownBy(() -> new Blocker(shop.own(), "shop", _ -> trial, _ -> {}))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> shop.as("bot", BAD_PRICE)).hasMessageContaining("bot is revoked");
    Installation.setOwner(shop.admin, null);
    var _ = new Blocker(shop.own(), "shop", _ -> trial, _ -> {});
    shop.as("bot", BAD_PRICE);
  }

  /** Half of its work is packed, and the same again waits in the inbox. Never make it anew. */
  @Test
  void aDatabaseOfRelease050IsBroughtUpToDateWithItsJournalWhole() throws Exception {
    try (InputStream dump = getClass().getResourceAsStream("release-0.5.0.sql")) {
      attach(
          new String(dump.readAllBytes(), UTF_8)
              + "reset search_path; create publication p for all tables; alter table log replica"
              + " identity full");
    }
    StoredJournalTest.undoesTheBot(shop);
  }

  @Test
  void aRemovalThatFailsLeavesEveryBlock() throws Exception {
    attach(ITEMS + "create table notes (id int primary key)");
    shop.revoke("bot");

    for (String held : List.of("items", "notes")) {
      shop.as("clerk", "begin", "select from " + held);
      Sql impatient = shop.own();
      impatient.script("set statement_timeout = '150ms'");
      assertThatThrownBy(() -> Installation.remove(impatient)).hasMessageContaining("timeout");
      shop.as("clerk", "commit");
    }

    for (String table : List.of("items", "notes")) {
      assertThatThrownBy(() -> shop.as("bot", "insert into " + table + " values (9)"))
          .hasMessageContaining("is revoked");
    }
  }

  @Test
  void theOwnerOfAnEarlierReleasesDatabaseIsKnownByItsBlocks() throws Exception {
    attach(ITEMS);
    shop.revoke("bot");
    shop.revoke(Principals.of("o'dd \"one\""));
    var trial =
        new Synced(0, 0, 0, 0, List.of("bot"), 0, List.of(), 0, 0, null, null, null, null, null);
    Installation.setOwner(shop.admin, 0L);
    assertThatThrownBy(() -> new Blocker(shop.own(), "shop", _ -> trial, _ -> {}))
        .hasMessageContaining("another cluster");
    shop.restartAdapter();
    assertThat(Installation.require(shop.admin, "shop").owner()).isNotZero();
    shop.admin.script(
        "update unpick.installation set format = 1; alter table unpick.installation drop owner");
    assertThatThrownBy(() -> new Blocker(shop.own(), "shop", _ -> trial, _ -> {}))
        .hasMessageContaining("another cluster");
  }

  @Test
  void aClusterStillOwnsAnInstallationThatADumpBringsBack() throws Exception {
    attach(ITEMS);
    Installation dumped = Installation.require(shop.admin, "shop");
    Installation.remove(shop.own());
    shop.sync(Sync.detaching());
    Installation.install(shop.own(), "shop", List.of(), List.of());
    shop.restartAdapter();
    shop.settle();
    assertThat(shop.sync(Sync.asking(Sync.NO_JOURNAL)).claim()).isEqualTo(dumped.owner());
  }

  @Test
  void anUpgradeLocksNoRecordedTable() throws Exception {
    String url = server.newDatabase();
    try (InputStream dump = getClass().getResourceAsStream("release-0.5.0.sql");
        var writer = DriverManager.getConnection(url);
        var installer = DriverManager.getConnection(url)) {
      new Sql(writer).script(new String(dump.readAllBytes(), UTF_8) + "reset search_path");
      new Sql(writer).script("begin; delete from items where false");
      Sql sql = Sessions.prepare(installer);
      Installation.require(sql, "shop").upgrade(sql);
      new Sql(writer).script("update items set stock = 1 where id = 2; commit");
      assertThat(Verifier.verify(sql).faults()).isEmpty();
    }
  }

  @Test
  void anUpgradeIsRefusedWhileTheEarlierAdapterRuns() throws Exception {
    String url = server.newDatabase();
    try (InputStream dump = getClass().getResourceAsStream("release-0.7.0.sql");
        var adapter = DriverManager.getConnection(url);
        var installer = DriverManager.getConnection(url)) {
      new Sql(adapter).script(new String(dump.readAllBytes(), UTF_8));
      new Sql(adapter).script("select pg_advisory_lock(x'756e706b'::int, 1)");
      Sql sql = Sessions.prepare(installer);
      assertThatThrownBy(() -> Installation.install(sql, "shop", List.of(), List.of()))
          .hasMessageContaining("adapter is still running");
      assertThat(Installation.require(sql, "shop").format()).isEqualTo(4);
      new Sql(adapter).script("select pg_advisory_unlock_all()");
      Installation.install(sql, "shop", List.of(), List.of());
      Installation.require(sql, "shop").requireCurrentFormat();
    }
  }

  @Test
  void removalTakesATableWhoseNameUnicodeLacks() throws Exception {
    shop =
        new Shop(
            server.newDatabase("encoding 'WIN1252' template template0"),
            "do $$ begin execute format('create table %I (id int primary key)', chr(129)); end"
                + " $$;");
    Installation.remove(shop.own());
    assertThat(shop.admin.number("select count(*) from pg_trigger")).isZero();
  }

  @Test
  void anEntryOfThatReleaseIsNotTakenForADumpedOneWithItsXid() throws Exception {
    try (InputStream dump = getClass().getResourceAsStream("release-0.5.0.sql")) {
      attach(
          new String(dump.readAllBytes(), UTF_8)
              + """
              reset search_path; update unpick.inbox set at = at - interval '10 years';
              update unpick.inbox set xid = pg_current_xact_id() where xid = '751';
              update items set stock = 1 where id = 2
              """);
    }
    assertThat(shop.faults()).isEmpty();
  }
}
