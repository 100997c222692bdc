package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest {
  private final TestCluster test = Teashop.open();

  /** Does as docs/reference/api.md says. */
  private final class Follower {
    final String service;
    final Map<String, String> rows = new TreeMap<>();
    final Set<String> named = new HashSet<>();
    @Nullable String cursor;
    int resets;

    Follower(String service) {
      this.service = service;
    }

    FeedPage step() {
      FeedPage page = Teashop.inspect(test).feed(service, cursor);
      if (page.reset()) {
        resets++;
        named.clear();
      }
      for (FeedPage.Row row : page.changes()) {
        String name = row.table() + " " + row.key();
        named.add(name);
        rows.compute(name, (_, _) -> row.fields() == null ? null : row.fields().toString());
      }
      if (!page.copying()) {
        rows.keySet().retainAll(named);
      }
      cursor = page.cursor();
      return page;
    }

    void catchUpAndAgree() {
      for (int pages = 0; !step().caughtUp(); pages++) {
        assertThat(pages).isLessThan(100);
      }
      var stored = new TreeMap<String, String>();
      for (Table table : test.cluster().catalog().serviceOrThrow(service).service().tables()) {
        Page.forEach(
            paging -> Teashop.inspect(test).exportRows(service, table.name(), paging),
            row -> stored.put(table.name() + " " + row.key(), row.fields().toString()));
      }
      assertThat(rows).isEqualTo(stored);
    }
  }

  @Test
  void aPlanIsNotInTheFeed() {
    Teashop.spoil(test, 2);
    var follower = new Follower("shop");
    follower.catchUpAndAgree();

    RepairView plan = test.plan("pricer");
    assertThat(follower.step().changes()).isEmpty();

    test.apply(plan);
    assertThat(follower.step().changes()).isNotEmpty();
  }

  @Test
  void aChangeNamesTheRepairThatMadeIt_alsoIfALiveWriteFollowsInItsPage() {
    Teashop.spoil(test, 2);
    var follower = new Follower("shop");
    follower.catchUpAndAgree();
    long repair = test.revoke("pricer").id();
    Teashop.remark(test, "clerk", 0);
    test.cluster().groups().forEach(Group::restart);

    assertThat(follower.step().changes())
        .hasSize(3)
        .extracting(FeedPage.Row::repair)
        .containsOnly(repair);
    Teashop.remark(test, "clerk", 1);
    assertThat(follower.step().changes()).singleElement().extracting(FeedPage.Row::repair).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void followersThatJoinAtAnyMomentStayRightThroughARepairAndFailovers(int seed) {
    var random = new Random(seed);
    Teashop.spoil(test, 40);
    test.as("pricer").insert(Teashop.PRODUCT, "fake", Map.of("price", 1));
    test.as("pricer").delete(Teashop.LINE, "7");
    var followers = List.of(new Follower("shop"), new Follower("books"), new Follower("shop"));
    followers.getFirst().catchUpAndAgree();
    RepairView repair = test.startRevoking("pricer");
    for (int step = 0; step < 200; step++) {
      String order = "{\"line\":\"n%d\",\"customer\":\"ann\",\"product\":\"tea\"}".formatted(step);
      test.cluster()
          .partitionOf("shop", "n" + step)
          .submit(new Command.Invoke(Caller.of("buyer"), "", "order", order, List.of()), _ -> {});
      test.cluster().timeline().runFor(Duration.ofNanos(random.nextInt(3_000_000)));
      Group group = test.cluster().partitions().get(random.nextInt(4));
      switch (random.nextInt(20)) {
        case 0 -> group.restart();
        case 1 -> group.depose(random.nextInt(2), Duration.ofMillis(20));
        case 2, 3, 4, 5 -> followers.get(random.nextInt(3)).step();
        default -> {}
      }
    }
    test.finish(repair);

    followers.forEach(Follower::catchUpAndAgree);
    assertThat(followers).allMatch(follower -> follower.resets == 1);
    assertThat(followers.getFirst().rows)
        .containsEntry("line 7", "{\"total\":110}")
        .doesNotContainKey("product fake");
  }

  @Test
  void rowsMayChangeOnEitherSideOfACopyThatIsUnderWay() {
    for (int line = 10; line < 60; line++) {
      test.as("ann").insert(Teashop.LINE, "" + line, Map.of("note", "x".repeat(40_000)));
    }
    var follower = new Follower("shop");
    int pages = 0;
    for (; follower.step().copying(); pages++) {
      test.as("ann").delete(Teashop.LINE, "" + (10 + pages));
      test.as("ann").delete(Teashop.LINE, "" + (59 - pages));
      test.as("ann").insert(Teashop.LINE, "0" + pages, Map.of("note", "y".repeat(100_000)));
    }

    assertThat(pages).isGreaterThan(3);
    follower.catchUpAndAgree();
  }

  @Test
  void nothingIsLoggedWhileNobodyFollowsAndALateFollowerCopiesAgain() {
    var logged = new int[1];
    test.cluster()
        .onCommit(
            (_, batch) ->
                logged[0] +=
                    (int) batch.puts().stream().filter(p -> p.space() == Spaces.FEED).count());
    Teashop.spoil(test, 5);
    assertThat(logged[0]).isZero();

    var follower = new Follower("shop");
    for (int line = 0; line < 4; line++) {
      follower.catchUpAndAgree();
      test.as("ann").set(Teashop.NOTE, "" + line, "seen");
      test.advance(Duration.ofMinutes(50));
    }
    assertThat(follower.resets).isEqualTo(1);
    assertThat(logged[0]).isPositive();

    test.advance(Duration.ofMinutes(20));
    logged[0] = 0;
    test.as("ann").delete(Teashop.LINE, "4");
    assertThat(logged[0]).isZero();
    follower.catchUpAndAgree();
    assertThat(follower.resets).isEqualTo(2);
  }

  @Test
  void aPartitionThatIsDownIsNamedAndHoldsUpNoOther() {
    var follower = new Follower("shop");
    follower.catchUpAndAgree();
    Teashop.spoil(test, 10);
    Group down = test.cluster().partitionOf("shop", "3");
    down.stop(0);

    FeedPage page = follower.step();

    assertThat(page.changes()).isNotEmpty().noneMatch(row -> row.key().equals("3"));
    assertThat(page.unavailable()).singleElement().asString().contains("shop");
    assertThat(page.caughtUp()).isFalse();
    down.start();
    follower.catchUpAndAgree();
    assertThat(follower.resets).isEqualTo(1);
  }

  @Test
  void aNodeWhoseJarsLackAFieldRefusesRatherThanLeaveItOut() {
    Table narrow = Table.of("shop", "product");
    var older = new Catalog().withFingerprint(7);
    older.add(Service.named("shop").tables(narrow).build(), 2);
    Leaders leaders =
        asks ->
            asks.stream()
                .map(ask -> test.cluster().call(test.cluster().group(ask.group()), ask.command()))
                .toList();
    var node = new Inspection(older, leaders, Viewer.operator("olga"));
    String cursor = node.feed("shop", null).cursor();

    assertThatThrownBy(() -> node.feed("shop", cursor)).hasMessageContaining("jars lack");
  }

  @Test
  void aCursorThatIsNotThisFeedsIsRefused() {
    String books = new Follower("books").step().cursor();

    assertThatThrownBy(() -> Teashop.inspect(test).feed("shop", books))
        .hasMessage("The cursor is for the feed of books");
    for (String cursor : List.of("", "?", books.substring(0, 40))) {
      assertThatThrownBy(() -> Teashop.inspect(test).feed("books", cursor))
          .hasMessage("The cursor is not one that the feed gave");
    }
  }
}
