package dev.unpick.examples.tidewell;

/** Five services that work together. All regions share one table of tariffs. */
public record Region(
    Orders orders,
    Inventory inventory,
    Billing billing,
    Carrier carrier,
    Notifications notifications,
    Tariffs tariffs) {

  static Region named(String suffix, Tariffs tariffs) {
    return new Region(
        new Orders("orders" + suffix),
        new Inventory("inventory" + suffix),
        new Billing("billing" + suffix),
        new Carrier("carrier" + suffix),
        new Notifications("notifications" + suffix),
        tariffs);
  }
}
