package dev.unpick.lab.faults;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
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
 * spoiled, so it joins repairs that began before it existed. Each of its releases charges another
 * fee under the same version, and declares a call that the release before it lacks.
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

  private static final Field<Long> QUOTED = ENQUIRIES.integer("quoted");
  private static final String RELEASE = "release";
  private static final int MOST_ESTIMATES = 200;

  public record Quote(String enquiry, long pence) {}

  static Map<String, String> settings(int release) {
    return Map.of(RELEASE, Integer.toString(release));
  }

  public record Estimate(String enquiry, String zone) {}

  @Override
  public List<Service> services(Map<String, String> settings) {
    int release = Integer.parseInt(settings.getOrDefault(RELEASE, "0"));
    var service =
        Service.named(NAME)
            .tables(ENQUIRIES)
            .handler(
                Handler.of(ESTIMATE, 1, (context, input) -> estimate(context, input, release))
                    .writes(ENQUIRIES)
                    .calls(quote(release)));
    for (int each = 0; each <= release; each++) {
      service.handler(Handler.of(quote(each), 1, Latecomer::quote).writes(ENQUIRIES).internal());
    }
    return List.of(service.build());
  }

  /** A tenth of a run's rate, within a limit. The name sets its enquiries apart. */
  static Schedule estimates(String name, long seed, int rate, long startMicros) {
    return Series.atRate(seed, Math.min(rate / 10.0, MOST_ESTIMATES), startMicros)
        .each(
            (item, random) ->
                Task.invoke(
                    Firm.agent(random),
                    ESTIMATE,
                    new Estimate(name + "-" + item, "zone-" + random.nextInt(4))));
  }

  private static Endpoint<Quote> quote(int release) {
    return new Endpoint<>(NAME, "quote" + release, Quote.class, "enquiry");
  }

  private static void quote(Context context, Quote input) {
    context.row(ENQUIRIES, input.enquiry()).insert().set(QUOTED, input.pence());
  }

  private static void estimate(Context context, Estimate input, int release) {
    var tariff = context.lookUp(TARIFFS, input.zone());
    Row enquiry = context.row(ENQUIRIES, input.enquiry()).insert();
    enquiry.set(ZONE, input.zone());
    long pence = tariff.get(BASE) + tariff.get(PER_KILO) + release;
    enquiry.set(PENCE, pence);
    context.call("quote", quote(release), new Quote("quote-" + input.enquiry(), pence));
  }
}
