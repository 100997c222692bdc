package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair ends while partitions take turns to be down. So should its refunds. */
final class RefundsAmidRestartsTest {
  private static final Duration TURN = Duration.ofSeconds(3);
  private static final int TURNS = 10;

  record At(String key) {}

  record Charge(long cents) {}

  private static final class Shop {
    final String name;
    final Table items;
    final Field<Long> price;
    final Field<Long> note;
    final Endpoint<At> sell;
    final Endpoint<At> sellWithNotes;
    final Endpoint<At> copy;
    final EffectKind<Charge> charge;

    Shop(String name) {
      this.name = name;
      items = Table.of(name, "items");
      price = items.integer("price");
      note = items.integer("note");
      sell = new Endpoint<>(name, "sell", At.class, "key");
      sellWithNotes = new Endpoint<>(name, "sellWithNotes", At.class, "key");
      copy = new Endpoint<>(name, "copy", At.class, "key");
      charge =
          EffectKind.through("bank", name, Charge.class)
              .deduplicatedFor(Duration.ofDays(1))
              .reversedBy(it -> new Charge(-it.cents));
    }

    Service beside(Shop other) {
      return Service.named(name)
          .tables(items)
          .effect(charge)
          .handler(Handler.of(sell, 1, this::sell))
          .handler(Handler.of(sellWithNotes, 1, this::sellWithNotes))
          .handler(Handler.of(copy, 1, (it, in) -> copy(it, in, other)))
          .build();
    }

    private void sell(Context context, At in) {
      context.effect("pay", charge, in.key, new Charge(context.row(items, in.key).get(price)));
    }

    private void sellWithNotes(Context context, At in) {
      long extra = context.row(items, in.key + "/notes").get(note);
      var sum = new Charge(context.row(items, in.key).get(price) + extra);
      context.effect("pay", charge, in.key + " with notes", sum);
    }

    private void copy(Context context, At in, Shop other) {
      String notes = in.key + "/notes";
      context.row(items, notes).set(note, context.lookUp(other.items, notes).get(other.note) + 1);
    }
  }

  private final Shop east = new Shop("east");
  private final Shop west = new Shop("west");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(east.beside(west), 2).add(west.beside(east), 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private void overcharge(Shop shop, String key) {
    unpick.as("ann").insert(shop.items, key, Map.of("price", 100));
    unpick.as("bot").set(shop.price, key, 900L);
    unpick.as("till").call(shop.sell, new At(key));
  }

  /** The note rests on the wrong price, and no charge rests on the note. */
  private void putANoteInDoubt(Shop shop) {
    unpick.as("ann").insert(shop.items, "tea/notes", Map.of());
    Actor clerk = unpick.as("clerk");
    clerk.read(shop.price, "tea");
    clerk.set(shop.note, "tea/notes", 1L);
  }

  private long paid(Shop shop) {
    return unpick.receivers().sent(shop.charge).stream().mapToLong(Charge::cents).sum();
  }

  private void revokeInTurns(Group one, Group other) {
    revokeInTurns(one, other, TURN, TURNS, _ -> {});
  }

  private void revokeInTurns(
      Group one, Group other, Duration length, int turns, IntConsumer beforeTurn) {
    other.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    for (int turn = 0; turn < turns; turn++) {
      beforeTurn.accept(turn);
      cluster.timeline().runFor(length);
      (turn % 2 == 0 ? one : other).stop(0);
      (turn % 2 == 0 ? other : one).start();
    }
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
  }

  private List<Group> overchargeInEachPartition() {
    List<Group> both = List.of(cluster.group(1), cluster.group(2));
    for (Group partition : both) {
      overcharge(east, keyIn(partition));
    }
    return both;
  }

  private String keyIn(Group partition) {
    return IntStream.range(0, 100)
        .mapToObj(it -> "item " + it)
        .filter(it -> cluster.partitionOf("east", it).equals(partition))
        .findFirst()
        .orElseThrow();
  }

  /** N4002. */
  @Test
  void twoPartitionsOfOneServiceNeedNotMeet() {
    List<Group> both = overchargeInEachPartition();

    revokeInTurns(both.getFirst(), both.getLast());

    assertThat(paid(east)).isEqualTo(200);
  }

  @Test
  void evenIfNoCoordinatorLastsFromOneTurnToTheNext() {
    List<Group> both = overchargeInEachPartition();

    revokeInTurns(
        both.getFirst(), both.getLast(), TURN, TURNS, _ -> cluster.coordinator().restart());

    assertThat(paid(east)).isEqualTo(200);
    both.forEach(Group::start);
    cluster.timeline().runFor(TURN);
    assertThat(paid(east)).isEqualTo(200);
  }

  /** N4008. */
  @Test
  void norNeedTwoServicesThatEachHaveAnOpenDecision() {
    for (Shop shop : List.of(east, west)) {
      overcharge(shop, "tea");
      putANoteInDoubt(shop);
    }

    revokeInTurns(cluster.partitionOf("east", "tea"), cluster.partitionOf("west", "tea"));

    assertThat(List.of(paid(east), paid(west))).containsOnly(100L);
  }

  /**
   * The search must go from west to east and back. A turn of 40 s counts as an outage, in which a
   * review has a partial outcome.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void norNeedTwoServicesThatADecisionLeadsThrough(int seconds) {
    leadADecisionThroughBoth(2);

    revokeInTurns(
        cluster.partitionOf("east", "tea"),
        cluster.partitionOf("west", "tea"),
        Duration.ofSeconds(seconds),
        2 * TURNS,
        turn -> {
          if (turn % 4 == 3) {
            cluster.coordinator().restart();
          }
        });

    assertThat(paid(west)).isEqualTo(100);
    assertThat(paid(east)).as("only the sale that rests on the note waits").isEqualTo(100 + 902);
  }

  @Test
  void evenIfTheirTurnsAreOutages_andARepairEndsInEach() {
    leadADecisionThroughBoth(4);
    Group sales = cluster.partitionOf("east", "tea");
    String key = keyIn(cluster.group(3 - sales.number()));
    unpick.as("ann").insert(east.items, key, Map.of());
    List<ActionId> edits =
        IntStream.range(0, 2 * TURNS)
            .mapToObj(it -> unpick.as("ann").set(east.price, key, (long) it).action())
            .toList();

    revokeInTurns(
        sales,
        cluster.partitionOf("west", "tea"),
        Duration.ofSeconds(40),
        edits.size(),
        turn ->
            unpick.order(
                new Control.Decide(
                    unpick.author(), null, List.of(Ruling.Verdict.cancel(edits.get(turn))))));

    assertThat(paid(west)).isEqualTo(100);
    assertThat(paid(east)).isEqualTo(100 + 904);
  }

  private void leadADecisionThroughBoth(int hops) {
    overcharge(west, "tea");
    putANoteInDoubt(west);
    overcharge(east, "tea");
    unpick.as("ann").insert(east.items, "tea/notes", Map.of());
    for (int hop = 1; hop <= hops; hop++) {
      unpick.as("ann").call((hop % 2 == 1 ? east : west).copy, new At("tea"));
    }
    unpick.as("till").call(east.sellWithNotes, new At("tea"));
  }

  /** A leader dies every tenth of a second, with batches in flight, and messages get lost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whatADecisionReachesWaitsHoweverOftenItsSearchChangesHands(int seed) {
    overcharge(west, "tea");
    putANoteInDoubt(west);
    overcharge(east, "tea");
    unpick.as("ann").insert(east.items, "tea/notes", Map.of());
    for (int hop = 1; hop <= 40; hop++) {
      Shop shop = hop % 2 == 1 ? east : west;
      unpick.as("ann").call(shop.copy, new At("tea"));
      if (hop > 34) {
        unpick.as("till").call(shop.sellWithNotes, new At("tea"));
      }
    }
    long before = paid(east) + paid(west);
    var random = new Random(seed);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long[] messageDelays(int from, int to) {
            return random
                .longs(random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(2), 0, 20_000)
                .toArray();
          }

          @Override
          public long commitDelay(int group) {
            return 10_000;
          }
        });

    unpick.startRevoking("bot");
    for (int kill = 0; kill < 300; kill++) {
      cluster.timeline().runFor(Duration.ofMillis(100));
      Group group = cluster.group(random.nextInt(cluster.groups().size()));
      group.stop(random.nextInt(group.proposals().size() + 1));
      group.start();
    }
    cluster.setConditions(Conditions.CALM);
    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertThat(paid(east) + paid(west)).isEqualTo(before - 2 * 800);
  }

  @Test
  void aNewLeaderGoesByTheReviewThatTheLastHad() {
    overcharge(west, "tea");
    putANoteInDoubt(west);
    unpick.as("till").call(west.sellWithNotes, new At("tea"));
    unpick.revoke("bot");
    var pages = new AtomicInteger();
    cluster.onCommit(
        (group, batch) ->
            batch.puts().stream()
                .filter(put -> group != Catalog.COORDINATOR)
                .filter(put -> put.space() == Spaces.SEARCH_OF_DECISIONS)
                .forEach(_ -> pages.incrementAndGet()));

    cluster.groups().forEach(Group::restart);
    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertThat(pages).hasValue(0);
    assertThat(paid(west)).isEqualTo(100 + 901);
    assertThat(
            cluster
                .partitionOf("west", "tea")
                .store()
                .scan(Spaces.SEARCH_OF_DECISIONS, new byte[0], null, 1))
        .isEmpty();
  }

  /** N4509. Each of the 300 hops of the search takes a message. */
  @Test
  void aRefundLeavesThoughNoLeaderLastsAsLongAsASearch() {
    overcharge(west, "tea");
    putANoteInDoubt(west);
    unpick.as("ann").insert(east.items, "tea/notes", Map.of());
    for (int hop = 0; hop < 300; hop++) {
      unpick.as("ann").call((hop % 2 == 0 ? east : west).copy, new At("tea"));
    }
    cluster.setConditions(
        new Conditions() {
          @Override
          public long[] messageDelays(int from, int to) {
            return new long[] {20_000};
          }
        });

    RepairView repair = unpick.startRevoking("bot");
    for (int turn = 0; turn < TURNS; turn++) {
      cluster.timeline().runFor(TURN);
      cluster.partitionOf(turn % 2 == 0 ? "east" : "west", "tea").restart();
    }

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(paid(west)).isEqualTo(100);
  }
}
