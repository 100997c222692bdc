package dev.unpick.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order keeps the meaning that it had in the release which took it. */
final class EarlierOrdersTest {
  record Parcel(String key, long postage) {}

  private static final Table PARCELS = Table.of("post", "parcels");
  private static final Field<Long> POSTAGE = PARCELS.integer("postage");
  private static final Field<Long> PAID = PARCELS.integer("paid");
  private static final Endpoint<Parcel> SHIP = new Endpoint<>("post", "ship", Parcel.class, "key");
  private static final Endpoint<Parcel> BOOKED =
      new Endpoint<>("post", "booked", Parcel.class, "key");
  private static final EffectKind<Parcel> LABEL =
      EffectKind.through("carrier", "label", Parcel.class).voidable().onResult(BOOKED);

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("post")
              .tables(PARCELS)
              .effect(LABEL)
              .handler(
                  Handler.of(
                      SHIP,
                      1,
                      (it, in) ->
                          it.effect(
                              "it",
                              LABEL,
                              in.key,
                              new Parcel(in.key, it.row(PARCELS, in.key).get(POSTAGE)))))
              .handler(
                  Handler.of(BOOKED, 1, (it, in) -> it.row(PARCELS, in.key).set(PAID, in.postage)))
              .build());

  private void storeItsUndoWhole(ActionId action) {
    Revised revised = requireNonNull(unpick.revised().get(action));
    Revision undone = revised.standing();
    var whole =
        new VerdictLog.Entry(
            undone.repair(), VerdictLog.Entry.WHOLE, Ruling.Verdict.cancel(action));
    Revised earlier =
        Revised.never(revised.action())
            .plus(
                new Revision(
                    undone.repair(),
                    undone.offered(),
                    new VerdictLog(List.of(whole)),
                    undone.run(),
                    null,
                    false,
                    undone.trigger()));
    Group group = unpick.cluster().group(action.partition());
    group.stop(0);
    Forgery.replace(group.store(), earlier);
    group.start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebookingEndsOnlyTheFirstReleasesUndoOfItsResult(boolean isOfFirstRelease) {
    unpick.receivers().behave(LABEL, attempt -> Outcome.done(attempt.payload()));
    unpick.as("ann").insert(PARCELS, "p", Map.of("postage", 10));
    unpick.as("bot").set(POSTAGE, "p", 999L);
    unpick.as("ann").call(SHIP, new Parcel("p", 0));
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    ActionId result =
        Page.all(paging -> inspector.exportHistory("post", TimeRange.ALL, paging))
            .getLast()
            .action()
            .id();
    unpick.amend(Amendment.undo(result));
    if (isOfFirstRelease) {
      storeItsUndoWhole(result);
    }

    unpick.revoke("bot");

    assertThat(unpick.get(PAID, "p")).isEqualTo(isOfFirstRelease ? Long.valueOf(10) : null);
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check().examples())
        .isEmpty();
  }
}
