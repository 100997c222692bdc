package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What has PostgreSQL do less than a statement says, and raise no error. */
class MirrorObstaclesTest extends MirrorFixture {
  private static final String FORCE =
      "alter table \"Shop\".order enable row level security, force row level security";
  private static final String UNFORCE = "alter table \"Shop\".order no force row level security";

  static Stream<Arguments> obstacles() {
    String rule = "create rule obstacle as on delete to \"Shop\".order do instead ";
    String unrule = "drop rule obstacle on \"Shop\".order";
    Stream<List<String>> triggers =
        Stream.of(
                trigger("before delete", "return null;"),
                trigger("before insert", "return null;"),
                trigger("before update", "return null;"),
                trigger("before update", "return old;"),
                trigger("before insert", "new.\"select\" = upper(new.\"select\"); return new;"),
                trigger("after insert", "update \"Shop\".order set sold = 9; return null;"),
                trigger("after delete", "insert into \"Shop\".order select old.*; return null;"),
                trigger("after delete", "insert into \"Shop\".order select old.*; return null;")
                    .replace("create trigger", "create constraint trigger")
                    .replace("for each", "initially deferred for each"))
            .map(it -> List.of(it, "drop function obstacle cascade"));
    Stream<List<String>> others =
        Stream.of(
            List.of(rule + "nothing", unrule),
            List.of(rule + "update \"Shop\".order set key = true where _key = old._key", unrule),
            List.of(
                FORCE
                    + """
                    ; create policy seen on "Shop".order for select using (true);
                    create policy made on "Shop".order for insert with check (true);
                    create policy changed on "Shop".order for update using (true)
                    """,
                UNFORCE));
    return Stream.concat(triggers, others)
        .flatMap(it -> Stream.of(false, true).map(all -> Arguments.of(it.get(0), it.get(1), all)));
  }

  private static String trigger(String when, String body) {
    return """
    create function obstacle() returns trigger language plpgsql as $$ begin %s end $$;
    create trigger obstacle %s on "Shop".order for each row execute function obstacle()
    """
        .formatted(body, when);
  }

  @ParameterizedTest
  @MethodSource("obstacles")
  void theMirrorIsNotCurrentUntilTheObstacleHasGone(String make, String remove, boolean recopy)
      throws Exception {
    mirrorAsOwner();
    String currentAt = "select current_at from unpick_mirror.services";
    List<String> before = ask(database, currentAt);
    sql(make);
    test.as("ann").insert(THING, "bun", Map.of("select", "fresh"));
    test.revoke("bot");

    assertThatThrownBy(() -> mirror(true, recopy))
        .hasMessageMatching("(?s).*(A trigger or a rule|row-level security).*");
    assertThat(ask(database, currentAt)).isEqualTo(before);

    sql(remove);
    mirror();
    assertThat(things())
        .containsExactly(
            "{\"_key\": \"bun\", \"sold\": 0, \"select\": \"fresh\"}",
            "{\"_key\": \"tea\", \"sold\": 0, \"select\": \"right\"}");
  }

  static Stream<String> changesOfOtherRows() {
    String update = "update \"Shop\".secret set _key = 'other'";
    String insert = "insert into \"Shop\".secret values ('other', 2000000000)";
    String rule = "create rule obstacle as on delete to \"Shop\".order do also ";
    return Stream.of(
        trigger("after insert", update + "; return null;"),
        trigger("before delete", insert + "; return old;"),
        trigger("after delete", "truncate \"Shop\".secret; return null;"),
        trigger(
            "after insert",
            "update \"Shop\".order set sold = 9 where _key = 'untouched'; return null;"),
        rule + update,
        rule + insert);
  }

  @ParameterizedTest
  @MethodSource("changesOfOtherRows")
  void norIfItWouldChangeARowThatTheFeedHasNotNamed(String make) throws Exception {
    test.as("ann").insert(SECRET, "kept", Map.of());
    test.as("ann").insert(THING, "untouched", Map.of());
    mirrorAsOwner();
    sql(make);
    test.as("ann").insert(THING, "bun", Map.of());
    test.revoke("bot");

    assertThatThrownBy(this::mirror).hasMessageContaining("other mirrored rows");
    assertThat(keys("secret")).containsExactly("kept");
    assertThat(things()).contains("{\"_key\": \"untouched\", \"sold\": 0}");

    sql("drop function if exists obstacle cascade; drop rule if exists obstacle on \"Shop\".order");
    mirror();
    assertThat(keys("order")).containsExactly("bun", "tea", "untouched");
  }

  @Test
  void aRunningMirrorWaitsUntilItsRoleIsExemptFromRowSecurity() throws Exception {
    mirrorAsOwner();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      test.revoke("bot");
      var running = threads.submit(() -> mirror(false));
      try {
        awaitSaid("caught up");
        sql(FORCE);
        test.as("ann").insert(THING, "bun", Map.of());
        awaitSaid("BYPASSRLS");
        sql(UNFORCE);
        while (!keys("order").contains("bun")) {
          Thread.sleep(50);
        }
      } finally {
        running.cancel(true);
      }
    }
  }

  private void awaitSaid(String words) throws InterruptedException {
    while (!said.toString().contains(words)) {
      Thread.sleep(50);
    }
  }

  /** A superuser is exempt from row security. */
  private void mirrorAsOwner() throws Exception {
    String name = ask(database, "select current_database()").getFirst();
    sql("create role %1$s login; alter database %1$s owner to %1$s".formatted(name));
    database = database.replace("user=test", "user=" + name);
    test.as("ann").insert(THING, "tea", Map.of("select", "right"));
    test.as("bot").set(NOTE, "tea", "wrong");
    test.as("bot").insert(THING, "made-up", Map.of());
    mirror();
  }
}
