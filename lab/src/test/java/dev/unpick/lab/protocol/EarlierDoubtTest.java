package dev.unpick.lab.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.oracle.Forgery;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Before release 0.5.0, an action in doubt kept its last run. */
final class EarlierDoubtTest {
  record Split(String bill) {}

  private static final Table BILLS = Table.of("cafe", "bills");
  private static final Field<Long> GUESTS = BILLS.integer("guests");
  private static final Field<Long> SHARE = BILLS.integer("share");
  private static final Endpoint<Split> SPLIT = new Endpoint<>("cafe", "split", Split.class, "bill");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("cafe")
              .tables(BILLS)
              .handler(Handler.of(SPLIT, 1, EarlierDoubtTest::split))
              .build());

  private static void split(Context context, Split in) {
    Row bill = context.row(BILLS, in.bill);
    bill.set(SHARE, 12 / bill.get(GUESTS));
  }

  private void askAboutItsLastRun(ActionId action) {
    Revised revised = requireNonNull(unpick.revised().get(action));
    var doubt = new Doubt(Doubt.Cause.HANDLER_MISSING, "", "", 1, false);
    Revised asked = revised.plus(revised.standing().withDoubt(doubt));
    Group group = unpick.cluster().group(action.partition());
    group.stop(0);
    Forgery.replace(group.store(), asked);
    group.start();
  }

  @Test
  void itStandsUntilItsValuesChange_andThenCountsAsARelapse() {
    unpick.as("ann").insert(BILLS, "a", Map.of("guests", 0));
    unpick.as("first").set(GUESTS, "a", 3L);
    unpick.as("second").set(GUESTS, "a", 3L);
    unpick.as("third").set(GUESTS, "a", 1L);
    ActionId split = unpick.as("ann").call(SPLIT, new Split("a")).action();
    unpick.revoke("third");
    askAboutItsLastRun(split);
    unpick.revoke("second");
    assertThat(unpick.get(SHARE, "a")).isEqualTo(4);

    RepairView repair =
        unpick.await(unpick.startRevoking("first"), RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    assertThat(unpick.get(SHARE, "a")).isEqualTo(4);

    unpick.apply(repair);

    assertThat(unpick.get(SHARE, "a")).isEqualTo(12);
    assertThat(repair.partitions().stream().mapToLong(share -> share.tally().relapses()).sum())
        .isEqualTo(1);
  }
}
