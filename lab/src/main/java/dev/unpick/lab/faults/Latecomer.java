package dev.unpick.lab.faults;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/**
 * A service that is added in the middle of a run. It reads the tariff that the pricing agent
 * spoiled, so it joins repairs that began before it existed.
 */
public final class Latecomer implements ServiceProvider {
  static final String NAME = "estimates";
  static final Endpoint<Estimate> ESTIMATE =
      new Endpoint<>(NAME, "estimate", Estimate.class, "enquiry");

  static final Table TARIFFS = Table.of("carrier", "tariffs");
  private static final Field<Long> BASE = TARIFFS.integer("base");
  static final Field<Long> PER_KILO = TARIFFS.integer("perKilo");
  private static final Table ENQUIRIES = Table.of(NAME, "enquiries");
  private static final Field<String> ZONE = ENQUIRIES.text("zone");
  private static final Field<Long> PENCE = ENQUIRIES.integer("pence");

  public record Estimate(String enquiry, String zone) {}

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named(NAME)
            .tables(ENQUIRIES)
            .handler(Handler.of(ESTIMATE, 1, Latecomer::estimate))
            .build());
  }

  private static void estimate(Context context, Estimate input) {
    var tariff = context.lookUp(TARIFFS, input.zone());
    Row enquiry = context.row(ENQUIRIES, input.enquiry()).insert();
    enquiry.set(ZONE, input.zone());
    enquiry.set(PENCE, tariff.get(BASE) + tariff.get(PER_KILO));
  }
}
