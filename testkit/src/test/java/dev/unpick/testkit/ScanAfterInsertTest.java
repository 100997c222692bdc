package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The record tells what a scan found, also if the handler's own rows took part in it. */
final class ScanAfterInsertTest {
  record Arrival(String key) {}

  private final Table parcel = Table.scannable("depot", "parcel");
  private final Field<String> behind = parcel.text("behind");
  private final Endpoint<Arrival> arrive = new Endpoint<>("depot", "arrive", Arrival.class, "key");
  private final Field<Long> version = parcel.integer("version");
  private final TestCluster unpick = TestCluster.of(depot(1));

  private Service depot(int number) {
    Handler<Arrival> handler =
        Handler.of(
            arrive,
            number,
            (context, in) -> {
              Row own = context.row(parcel, in.key() + "/9").insert().set(version, (long) number);
              own.set(behind, context.scan(parcel, in.key() + "/", 1).getFirst().key());
            });
    return Service.named("depot").tables(parcel).handler(handler.fact()).build();
  }

  @Test
  void aPatchedFactKeepsWhatItsScanHadFound() {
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
