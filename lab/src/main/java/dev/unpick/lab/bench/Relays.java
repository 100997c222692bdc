package dev.unpick.lab.bench;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three small services whose only purpose is to make awkward shapes of damage. Each has one table
 * of gauges, and each passes a hop on to the next, in a ring.
 */
public final class Relays implements ServiceProvider {
  static final List<Relay> RING =
      Stream.of("relay-a", "relay-b", "relay-c").map(Relay::new).toList();

  static final long SHUT = 0;
  static final long OPEN = 1;

  public record Amount(String gauge, long amount) {}

  public record Hop(String gauge, long carried, int hopsLeft) {}

  /** A gauge, and the one of any relay that it takes a value from. */
  public record Link(String gauge, int relay, String upstream) {}

  /** One of the three. */
  static final class Relay {
    final Table gauges;
    final Field<Long> value;
    final Field<Long> gate;
    final Field<Long> stock;
    final Field<Long> misses;
    final Endpoint<Hop> hop;
    final Endpoint<Hop> launch;
    final Endpoint<Link> link;
    final Endpoint<Amount> add;
    final Endpoint<Amount> take;

    private Relay(String service) {
      gauges = Table.of(service, "gauges");
      value = gauges.integer("value");
      stock = gauges.counter("stock");
      misses = gauges.counter("misses");
      gate = gauges.integer("gate");
      hop = new Endpoint<>(service, "hop", Hop.class, "gauge");
      launch = new Endpoint<>(service, "launch", Hop.class, "gauge");
      link = new Endpoint<>(service, "link", Link.class, "gauge");
      add = new Endpoint<>(service, "add", Amount.class, "gauge");
      take = new Endpoint<>(service, "take", Amount.class, "gauge");
    }

    private Service service(Relay next) {
      return Service.named(gauges.service())
          .tables(gauges)
          .handler(Handler.of(hop, 1, (context, input) -> hop(context, input, next)))
          .handler(Handler.of(launch, 1, (context, input) -> launch(context, input, next)))
          .handler(Handler.of(link, 1, this::link))
          .handler(Handler.of(add, 1, (context, input) -> row(context).add(stock, input.amount())))
          .handler(Handler.of(take, 1, this::take))
          .build();
    }

    /** Neither commutes nor forgets, so every later value depends on every earlier one. */
    private long mix(Context context, long carried) {
      Row gauge = row(context);
      long mixed = Math.floorMod(gauge.get(value) * 31 + carried * 17 + 1, 999_999_999_989L);
      gauge.set(value, mixed);
      return mixed;
    }

    private void link(Context context, Link input) {
      Relay source = RING.get(input.relay());
      mix(context, context.lookUp(source.gauges, input.upstream()).get(source.value));
    }

    private void hop(Context context, Hop input, Relay next) {
      long mixed = mix(context, input.carried());
      if (input.hopsLeft() > 0) {
        context.call("next", next.hop, new Hop(input.gauge(), mixed, input.hopsLeft() - 1));
      }
    }

    /** A hop that goes on only while the gauge's gate is open. */
    private void launch(Context context, Hop input, Relay next) {
      int hopsLeft = row(context).get(gate) == OPEN ? input.hopsLeft() : 0;
      hop(context, new Hop(input.gauge(), input.carried(), hopsLeft), next);
    }

    private void take(Context context, Amount input) {
      Row gauge = row(context);
      if (gauge.atLeast(stock, input.amount())) {
        gauge.add(stock, -input.amount());
      } else {
        gauge.add(misses, 1);
      }
    }

    private Row row(Context context) {
      return context.row(gauges, context.key());
    }
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return IntStream.range(0, RING.size())
        .mapToObj(index -> RING.get(index).service(RING.get((index + 1) % RING.size())))
        .toList();
  }
}
