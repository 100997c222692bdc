package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror when its database is emptied or restored. */
class MirrorRestoreTest extends MirrorFixture {
  @Test
  void rowsThatARepairRemovedGo_whenTheMirrorsStateWasLost() throws Exception {
    test.as("ann").insert(THING, "kept", Map.of());
    test.as("bot").insert(THING, "ghost", Map.of());
    mirror();
    sql("drop schema unpick_mirror cascade");
    test.revoke("bot");

    mirror();

    assertThat(keys("order")).containsExactly("kept");
  }

  @Test
  void itWritesNothingDuringARestore_andTrustsNoRestoredTable() throws Exception {
    test.as("bot").insert(SECRET, "ghost", Map.of());
    mirror();
    sql("create table dump as select * from \"Shop\".secret");
    test.revoke("bot");
    test.as("ann").insert(SECRET, "kept", Map.of());
    mirror();

    sql("drop table \"Shop\".secret; create table \"Shop\".secret as select * from dump");
    assertThatThrownBy(this::mirror).hasMessageContaining("being restored");
    sql("alter table \"Shop\".secret add primary key (_key)");
    mirror();

    assertThat(keys("secret")).containsExactly("kept");
  }

  @Test
  void triggersThatAreLeftOffAreTurnedOnAgain() throws Exception {
    test.as("ann").insert(SECRET, "kept", Map.of());
    mirror();
    sql("alter table \"Shop\".secret disable trigger all");
    mirror();

    sql("delete from \"Shop\".secret");
    mirror();

    assertThat(keys("secret")).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "set session_replication_role = replica; %s",
        "alter table \"Shop\".secret disable trigger all; %s; alter table \"Shop\".secret enable"
            + " trigger all"
      })
  void oldRowsThatAreLoadedIntoAStandingTableGoAgain(String way) throws Exception {
    test.as("bot").insert(SECRET, "ghost", Map.of());
    mirror();
    sql("create table dump as select * from \"Shop\".secret");
    test.revoke("bot");
    mirror();

    sql(way.formatted("insert into \"Shop\".secret select * from dump"));
    mirror();

    assertThat(keys("secret")).isEmpty();
    assertThat(mirror()).isZero();
  }

  @Test
  void aRunningMirrorLeavesAnEmptiedDatabaseToItsRestore() throws Exception {
    test.as("ann").insert(SECRET, "quiet", Map.of());
    try (var threads = Executors.newSingleThreadExecutor()) {
      var _ = threads.submit(() -> mirror(false));
      try {
        awaitRow("Shop", "secret");
        String tables = "select 1 from pg_tables where schemaname in ('Shop', 'unpick_mirror')";
        sql(
            "alter schema \"Shop\" rename to dumped; alter schema unpick_mirror rename to"
                + " dumped_state; create schema \"Shop\"; create schema unpick_mirror");

        while (!said.toString().contains("as before a restore")) {
          assertThat(ask(database, tables)).isEmpty();
          Thread.sleep(50);
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  @Test
  void aRestoreLoadsNoOldRowsIntoANewMirrorsTables() throws Exception {
    test.as("bot").insert(SECRET, "ghost", Map.of());
    mirror();
    sql("create table dump as select * from \"Shop\".secret");
    sql("create table refusals as select 'Shop' a, 'secret ghost' b, '' c, now() d, '{}' e");
    test.revoke("bot");
    sql("drop schema \"Shop\", unpick_mirror cascade");
    Thread.sleep(1000); // No dump is newer.
    mirror();

    assertThatThrownBy(() -> sql("insert into \"Shop\".secret select * from dump"))
        .hasMessageContaining("copied_after");
    assertThatThrownBy(() -> sql("insert into unpick_mirror.refused select * from refusals"))
        .hasMessageContaining("older_dump");

    test.as("ann").insert(SECRET, "new", Map.of());
    mirror();
    assertThat(keys("secret")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unlogged", "logged"})
  void aTableThatACrashEmptiedIsFilledAgain(String afterwards) throws Exception {
    test.as("ann").insert(SECRET, "quiet", Map.of());
    mirror();
    sql("alter table \"Shop\".secret set unlogged");
    mirror();

    sql("checkpoint");
    server.crash();
    server.start();
    assertThat(keys("secret")).isEmpty();
    sql("alter table \"Shop\".secret set " + afterwards);
    mirror();

    assertThat(keys("secret")).containsExactly("quiet");
  }

  @Test
  void aClusterOfTheSameNameTakesNoTableOver() throws Exception {
    test.as("ann").insert(SECRET, "ours", Map.of());
    mirror();
    mirror();

    origin++;
    test.as("ann").insert(SECRET, "theirs", Map.of());

    assertThatThrownBy(this::mirror).hasMessageContaining("another cluster with this name");
    assertThat(keys("secret")).containsExactly("ours");
  }

  /** As after a restore to before a service that never reached the backup. */
  @Test
  void oneServiceThatBeganAgainKeepsItsLastRows_andStopsNoOther() throws Exception {
    schema = () -> List.of(described("Shop"), described("later"));
    test.as("ann").insert(EXCLUDED, "lost", Map.of());
    mirror();
    test.as("ann").delete(EXCLUDED, "lost");
    test.as("ann").insert(EXCLUDED, "new", Map.of());
    test.as("ann").insert(SECRET, "other", Map.of());
    laterBy = 1;

    try (var threads = Executors.newSingleThreadExecutor()) {
      var following = threads.submit(() -> mirror(false));
      try {
        while (!said.toString().contains("later: stopped")) {
          assertThat(following).isNotDone();
          Thread.sleep(50);
        }
        assertThat(awaitRow("Shop", "secret")).isEqualTo("other");
        assertThat(awaitRow("later", "excluded")).isEqualTo("lost");

        sql(
            "delete from unpick_mirror.services where service = 'later'; drop schema later"
                + " cascade");
        assertThat(awaitRow("later", "excluded")).isEqualTo("new");
      } finally {
        threads.shutdownNow();
      }
    }
  }

  @Test
  void aMirrorWhoseServicesAreAllAnotherClustersExits() throws Exception {
    schema = () -> List.of(described("Shop"), described("later"));
    mirror();
    origin++;

    assertThatThrownBy(() -> mirror(false)).hasMessageContaining("another cluster with this name");
  }

  @Test
  void norDoesOneWithOtherPartitions_whichChangesNoColumnEither() throws Exception {
    test.as("ann").insert(THING, "ours", Map.of("select", "tea"));
    mirror();
    List<String> before = things();

    origin++;
    partition++;
    var table = new Schema.Table("order", List.of(new Schema.Field("select", "flag")), false);
    schema = () -> List.of(new Schema.Service("Shop", 1, List.of(table), List.of()));

    assertThatThrownBy(this::mirror).hasMessageContaining("another cluster with this name");
    assertThat(things()).isEqualTo(before);
  }

  @Test
  void tablesThatNameNoClusterAreTakenOnTheProofOfTheirCursor_orOnAPersonsWord() throws Exception {
    String forget =
        "update unpick_mirror.services set layout = array_remove(layout, '#origin 1 1')";
    test.as("ann").insert(SECRET, "ours", Map.of());
    mirror();
    sql(forget);
    mirror();

    sql(forget);
    test.advance(Duration.ofHours(2));
    test.as("ann").delete(SECRET, "ours");
    assertThatThrownBy(this::mirror).hasMessageContaining("--recopy");
    assertThat(keys("secret")).containsExactly("ours");

    mirror(true, true);
    assertThat(keys("secret")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete from %s", "update %s set sold = 9", "update %s set _key = 'x'"})
  void rowsThatSomebodyChangesAreCopiedAgain_butNotForAColumnOfTheirOwn(String change)
      throws Exception {
    test.as("ann").insert(THING, "tea", Map.of());
    mirror();
    sql("alter table \"Shop\".order add own int; update \"Shop\".order set own = 1");
    sql("update \"Shop\".order set own = null");
    assertThat(mirror()).isZero();
    List<String> right = things();

    sql(change.formatted("\"Shop\".order"));
    mirror();

    assertThat(things()).isEqualTo(right);
  }

  @Test
  void aViewThatKeepsAColumnFromItsTypeIsWaitedFor_andHoldsUpNoOtherService() throws Exception {
    var table = new Schema.Table("order", List.of(new Schema.Field("select", "flag")), false);
    schema = () -> List.of(new Schema.Service("Shop", 1, List.of(table), List.of()));
    mirror();
    sql("create view shown as table \"Shop\".order");
    schema = () -> List.of(described("Shop"), described("later"));
    test.as("ann").insert(THING, "tea", Map.of("select", "green"));
    test.as("ann").insert(EXCLUDED, "other", Map.of());
    try (var threads = Executors.newSingleThreadExecutor()) {
      var running = threads.submit(() -> mirror(false));
      try {
        while (!said.toString().contains("view shown")) {
          assertThat(running).isNotDone();
          Thread.sleep(50);
        }
        assertThat(awaitRow("later", "excluded")).isEqualTo("other");
        sql("drop view shown");
        assertThat(awaitRow("Shop", "order")).isEqualTo("tea");
      } finally {
        threads.shutdownNow();
      }
    }
  }
}
