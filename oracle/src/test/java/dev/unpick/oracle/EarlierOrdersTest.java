package dev.unpick.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.coordinator.VerdictIndex;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first release stored a person's undo just as it stored its own after a void. */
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
                    undone.trigger(),
                    false));
    Group group = unpick.cluster().group(action.partition());
    group.stop(0);
    Forgery.replace(group.store(), earlier);
    group.start();

    Group coordinator = unpick.cluster().group(Catalog.COORDINATOR);
    coordinator.stop(0);
    var staging = new Staging(coordinator.store(), 0, 1);
    new VerdictIndex(staging).published(action, undone.repair());
    coordinator.store().apply(requireNonNull(staging.seal()));
    coordinator.start();
  }

  /** Returns the action of its result. */
  private ActionId bookALabel() {
    unpick.receivers().behave(LABEL, attempt -> Outcome.done(attempt.payload()));
    unpick.as("ann").insert(PARCELS, "p", Map.of("postage", 10));
    unpick.as("bot").set(POSTAGE, "p", 999L);
    unpick.as("shipper").call(SHIP, new Parcel("p", 0));
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(paging -> inspector.exportHistory("post", TimeRange.ALL, paging))
        .getLast()
        .action()
        .id();
  }

  private void assertTheOracleAgrees(List<RepairView> repairs) {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(unpick.cluster().catalog(), stores, repairs).check().examples()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebookingLeavesAPersonsUndoOfItsResult(boolean isOfFirstRelease) {
    ActionId result = bookALabel();
    unpick.amend(Amendment.undo(result));
    if (isOfFirstRelease) {
      storeItsUndoWhole(result);
    }

    unpick.revoke("bot");

    assertTheOracleAgrees(unpick.repairs());
    assertThat(unpick.get(PAID, "p")).isNull();
  }

  @Test
  void itEndsTheUndoThatTheFirstReleaseGaveAfterAVoid() {
    ActionId result = bookALabel();
    unpick.revoke("shipper");
    storeItsUndoWhole(result);
    long followUp = requireNonNull(unpick.revised().get(result)).standing().repair();

    unpick.reinstate("shipper");

    List<Ruling> plainUndo = List.of(Ruling.Verdict.cancel(result));
    assertTheOracleAgrees(
        unpick.repairs().stream()
            .map(it -> it.id() == followUp ? it.withRulings(plainUndo) : it)
            .toList());
    assertThat(unpick.get(PAID, "p")).isEqualTo(999);
  }
}
