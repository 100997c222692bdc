package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A kept run gets what its scan had found from the record. */
final class RecordedScanTest {
  record Arrival(String key) {}

  private final Table parcel = Table.scannable("depot", "parcel");
  private final Field<String> behind = parcel.text("behind");
  private final Endpoint<Arrival> arrive = new Endpoint<>("depot", "arrive", Arrival.class, "key");
  private final Field<Long> version = parcel.integer("version");
  private final TestCluster unpick = TestCluster.of(depot(1));

  private BiFunction<Context, Integer, List<Row>> scan =
      (context, _) -> context.scan(parcel, "dock/", 1);

  private Service depot(int number) {
    Handler<Arrival> handler =
        Handler.of(
            arrive,
            number,
            (context, in) -> {
              Row own = context.row(parcel, in.key() + "/9").insert().set(version, (long) number);
              own.set(behind, scan.apply(context, number).getFirst().key());
            });
    return Service.named("depot").tables(parcel).handler(handler.fact()).build();
  }

  @Test
  void alsoIfItsOwnRowTookPartInTheScan() {
    assertAPatchedFactKeepsWhatItFound();
  }

  @Test
  void alsoInATrialThatHasAllTheOtherValuesOfTheRejectedReplay() {
    Table fees = Table.of("depot", "fees");
    Field<Long> fee = fees.integer("fee");
    Handler<Arrival> handler =
        Handler.of(
            arrive,
            1,
            (context, in) -> {
              long due = context.row(fees, in.key()).get(fee);
              if (!context.scan(parcel, "dock/", 1).getFirst().key().equals("dock/1")) {
                throw new Rejection("Not its turn");
              }
              context.row(fees, "dock/paid").insert().set(fee, due);
            });
    var test = TestCluster.of(Service.named("depot").tables(fees, parcel).handler(handler).build());
    test.as("ann").insert(fees, "dock", Map.of("fee", 5));
    test.as("ann").insert(parcel, "dock/2", Map.of());
    test.as("bot").insert(parcel, "dock/1", Map.of());
    test.as("bot").set(fee, "dock", 999L);
    test.as("ann").call(arrive, new Arrival("dock"));

    test.revoke("bot");

    assertThat(test.get(fee, "dock/paid")).isEqualTo(5);
  }

  @Test
  void alsoIfAnEarlierReleaseEndedThePrefixSooner() {
    scan =
        (context, number) ->
            context.scan(parcel, "dock/", number == 1 ? "dock/" + Character.MAX_VALUE : "dock0", 9);
    assertAPatchedFactKeepsWhatItFound();
  }

  private void assertAPatchedFactKeepsWhatItFound() {
    unpick.as("bot").insert(parcel, "dock/1", Map.of());
    unpick.as("ann").insert(parcel, "dock/2", Map.of());
    unpick.as("ann").call(arrive, new Arrival("dock"));
    unpick.revoke("bot");
    unpick.deploy(depot(2));

    unpick.patch(arrive, 1, 2);

    assertThat(unpick.get(version, "dock/9")).isEqualTo(2);
    assertThat(unpick.get(behind, "dock/9")).isEqualTo("dock/1");
    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.FACT_CHANGED);
  }
}
