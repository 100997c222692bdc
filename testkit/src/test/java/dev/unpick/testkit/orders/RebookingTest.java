package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rebooking brings a new answer, whatever had been made of the old one. */
final class RebookingTest {
  record Parcel(String key) {}

  record Label(long postage) {}

  record Booked(String key, String tracking) {}

  private final Table parcel = Table.of("post", "parcel");
  private final Field<Long> postage = parcel.integer("postage");
  private final Field<String> tracking = parcel.text("tracking");
  private final Endpoint<Parcel> ship = new Endpoint<>("post", "ship", Parcel.class, "key");
  private final Endpoint<Booked> booked = new Endpoint<>("post", "booked", Booked.class, "key");
  private final EffectKind<Label> label =
      EffectKind.through("carrier", "label", Label.class).voidable().onResult(booked);
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("post")
              .tables(parcel)
              .effect(label)
              .handler(
                  Handler.of(
                      ship,
                      1,
                      (context, in) ->
                          context.effect(
                              "it",
                              label,
                              in.key(),
                              new Label(context.row(parcel, in.key()).get(postage)))))
              .handler(
                  Handler.of(
                      booked,
                      1,
                      (context, in) -> context.row(parcel, in.key()).set(tracking, in.tracking())))
              .build());

  /** Returns the action that took the carrier's answer. */
  private ActionId shipAtTheBotsPostage() {
    unpick
        .receivers()
        .behave(
            label,
            attempt ->
                Outcome.done(
                    attempt.verb() == Attempt.Verb.SEND
                        ? "{\"tracking\":\"T"
                            + Json.read(attempt.payload(), Label.class).postage()
                            + "\"}"
                        : ""));
    unpick.as("ann").insert(parcel, "p", Map.of("postage", 10));
    unpick.as("bot").set(postage, "p", 999L);
    unpick.as("ann").call(ship, new Parcel("p"));
    Inspection inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(paging -> inspector.exportHistory("post", TimeRange.ALL, paging))
        .getLast()
        .action()
        .id();
  }

  @Test
  void aCorrectionOfTheOldAnswerEnds() {
    unpick.amend(Depot.change(shipAtTheBotsPostage(), "tracking", "corrected"));

    unpick.revoke("bot");

    assertThat(unpick.get(tracking, "p")).isEqualTo("T10");
  }

  @Test
  void aPersonsUndoStands() {
    unpick.amend(Amendment.undo(shipAtTheBotsPostage()));

    unpick.revoke("bot");

    assertThat(unpick.receivers().standing(label)).containsExactly(new Label(10));
    assertThat(unpick.get(tracking, "p")).isNull();
  }
}
