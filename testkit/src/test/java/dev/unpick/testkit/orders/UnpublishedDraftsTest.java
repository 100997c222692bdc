package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The drafts of an attempt that was stopped before it published are no part of history. */
final class UnpublishedDraftsTest {
  private static final Table PARCELS = Table.of("shop", "parcels");
  private static final Field<Long> LAST = PARCELS.integer("last");
  private static final Endpoint<Count> SHIP = new Endpoint<>("shop", "ship", Count.class, "key");
  private static final Endpoint<Count> PACK = new Endpoint<>("shop", "pack", Count.class, "key");

  record Count(String key, long count) {}

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(PARCELS)
                      .handler(Handler.of(SHIP, 1, UnpublishedDraftsTest::ship))
                      .handler(Handler.of(PACK, 1, UnpublishedDraftsTest::pack))
                      .build(),
                  1),
          Settings.defaults("test"));

  private static void ship(Context context, Count input) {
    for (int index = 0; index < input.count(); index++) {
      context.call("pack-" + index, PACK, new Count(input.key(), index));
    }
  }

  private static void pack(Context context, Count input) {
    context.row(PARCELS, input.key()).upsert().set(LAST, input.count());
  }

  @Test
  void aTakeBackDoesNotLookForACallThatWasOnlyDrafted() {
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    ActionId request = unpick.as("till").call(SHIP, new Count("ann", 1)).action();
    ActionId call =
        Page.all(page -> operator.exportHistory("shop", TimeRange.ALL, page))
            .getLast()
            .action()
            .id();
    var amendments = List.of(Depot.change(call, "count", 7), Depot.change(request, "count", 2));
    long plan =
        operator
            .amend(
                new Control.Author("rogue", "a test", ""),
                new AmendmentOrder(amendments, "a test", null, null))
            .id();
    var reports = unpick.cluster().network().hold((_, to) -> to == Catalog.COORDINATOR);
    unpick.order(new Control.Apply(unpick.author(), plan, null));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    unpick.order(
        new Control.Revoke(
            unpick.author(), List.of(new Ruling.Revoke("rogue", 0, Long.MAX_VALUE)), true));

    RepairView stopped = unpick.order(new Control.Stop(unpick.author(), plan));
    reports.drop();
    unpick.advance(Duration.ofSeconds(1));
    unpick.settle();

    assertThat(stopped.state()).isEqualTo(RepairView.State.DISCARDED);
    assertThat(unpick.get(LAST, "ann")).isZero();
  }
}
