package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import java.time.Duration;

/** Books parcels with the outside carrier and follows them through the depots. */
final class CarrierHandlers {
  private final Region region;
  private final Carrier own;
  private final EffectKind<Carrier.Booking> booking;

  CarrierHandlers(Region region) {
    this.region = region;
    this.own = region.carrier();
    this.booking =
        EffectKind.through(Carrier.CONNECTOR, "booking", Carrier.Booking.class)
            .voidable()
            .deduplicatedFor(Duration.ofHours(24))
            .searchable()
            .onResult(own.booked);
  }

  Service service() {
    Service.Builder service = Service.named(own.service).tables(own.parcels);
    if (region.tariffs().table.service().equals(own.service)) {
      service.tables(region.tariffs().table);
    }
    return service
        .effect(booking)
        .handler(
            Handler.of(own.dropOff, 1, this::dropOff)
                .writes(own.parcels)
                .fact()
                .described("Records a labelled parcel handed in at a depot."))
        .handler(
            Handler.of(own.scan, 1, this::scan)
                .writes(own.depot, own.scans)
                .fact()
                .described("Records that a depot scanned a parcel's label."))
        .handler(
            Handler.of(own.weigh, 1, this::weigh)
                .writes(own.postage)
                .described("Prices a parcel by its measured weight."))
        .handler(Handler.of(own.book, 1, this::book).writes(own.parcels).internal())
        .handler(
            Handler.of(own.booked, 1, this::booked)
                .writes(own.tracking)
                .calls(region.orders().tracked, region.notifications().dispatched)
                .internal())
        .independent(own.instructions, own.postage, own.tracking)
        .build();
  }

  private void book(Context context, Carrier.Book input) {
    long postage = region.tariffs().postage(context, input.zone(), input.grams());
    context
        .row(own.parcels, input.parcel())
        .insert()
        .set(own.customer, input.customer())
        .set(own.postage, postage);
    context.effect(
        "label",
        booking,
        input.parcel(),
        new Carrier.Booking(input.address(), input.zone(), postage, input.signature()));
  }

  /** After a rebooking this runs again with the new number, and so do both of its calls. */
  private void booked(Context context, Carrier.Booked input) {
    Row parcel = context.row(own.parcels, input.parcel()).set(own.tracking, input.tracking());
    context.call(
        "order", region.orders().tracked, new Orders.Tracked(input.parcel(), input.tracking()));
    context.call(
        "mail",
        region.notifications().dispatched,
        new Notifications.Dispatched(parcel.get(own.customer), input.parcel(), input.tracking()));
  }

  private void dropOff(Context context, Carrier.DropOff input) {
    Rules.create(context, own.parcels, input.parcel()).set(own.tracking, input.tracking());
  }

  private void weigh(Context context, Carrier.Weigh input) {
    long grams = Rules.positive("weight", input.grams());
    context
        .row(own.parcels, input.parcel())
        .set(own.postage, region.tariffs().postage(context, input.zone(), grams));
  }

  /** The scan happened whatever a repair finds, so a person decides if its label has changed. */
  private void scan(Context context, Carrier.Scan input) {
    Row parcel = context.row(own.parcels, input.parcel());
    if (parcel.find(own.tracking).isEmpty()) {
      throw new Rejection("The parcel has no label");
    }
    parcel.set(own.depot, input.depot()).add(own.scans, 1);
  }
}
