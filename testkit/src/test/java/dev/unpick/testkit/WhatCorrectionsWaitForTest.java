package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.ReleaseOrder;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A correction waits for the results that can change it, and for no others. */
final class WhatCorrectionsWaitForTest {
  record Buy(String customer, boolean ships) {}

  record Note(String text) {}

  record Shipped(String customer) {}

  private final Table notes = Table.of("shop", "notes");
  private final Field<Long> count = notes.integer("count");
  private final Endpoint<Buy> buy = new Endpoint<>("shop", "buy", Buy.class, "customer");
  private final Endpoint<Shipped> shipped =
      new Endpoint<>("shop", "shipped", Shipped.class, "customer");
  private final EffectKind<Note> mail =
      EffectKind.through("post", "mail", Note.class)
          .correctedBy(
              changes -> new Note("Not " + changes.stream().map(it -> it.sent().text).toList()));
  private final EffectKind<Note> label =
      EffectKind.through("carrier", "label", Note.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(9))
          .onResult(shipped);
  private final Endpoint<Buy> book = new Endpoint<>("shop", "book", Buy.class, "customer");
  private final EffectKind<Note> seat =
      EffectKind.through("theatre", "seat", Note.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(9));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(notes)
              .effect(mail)
              .effect(label)
              .effect(seat)
              .handler(Handler.of(book, 1, this::book))
              .handler(Handler.of(buy, 1, this::buy))
              .handler(
                  Handler.of(
                      shipped,
                      1,
                      (on, in) -> on.effect("it", mail, in.customer, new Note("shipped"))))
              .build(),
          Service.named("depot").build());

  private void buy(Context context, Buy in) {
    context.effect("bill", mail, in.customer, new Note("bill"));
    if (in.ships) {
      context.effect("label", label, in.customer, new Note("parcel"));
    }
  }

  private void book(Context context, Buy in) {
    context.effect("bill", mail, in.customer, new Note("bill"));
    context.effect("seat", seat, in.customer, new Note("stalls"));
  }

  @BeforeEach
  void shop() {
    unpick.as("bot").call(buy, new Buy("ann", true));
    unpick.as("other bot").call(buy, new Buy("bob", false));
  }

  private void answerVoids(Outcome outcome) {
    unpick.receivers().behave(label, _ -> outcome);
  }

  private void revoke(String principal) {
    unpick.startRevoking(principal);
    runFor(5);
  }

  private void runFor(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  private List<String> corrections() {
    return unpick.receivers().log().stream()
        .filter(it -> it.verb() == Attempt.Verb.SEND && !it.amends().isEmpty())
        .map(it -> it.reference() + " " + it.amends().size())
        .toList();
  }

  @Test
  void aVoidThatIsPendingForAWhileLeadsToOneCorrection_andHoldsNoOtherRepairs() {
    answerVoids(Outcome.pending(0));
    revoke("bot");
    unpick.cluster().groups().forEach(Group::restart);
    revoke("other bot");
    assertThat(corrections()).containsExactly("bob 1");

    answerVoids(Outcome.done(""));
    runFor(10);

    assertThat(corrections()).containsExactly("bob 1", "ann 2");
  }

  @Test
  void aVoidThatStaysPendingIsWaitedForUntilTheMessageIsReleased() {
    answerVoids(Outcome.pending(0));
    revoke("bot");

    unpick.advance(Duration.ofMinutes(11));
    runFor(3);
    assertThat(corrections()).isEmpty();

    unpick
        .cluster()
        .inspector(Viewer.operator("olga"))
        .release(1, new ReleaseOrder("enough", null, true));
    runFor(3);

    assertThat(corrections()).containsExactly("ann 1");
  }

  @Test
  void aVoidThatTakesOverTenMinutesLeadsToOneCorrection() {
    answerVoids(Outcome.pending(0));
    revoke("bot");
    unpick.advance(Duration.ofMinutes(11));
    answerVoids(Outcome.done(""));
    unpick.advance(Duration.ofMinutes(11));
    runFor(5);

    assertThat(corrections()).containsExactly("ann 2");
  }

  /** N6307. */
  @Test
  void aMessageFollowsItsStepWhileAnotherRepairIsApplying() {
    unpick.as("third bot").call(book, new Buy("cy", false));
    unpick.receivers().behave(seat, _ -> Outcome.pending(0));
    revoke("third bot");
    unpick.cluster().partitionOf("depot", "any").stop(0);
    RepairView other = unpick.startRevoking("idle bot");
    runFor(5);
    assertThat(corrections()).isEmpty();

    unpick.receivers().behave(seat, _ -> Outcome.done(""));
    runFor(20);

    assertThat(unpick.show(other).state()).isEqualTo(RepairView.State.APPLYING);
    assertThat(corrections()).containsExactly("cy 1");
  }

  @Test
  void aVoidThatIsPutOffForADayHoldsNoOtherCustomersCorrection() {
    answerVoids(Outcome.notSent("HTTP 429", Duration.ofDays(1).toNanos() / 1000));
    revoke("bot");
    revoke("other bot");

    assertThat(corrections()).containsExactly("bob 1");
  }

  @Test
  void smallRepairsBesideAnOpenPlanDoNotPutFollowUpsOff() {
    unpick.plan("other bot");
    revoke("bot");
    for (int round = 0; round < 3; round++) {
      unpick.as("clerk " + round).insert(notes, "n" + round, Map.of(count.name(), 1));
      revoke("clerk " + round);
      unpick.advance(Duration.ofSeconds(20));
    }

    assertThat(corrections()).containsExactly("ann 2");
  }
}
