package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.journal.Principals;
import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.Version;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.RepairText;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is promised of an attached database's repairs. */
class AttachedRepairTest extends OnPostgres {

  @Test
  void anAgentsWritesAreUndoneAndEverybodyElsesStay() throws Exception {
    attach(ITEMS + "create table log (line text); insert into log values ('a')");
    shop.as(
        "bot",
        BAD_PRICE,
        "update items set stock = stock - 30 where id = 1",
        "delete from items where id = 2",
        "insert into items values (3, 1, 1, null)",
        "insert into log values ('a'), ('b')");
    shop.as(
        "clerk", "update items set stock = stock + 5 where id = 1", "insert into log values ('b')");
    List<String> damaged = shop.rows("items");

    shop.revoke("bot");

    assertThat(shop.rows("items")).containsExactly("(1,2.50,105,tea)", "(2,3.20,50,bun)");
    assertThat(shop.rows("log")).containsExactly("(a)", "(b)");
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThatThrownBy(() -> shop.as("bot", BAD_PRICE)).hasMessageContaining("bot is revoked");

    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));

    assertThat(shop.rows("items")).isEqualTo(damaged);
    assertThat(shop.rows("log")).hasSize(4);
    shop.as("bot", BAD_PRICE);
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void anUnblockingIsNotDoneWhileTheDatabaseStillRefusesTheRole() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");

    RepairView order = shop.unpick.order(new Control.Unblock(shop.unpick.author(), List.of("bot")));
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> shop.as("bot", BAD_PRICE)).hasMessageContaining("bot is revoked");
    assertThat(shop.unpick.show(order).state()).isEqualTo(RepairView.State.APPLYING);
    assertThat(RepairText.progress(shop.unpick.show(order))).contains("shop", "adapter");
    shop.settle();
    assertThat(shop.unpick.show(order).state()).isEqualTo(RepairView.State.DONE);
    shop.as("bot", BAD_PRICE);
  }

  @Test
  void tablesKeysAndColumnsGoByTheirOwnNames() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    RepairView repair = shop.revoke("bot");

    String summary = RepairText.summary(shop.inspect().summary(repair.id()));
    assertThat(summary).contains("shop.items 1 price: 250.00 -> 2.50", "its reads are unknown");
    var price = new CellName("shop", "items", "1", "price");
    assertThat(Json.write(shop.inspect().why(price, null))).contains("\"bot\"");
    Version undone = shop.inspect().history(price, new Paging(null, 9)).items().getFirst();
    assertThat(Json.write(shop.inspect().action(undone.action().id())))
        .contains("\"table\":\"shop.items\",\"key\":\"1\",\"field\":\"price\",\"before\":2.50")
        .doesNotContain("unpick-cells");
    assertThat(Json.write(shop.unpick.listed(shop.unpick.questions().getFirst())))
        .contains("price", "clerk");
  }

  @Test
  void aPossibleFixByHandIsListedByItsOwnNames() throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set price = price - 1.25 where id = 1");
    shop.as("clerk", "update items set price = price + 1.25 where id = 1");
    shop.revoke("bot");

    Question asked = shop.unpick.questions().getFirst();
    assertThat(asked.id()).isEqualTo("1:fixed-by-hand:shop.items.price");
    assertThat(Json.write(shop.unpick.listed(asked)))
        .contains("1.25", "clerk")
        .doesNotContain("db/")
        .doesNotContainPattern("\\b125\\b");
  }

  @Test
  void aSetInAWrongRowIsAskedAboutUntilTheRowIsRightAgain() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "update items set note = 'costs ' || price where id = 1");
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,100,\"costs 250.00\")");
    Decision asked = shop.asked("wrong-row").getFirst();
    assertThat(ChangeText.change(asked.reads().getFirst()))
        .isEqualTo("shop.items 1 price: 250.00 -> 2.50");

    Decided undo = shop.decide("undo", asked, "");
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");

    shop.inspect().reopen(requireNonNull(undo.repair()), "test");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("items")).contains("(1,250.00,100,\"costs 250.00\")");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void aSetBetweenPublishingAndUndoingIsAskedAboutOnArrival() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    RepairView repair = shop.unpick.startRevoking("bot");
    shop.feed();
    shop.feed();
    assertThat(shop.unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    shop.as("clerk", BAD_PRICE);
    shop.settle();

    assertThat(shop.rows("items")).contains("(1,250.00,100,tea)");
    shop.decide("keep", shop.asked("wrong-row").getFirst(), "");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void aWholeRowsSaveCanBeRecast() throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set price = 250, stock = 10");
    shop.as(
        "clerk",
        "update items set price = 250, stock = 9, note = 'a' where id = 1",
        "update items set price = 250, stock = 9, note = 'b' where id = 2");
    shop.revoke("bot");
    List<Decision> asked = shop.asked("wrong-row");

    assertThatThrownBy(() -> shop.decide("replace", asked.getFirst(), "{\"number\": 1}"))
        .hasMessageContaining("takes only");
    shop.decide("replace", asked.getFirst(), "{\"as\": \"changes\"}");
    shop.decide("replace", asked.getLast(), "{\"as\": \"adds\"}");

    assertThat(shop.rows("items")).containsExactly("(1,2.50,9,a)", "(2,3.20,49,b)");
    shop.as("clerk", "update items set note = 'c'");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void aRowThatRefersToAWrongOneIsAskedAbout() throws Exception {
    attach(
        ITEMS
            + "create table orders (id int primary key, item int references items, total numeric)");
    shop.as("bot", BAD_PRICE);
    shop.as(
        "clerk", "insert into orders values (1, 1, 250)", "insert into orders values (2, 2, 3.2)");
    shop.revoke("bot");
    shop.as("clerk", "insert into orders values (3, 1, 2.5)");
    shop.settle();

    assertThat(shop.asked("wrong-row"))
        .singleElement()
        .extracting(Decision::detail)
        .asString()
        .contains("refers to items 1");
  }

  @Test
  void aRevocationWaitsForTheAdapterAndGoesByTheDatabasesTimes() throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set note = 'sound' where id = 2", BAD_PRICE);
    shop.unpick.advance(Duration.ofSeconds(30));
    long since = shop.unpick.now().minusSeconds(10).getEpochSecond();
    shop.redate("to_timestamp(? + case when statement ~ 'sound' then -1 else 1 end)", since);

    var range = new Ruling.Revoke("bot", since * 1_000_000, Long.MAX_VALUE);
    RepairView repair =
        shop.unpick.order(new Control.Revoke(shop.unpick.author(), List.of(range), true));
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(70));
    assertThat(shop.unpick.show(repair).doneMicros()).isZero();
    assertThat(shop.inspect().backlogs().troubles()).anyMatch(line -> line.contains("attach run"));
    shop.settle();

    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,50,sound)");
  }

  @Test
  void onlyAPoolNamesItsPrincipalAndItsReceiptsJoinOtherServicesRepairs() throws Exception {
    attach(ITEMS);
    shop.unpick.as("agent").insert(Shop.RATES, "eur", Map.of(Shop.RATE.name(), 9));
    var read =
        (Reply.Read)
            shop.unpick
                .cluster()
                .call(shop.unpick.cluster().group(2), new Command.Get("rates", "eur", List.of()));
    shop.receipts.put("rate", read.receipt());
    String named = "begin; set local unpick.principal = 'agent'; %s; commit";
    String citing =
        "begin; set local unpick.receipts = 'rate'; insert into items values (%d); commit";
    shop.as("pool", named.formatted(BAD_PRICE), citing.formatted(3));
    shop.as("clerk", named.formatted("update items set stock = 0 where id = 2"));

    shop.revoke("agent");
    shop.as("pool", citing.formatted(4));
    shop.settle();

    assertThat(shop.rows("items")).startsWith("(1,2.50,100,tea)", "(2,3.20,0,bun)");
    assertThat(shop.asked("cited-read-changed")).hasSize(1);
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("receipt");
    assertThatThrownBy(() -> shop.as("pool", named.formatted(BAD_PRICE)))
        .hasMessageContaining("agent is revoked");
  }

  @Test
  void aStepThatComesAgainLateChangesNothing() throws Exception {
    attach(ITEMS);
    var steps = new ArrayList<Synced.Step>();
    shop.network =
        state -> {
          steps.addAll(state.steps());
          return state;
        };
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    var late = new ArrayDeque<>(steps);
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));

    shop.restartAdapter();
    shop.feed();
    shop.network =
        it ->
            it.blocked() == null || late.isEmpty()
                ? it
                : new Synced(
                    0,
                    0,
                    0,
                    0,
                    null,
                    0,
                    List.of(late.remove()),
                    0,
                    0,
                    null,
                    null,
                    null,
                    null,
                    null);
    shop.settle();

    assertThat(late).isEmpty();
    assertThat(shop.rows("items")).contains("(1,250.00,100,tea)");
  }

  @Test
  void aNewAdapterGetsTheStepsOfTheLastAtOnce() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.unpick.startRevoking("bot");
    shop.feed();
    shop.feed();
    long journal = Installation.require(shop.admin, "shop").journal();
    assertThat(shop.sync(Sync.undoing(journal, List.of(), List.of(), 9, false)).steps()).hasSize(1);

    shop.restartAdapter();
    shop.settle();
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @Test
  void aSecondAgentIsUndoneOnTopOfTheFirstRepair() throws Exception {
    attach(
        "create table sums (id int primary key, total numeric); insert into sums values (1, 1.5)");
    shop.as("bot", "update sums set total = total + 10 where id = 1");
    shop.as("odd one", "update sums set total = total + 100 where id = 1");
    shop.revoke("bot");
    shop.as("clerk", "update sums set total = total + 1000 where id = 1");
    shop.revoke(Principals.of("odd one"));

    assertThat(shop.rows("sums")).containsExactly("(1,1001.5)");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void aRepairThatIsStoppedAtItsLimitLeavesTheDatabaseAlone() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    var always = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    RepairView plan =
        shop.unpick.order(new Control.Revoke(shop.unpick.author(), List.of(always), false));
    shop.order(new Control.Apply(shop.unpick.author(), plan.id(), 0L));
    shop.order(new Control.Stop(shop.unpick.author(), plan.id()));

    assertThat(shop.unpick.show(plan).state()).isEqualTo(RepairView.State.STOPPED);
    assertThat(shop.rows("unpick.steps")).isEmpty();
    assertThat(shop.rows("items")).contains("(1,250.00,100,tea)");
  }

  @Test
  void twoRevocationsAtOnceBothEnd() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "delete from items");
    shop.unpick.startRevoking("bot");
    RepairView second = shop.unpick.startRevoking("clerk");
    assertThat(shop.unpick.show(second).notBlocked()).contains("shop/0");
    shop.feed();
    shop.settle();

    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,50,bun)");
  }

  @Test
  void aLargeTransactionIsUndoneWholeOrNotAtAll() throws Exception {
    attach(
        "create table n (id int primary key, v int unique); insert into n select i, i from"
            + " generate_series(1, 4000) i");
    shop.as("bot", "update n set v = -v");
    shop.as("clerk", "insert into n values (0, 4000)");
    shop.revoke("bot");
    assertThat(shop.refusals()).hasSizeGreaterThan(1);
    assertThat(shop.admin.number("select count(*) from n where v < 0")).isEqualTo(4000);

    shop.as("clerk", "delete from n where id = 0");
    shop.inspect()
        .decide(DecisionOrder.ofGroup("send", "test", shop.asked("refused").getFirst().group()));
    shop.settle();
    assertThat(shop.admin.number("select count(*) from n where v = id")).isEqualTo(4000);
  }

  @Test
  void wideRowsWithLongKeysAndManyParentsFitInActions() throws Exception {
    String columns =
        IntStream.range(0, 90).mapToObj(n -> "c" + n + " int default 1").collect(joining(", "));
    attach(
        """
        create table wide (id text primary key, %s);
        create table thin (id int primary key, parent text references wide);
        """
            .formatted(columns));
    String key = "repeat(E'/\\n\u00e9', 100) || i";
    shop.as("clerk", "insert into wide (id) select " + key + " from generate_series(1, 170) i");
    shop.as(
        "bot",
        "insert into thin select 9 * i + j, "
            + key
            + " from generate_series(1, 170) i, generate_series(1, 3) j",
        "update thin set id = -id",
        "update wide set c89 = c89 + 1");
    shop.revoke("bot");

    assertThat(shop.rows("thin")).isEmpty();
    assertThat(shop.admin.number("select sum(c89) from wide")).isEqualTo(170);
  }

  @Test
  void namesStayNamesAndRemovingLeavesTheSchemaAsItWas() throws Exception {
    String table = "\"a b\".\"x\"\"; drop ? %s\"";
    attach(
        "create schema \"a b\"; grant usage on schema \"a b\" to public; create table "
            + table
            + " (\"k?\" text, t text, \"v'\" text, primary key (t, \"k?\")); insert into "
            + table
            + " values ('a,b', '', 'x')");
    shop.as("bot", "update " + table + " set \"v'\" = 'y'", "update " + table + " set t = 'moved'");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select concat(r.*) from " + table + " r"))
        .containsExactly("(\"a,b\",\"\",x)");

    Installation.remove(shop.own());
    shop.sync(Sync.detaching());

    assertThat(
            shop.admin.texts(
                "select tgname from pg_trigger union select evtname from pg_event_trigger union"
                    + " select nspname from pg_namespace where nspname = 'unpick'"))
        .isEmpty();
    assertThat(shop.unpick.revoke("clerk").state()).isEqualTo(RepairView.State.DONE);
  }

  @Test
  void aRestoredDatabaseOrANewerFormatStopsTheAdapter() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.admin.run("delete from unpick.journal");
    assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
    shop.admin.run("update unpick.installation set format = format + 1");
    assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has format");
  }

  /**
   * The dump has a packed chunk, and a change that still waits in the inbox. Never make it anew.
   */
  @Test
  void aDumpOfFormatOneIsRepaired() throws Exception {
    try (InputStream dump = getClass().getResourceAsStream("format-1.sql")) {
      attach(new String(dump.readAllBytes(), UTF_8) + "reset search_path");
    }
    shop.revoke("bot");
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.rows("items")).containsExactly("(1,105,tea)", "(2,50,)");
  }

  @Test
  void theJournalExpiresWithHistory() throws Exception {
    attach(ITEMS);
    shop.as("clerk", "update items set stock = 1 where id = 1");
    shop.settle();
    shop.unpick.advance(Duration.ofDays(33));
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.restartAdapter();
    shop.settle();

    assertThat(shop.admin.texts("select first from unpick.journal")).containsExactly("2");
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,1,tea)");
  }
}
