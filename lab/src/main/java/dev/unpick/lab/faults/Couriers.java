package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Phase;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A service whose bookings move. Each van is asked for twice, once in case the tariff is spoiled
 * and once in case it is not, so every revocation and reinstatement of the pricing agent moves its
 * booking to the other request: under the same key, another key or another partition.
 */
public final class Couriers implements ServiceProvider {
  static final int PARTITIONS = 2;

  static final String NAME = "couriers";
  private static final int NIGHT_REQUESTS = 600;
  private static final int LIVE_REQUESTS_PER_SECOND = 20;

  /** No honest tariff is this high. */
  private static final long SPOILED_PENCE = 500;

  private static final Table DEPOTS = Table.of(NAME, "depots");
  private static final Field<String> TRACKING = DEPOTS.text("tracking");
  private static final Endpoint<Request> REQUEST =
      new Endpoint<>(NAME, "request", Request.class, "depot");
  private static final Endpoint<Booked> BOOKED =
      new Endpoint<>(NAME, "booked", Booked.class, "depot");
  private static final EffectKind<Load> BOOKING =
      EffectKind.through("carrier", "booking", Load.class)
          .voidable()
          .deduplicatedFor(Duration.ofHours(24))
          .searchable()
          .sentEvenIfLate()
          .onResult(BOOKED);

  public record Request(String depot, String van, boolean ifSpoiled, long pallets) {}

  public record Load(long pallets) {}

  public record Booked(String depot, String tracking) {}

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named(NAME)
            .tables(DEPOTS)
            .effect(BOOKING)
            .handler(Handler.of(REQUEST, 1, Couriers::request))
            .handler(Handler.of(BOOKED, 1, Couriers::booked).internal())
            .build());
  }

  private static void request(Context context, Request input) {
    boolean spoiled =
        context.lookUp(Latecomer.TARIFFS, "zone-0").get(Latecomer.PER_KILO) > SPOILED_PENCE;
    if (spoiled == input.ifSpoiled()) {
      context.effect("van", BOOKING, input.van(), new Load(input.pallets()));
    }
  }

  private static void booked(Context context, Booked input) {
    context.row(DEPOTS, input.depot()).insert().set(TRACKING, input.tracking());
  }

  /** A history whose last phase, the night, also has requests in its second half. */
  static List<Phase> addedTo(List<Phase> history, long seed) {
    var phases = new ArrayList<>(history);
    Phase night = phases.removeLast();
    var late =
        new Span(night.span().fromMicros() + night.span().micros() / 2, night.span().toMicros());
    Schedule requests = requests("night-", Series.of(seed, NIGHT_REQUESTS, late));
    phases.add(
        new Phase(
            night.name(), Schedule.all(night.schedule(), requests), night.span(), night.gap()));
    return phases;
  }

  static Schedule live(long seed, long startMicros) {
    return requests("live-", Series.atRate(seed, LIVE_REQUESTS_PER_SECOND, startMicros)).onDamage();
  }

  /** Two in a row are for one van. Some pairs differ in their loads, and some share a depot. */
  private static Schedule requests(String prefix, Series series) {
    return series.each(
        (item, _) -> {
          long van = item / 2;
          boolean ifSpoiled = (item + van) % 2 == 0;
          String depot =
              depot(
                  prefix + (van % 3 == 0 ? van + "-both" : item.toString()),
                  van % 3 == 1 && ifSpoiled ? 1 : 0);
          long pallets = van % 5 == 0 && ifSpoiled ? 2 : 1;
          return Task.invoke(
              "dispatcher", REQUEST, new Request(depot, prefix + "van-" + van, ifSpoiled, pallets));
        });
  }

  /** Neighbouring names may all fall in one partition, so one in the right partition is sought. */
  private static String depot(String stem, int shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> stem + "-" + number)
        .filter(name -> Catalog.shard(name, PARTITIONS) == shard)
        .findFirst()
        .orElseThrow();
  }
}
