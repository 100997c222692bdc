package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The jar's entry point. Its one setting, {@code regions}, repeats the five services. */
public final class Tidewell implements ServiceProvider {
  public static final String REGIONS = "regions";

  @Override
  public List<Service> services(Map<String, String> settings) {
    for (String name : settings.keySet()) {
      if (!name.equals(REGIONS)) {
        throw new IllegalArgumentException("Tidewell has no setting " + name + ", only " + REGIONS);
      }
    }
    String count = settings.getOrDefault(REGIONS, "1");
    if (!count.matches("[1-9][0-9]?")) {
      throw new IllegalArgumentException("regions must be from 1 to 99, not " + count);
    }
    return regions(Integer.parseInt(count)).stream().flatMap(Tidewell::services).toList();
  }

  private static Stream<Service> services(Region region) {
    return Stream.of(
        new OrdersHandlers(region).service(),
        new InventoryHandlers(region).service(),
        new BillingHandlers(region).service(),
        new CarrierHandlers(region).service(),
        new NotificationsHandlers(region).service());
  }

  /** The first region's services have plain names, and later ones a number: {@code orders-2}. */
  public static List<Region> regions(int count) {
    var tariffs = new Tariffs("carrier");
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> Region.named(number == 1 ? "" : "-" + number, tariffs))
        .toList();
  }
}
