package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases change kinds, payloads, connectors and result handlers. The receivers are the judge. */
final class EffectsThroughDeploymentsTest extends DeployedShop {
  @Test
  void theActiveReleasesEffectsAndResultsGoOnUnderALeaderWhoseJarLacksThem() {
    var kind = pay("bank", "pay").onResult(paid);
    var unpick = start(shop(kind));
    unpick.receivers().behave(kind, _ -> Outcome.done("{\"receipt\":\"R\"}"));
    beginDeploying(unpick, shop(pay("bank", "renamed")));

    sell(unpick, "ann");

    assertThat(heard(unpick)).containsExactly("bank 100");
    assertThat(unpick.get(receipt, "ann")).isEqualTo("R");
  }

  @Test
  void aPaymentThatOnlyAMissingReleaseCanReadWaitsForThat() {
    var unpick = start(shopInCurrencies("first"));
    Catalog first = unpick.cluster().catalog();
    unpick.cluster().setReceiver(_ -> Outcome.notSent("Busy", 0));
    sell(unpick, "ann");
    unpick.deploy(shop(pay("second", "pay")), ledger);

    unpick.cluster().loseCode(first);
    unpick.cluster().setReceiver(unpick.receivers());
    unpick.advance(Duration.ofMinutes(1));
    unpick.cluster().keepCode(first);
    unpick.advance(Duration.ofMinutes(1));

    assertThat(heard(unpick)).containsExactly("first 100");
  }

  @Test
  void aSumThatOnlyAMissingReleaseCanWorkOutIsNotShownAsNothing_andIsExactOnceThatComes() {
    var unpick = start(shop(pay("bank", "pay").worth(it -> new Money("EUR", it.amount()))));
    Catalog first = unpick.cluster().catalog();
    sell(unpick, "ann");
    unpick.deploy(shop(pay("bank", "renamed")), ledger);
    unpick.cluster().loseCode(first);
    unpick.cluster().groups().forEach(Group::restart);

    RepairView plan = unpick.plan("till");
    assertThat(plan.money()).containsOnlyKeys("XXX");

    unpick.cluster().keepCode(first);
    unpick.advance(Duration.ofSeconds(1));

    assertThat(unpick.show(plan).money()).containsOnlyKeys("EUR");
    assertThat(unpick.apply(plan).money()).containsOnlyKeys("EUR");
  }

  @Test
  void aFinishedRepairsSumIsExactTooOnceItsMissingReleaseComes() {
    var unpick = start(shop(pay("bank", "pay").worth(it -> new Money("EUR", it.amount()))));
    Catalog first = unpick.cluster().catalog();
    sell(unpick, "ann");
    unpick.deploy(shop(pay("bank", "renamed")), ledger);
    unpick.cluster().loseCode(first);
    unpick.cluster().groups().forEach(Group::restart);
    RepairView done = unpick.await(unpick.startRevoking("till"), RepairView.State.DONE);
    assertThat(done.money()).containsOnlyKeys("XXX");

    unpick.cluster().keepCode(first);
    unpick.advance(Duration.ofMinutes(1));

    KnownBug.stillBreaks(() -> assertThat(unpick.show(done).money()).containsOnlyKeys("EUR"));
  }

  @Test
  void aReversalGoesToTheProviderThatHasThePayment() {
    var unpick = start(shop(pay("first", "pay")));
    sell(unpick, "ann");
    unpick.deploy(shop(pay("second", "pay")), ledger);

    unpick.revoke("bot");
    unpick.deploy(shop(pay("third", "pay")), ledger);
    unpick.revoke("till");

    assertThat(heard(unpick)).containsExactly("first 100", "first -100", "second 10", "second -10");
  }

  @Test
  void aPayloadFromBeforeItGainedAMemberIsReversed() {
    var unpick = start(shop(pay("bank", "pay")));
    sell(unpick, "ann");
    unpick.deploy(shopInCurrencies("bank"), ledger);

    unpick.revoke("bot");

    assertThat(heard(unpick)).containsExactly("bank 100", "bank -100", "bank 10");
  }

  @Test
  void aRepairsEffectsStayListedOnceTheirServiceHasNoKindLeft() {
    var unpick = start(shop(pay("bank", "pay")));
    sell(unpick, "ann");
    long repair = unpick.revoke("bot").id();

    unpick.deploy(Service.named("shop").tables(menu).build(), ledger);

    var olga = unpick.cluster().inspector(Viewer.operator("olga"));
    assertThat(olga.outside(repair, EffectFilter.ALL, new Paging(null, 9)).items()).hasSize(1);
  }

  @Test
  void onlyARebookingHasAResultIfItsKindHasGainedOneSince() {
    var unpick = start(shop(pay("bank", "pay")));
    sell(unpick, "ann");
    var kind = pay("bank", "pay").onResult(paid);
    unpick.deploy(shop(kind), ledger);
    unpick.receivers().behave(kind, _ -> Outcome.pending(0));
    unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    unpick.receivers().behave(kind, _ -> Outcome.done("{\"receipt\":\"R\"}"));
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.get(receipt, "ann")).isEqualTo("R");
    assertThat(questions(unpick)).isEmpty();
  }

  @Test
  void anAnswerIsTakenByTheVersionOfItsHandlerThatIsActiveWhenItComes() {
    var kind = pay("bank", "pay").onResult(paid);
    var unpick = start(shop(kind));
    unpick.receivers().behave(kind, _ -> Outcome.pending(5_000_000));
    sell(unpick, "ann");
    var paidAt = new Endpoint<>("shop", "paid", PaidAt.class, "key");
    unpick.deploy(
        Service.named("shop")
            .tables(menu)
            .effect(pay("bank", "pay").onResult(paidAt))
            .handler(
                Handler.of(
                    paidAt, 2, (on, in) -> on.row(menu, in.key()).upsert().set(receipt, in.desk())))
            .build(),
        ledger);

    unpick.receivers().behave(kind, _ -> Outcome.done("{\"receipt\":\"R\",\"desk\":\"D\"}"));
    unpick.advance(Duration.ofSeconds(6));

    assertThat(unpick.get(receipt, "ann")).isEqualTo("D");
  }

  @Test
  void soIsOneWhoseResultStillWaitsThen() {
    var kind = pay("bank", "pay").onResult(paid);
    var unpick =
        start(
            Service.named("shop")
                .tables(menu)
                .effect(kind)
                .handler(
                    Handler.of(sell, 1, (on, _) -> on.effect("it", kind, "r", new Pay("k", 1))))
                .handler(
                    Handler.of(
                        paid,
                        1,
                        (on, _) ->
                            on.row(menu, on.key())
                                .upsert()
                                .set(price, on.lookUp(account, "k").find(owed).orElse(0L))))
                .build());
    unpick.receivers().behave(kind, _ -> Outcome.done("{\"receipt\":\"R\",\"desk\":\"D\"}"));
    unpick.cluster().group(2).stop(0);
    sell(unpick, "ann");
    var paidAt = new Endpoint<>("shop", "paid", PaidAt.class, "key");

    Service next =
        Service.named("shop")
            .tables(menu)
            .effect(pay("bank", "pay").onResult(paidAt))
            .handler(
                Handler.of(
                    paidAt, 2, (on, in) -> on.row(menu, in.key()).upsert().set(receipt, in.desk())))
            .build();

    unpick.cluster().deploy(new Catalog().withFingerprint(9).add(next, 1).add(ledger, 1));
    unpick.cluster().group(1).restart();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    unpick.cluster().group(2).start();
    unpick.settle();

    assertThat(unpick.get(receipt, "ann")).isEqualTo("D");
  }

  @Test
  void aPostingThatHasMovedToAYoungerActionIsStillReversedByItsVersion() {
    var kind = reversed(EffectKind.into(post, "posting"));
    Service shop =
        shop(
            kind,
            (on, amount) -> {
              if (on.key().equals(amount == 100 ? "ann" : "bob")) {
                on.effect("it", kind, "r", new Pay("k", 7));
              }
            });
    var unpick = start(shop);
    sell(unpick, "ann");
    unpick.deploy(shop, Service.named("ledger").tables(account).build());
    sell(unpick, "bob");
    unpick.revoke("bot");
    assertThat(unpick.get(owed, "k")).isEqualTo(7);

    unpick.revoke("till");

    assertThat(unpick.get(owed, "k")).isZero();
  }

  @Test
  void aPatchThatAddsAMemberToAPayloadStillCorrectsIt() {
    var unpick =
        start(
            shop(
                EffectKind.through("post", "note", Pay.class)
                    .correctedBy(all -> all.getFirst().sent())));
    sell(unpick, "ann");
    var note =
        EffectKind.through("post", "note", PayIn.class).correctedBy(all -> all.getFirst().right());
    unpick.deploy(
        Service.named("shop")
            .tables(menu)
            .effect(note)
            .handler(
                Handler.of(
                    sell,
                    2,
                    (on, in) -> on.effect("it", note, in.key(), new PayIn(in.key(), 7, "EUR"))))
            .build(),
        ledger);

    unpick.patch(sell, 1, 2);

    assertThat(heard(unpick)).containsExactly("post 100", "post 7");
  }

  @Test
  void aPatchsEffectLeavesThoughItsReleaseWasRolledBackBeforeTheAction() {
    Service faulty = shop(pay("bank", "pay"));
    var unpick = start(faulty);
    unpick.deploy(shop(pay("post", "note")), ledger);
    long mended = unpick.cluster().catalog().fingerprint();
    unpick.deploy(faulty, ledger);
    sell(unpick, "ann");
    // A patch reaches to the deployment by the fastest clock among its service's partitions.
    long fastest = unpick.cluster().group(1).wallClock() + 1_000_000;
    var patch = new Ruling.Patch("shop", "sell", 1, 1, mended, 0, Long.MAX_VALUE, fastest);

    unpick.apply(unpick.order(new Control.Patch(unpick.author(), patch)));

    assertThat(questions(unpick)).isEmpty();
    assertThat(heard(unpick)).containsExactly("bank 100", "bank -100", "post 100");
  }

  @Test
  void aPostingIsReversedAfterItsHandlersVersionHasLeftTheJar() {
    Service shop = shop(reversed(EffectKind.into(post, "posting")));
    var unpick = start(shop);
    sell(unpick, "ann");
    var postIn = new Endpoint<>("ledger", "post", PayIn.class, "key");
    unpick.deploy(
        shop,
        Service.named("ledger")
            .tables(account)
            .handler(Handler.of(postIn, 2, (_, _) -> {}))
            .build());

    unpick.revoke("till");

    assertThat(questions(unpick)).isEmpty();
    assertThat(unpick.get(owed, "ann")).isZero();
  }

  @Test
  void whatARetiredVersionHasPostedIsReplayedByIt_andNoNewPostingRunsIt() {
    Field<Long> last = account.integer("last");
    Service noting =
        Service.named("ledger")
            .tables(account)
            .handler(
                Handler.of(
                    post,
                    1,
                    (on, in) -> {
                      Row row = on.row(account, in.key()).upsert();
                      row.set(last, row.get(owed) + in.amount());
                      row.add(owed, in.amount());
                    }))
            .build();
    Service shop = shop(reversed(EffectKind.into(post, "posting")));
    var unpick = TestCluster.of(shop, noting);
    unpick.as("ann").insert(menu, "tea", Map.of("price", 10));
    unpick.as("bot").set(price, "tea", 100L);
    unpick.as("clerk").call(post, new Pay("ann", 5));
    sell(unpick, "ann");
    unpick.deploy(shop, Service.named("ledger").tables(account).build());
    unpick.revoke("bot");
    assertThat(unpick.get(last, "ann")).isEqualTo(15);

    unpick.revoke("clerk");

    assertThat(unpick.get(last, "ann")).isEqualTo(10);
    assertThat(questions(unpick)).isEmpty();
    unpick.as("till").call(sell, new Sale("bob"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    assertThat(unpick.get(owed, "bob")).isNull();
  }

  @Test
  void aReleaseWhoseKeyAndInputBothDifferCanBeRolledBack() {
    var byReceipt = new Endpoint<>("ledger", "post", Paid.class, "receipt");
    Service earlier =
        Service.named("ledger").handler(Handler.of(byReceipt, 1, (_, _) -> {})).build();

    assertThatCode(
            () -> new Catalog().add(earlier, 2).ofPartition(1).requireKeysOf(List.of(ledger)))
        .doesNotThrowAnyException();
  }

  @Test
  void aCompensationThatALaterReleaseDeclaresAnswersTheQuestion() {
    var unpick = start(shop(EffectKind.through("bank", "pay", Pay.class)));
    sell(unpick, "ann");
    unpick.revoke("bot");
    assertThat(questions(unpick)).containsExactly("no-compensation:shop:pay");

    unpick.deploy(shop(pay("bank", "pay")), ledger);
    unpick.advance(Duration.ofSeconds(2));

    assertThat(heard(unpick)).containsExactly("bank 100", "bank -100", "bank 10");
  }

  @Test
  void postingsWithTheOldInputReachALedgerThatHasANewVersion() {
    Service shop = shop(reversed(EffectKind.into(post, "posting")));
    var unpick = start(shop);
    sell(unpick, "ann");
    var postIn = new Endpoint<>("ledger", "post", PayIn.class, "key");
    unpick.deploy(
        shop,
        Service.named("ledger")
            .tables(account)
            .handler(posting)
            .handler(Handler.of(postIn, 2, (_, _) -> {}))
            .build());

    unpick.revoke("bot");

    assertThat(unpick.get(owed, "ann")).isEqualTo(10);
  }

  @Test
  void aNewFieldCanBeWrittenOnlyOnceItsReleaseIsActive() {
    var unpick = start(shop(pay("bank", "pay")));
    Table wider = Table.of("shop", "menu");
    wider.integer("price");
    wider.text("receipt");
    Field<String> note = wider.text("note");
    Group group = beginDeploying(unpick, Service.named("shop").tables(wider).build());

    assertThatThrownBy(() -> unpick.as("ann").set(note, "tea", "green"))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.UNAVAILABLE));

    finishDeploying(unpick, group);
    unpick.as("ann").set(note, "tea", "green");
    beginDeploying(unpick, shop(pay("bank", "pay")));
    unpick.as("ann").upsert(wider, "tea", Map.of("note", "black"));
    assertThat(unpick.as("ann").readRow(wider, "tea").fields())
        .hasToString("{\"price\":100,\"note\":\"black\"}");
  }

  private static Service withFields(String... names) {
    Table wider = Table.of("shop", "menu");
    wider.integer("price");
    wider.text("receipt");
    Arrays.stream(names).forEach(wider::text);
    return Service.named("shop").tables(wider, Table.of("shop", names[0] + "s")).build();
  }

  @Test
  void aReleaseThatWasNeverActiveTakesNoPlaceForItsFieldsAndTables_butOneThatWasDoes() {
    var unpick = start(shop(pay("bank", "pay")));
    Group group = beginDeploying(unpick, withFields("colur"));
    group.lagBehind(null);

    Service mended = withFields("colour");
    unpick.deploy(mended, ledger);

    unpick.as("ann").upsert(mended.tables().getFirst(), "tea", Map.of("colour", "green"));
    assertThatThrownBy(() -> unpick.deploy(withFields("color"), ledger))
        .hasMessageContaining("only at the end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not JSON", "{\"receipt\":7}"})
  void anAnswerThatDoesNotFitItsHandlerIsListedAtOnce(String answer) {
    var kind = pay("bank", "pay").onResult(paid);
    var unpick = start(shop(kind));
    unpick.receivers().behave(kind, _ -> Outcome.done(answer));

    sell(unpick, "ann");

    assertThat(questions(unpick)).singleElement().asString().startsWith("call-failed:shop:paid");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void throughRandomDeploymentsWithEffectsInFlight_oneProviderHoldsEachSaleOnce(int seed) {
    var random = new SplittableRandom(seed);
    List<Service> releases =
        List.of(
            shop(pay("first", "pay")),
            shop(pay("first", "pay").onResult(paid)),
            shop(pay("second", "pay")),
            shop(pay("second", "renamed").onResult(paid)),
            shopInCurrencies("first"),
            shopInCurrencies("third"));
    var unpick = start(releases.getFirst());
    var held = new HashMap<List<String>, Long>();
    var keys = new HashMap<List<String>, Long>();
    unpick
        .cluster()
        .setReceiver(
            attempt -> {
              int luck = random.nextInt(4);
              if (luck > 0 && keys.put(List.of(provider(attempt), attempt.key()), 1L) == null) {
                held.merge(
                    List.of(attempt.reference(), provider(attempt)), amount(attempt), Long::sum);
              }
              return switch (luck) {
                case 0 -> Outcome.notSent("busy", 3_000_000);
                case 1 -> new Outcome(Outcome.Kind.UNKNOWN, "lost", 3_000_000);
                default -> Outcome.done("{\"receipt\":\"R\"}");
              };
            });
    var sales = new ArrayList<String>();
    for (int step = 0; step < 14; step++) {
      Service next = releases.get(random.nextInt(releases.size()));
      if (random.nextBoolean()) {
        beginDeploying(unpick, next);
      } else {
        unpick.cluster().group(1).lagBehind(null);
        unpick.deploy(next, ledger);
      }
      sales.add("k" + step);
      sell(unpick, sales.getLast());
      if (step == 9) {
        unpick.revoke("bot");
      }
    }
    for (int wait = 0; wait < 60; wait++) {
      unpick.advance(Duration.ofSeconds(20));
    }

    held.values().removeIf(amount -> amount == 0);
    assertThat(held.keySet()).map(List::getFirst).containsExactlyInAnyOrderElementsOf(sales);
    assertThat(held.values()).containsOnly(10L);
    assertThat(questions(unpick)).isEmpty();
  }
}
