package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;

/** Parcels and their bookings with the outside carrier, partitioned by parcel. */
public final class Carrier {
  /** The HTTP connector that the cluster file must define. */
  public static final String CONNECTOR = "carrier";

  /** An order's parcel has the order's key. */
  public record Book(
      String parcel, String customer, String address, String zone, long grams, boolean signature) {}

  /** What the carrier is asked for. */
  public record Booking(String address, String zone, long postage, boolean signature) {}

  /** What the carrier answered. */
  public record Booked(String parcel, String reference, String tracking) {}

  /** A parcel that somebody else booked and labelled. */
  public record DropOff(String parcel, String tracking) {}

  public record Weigh(String parcel, String zone, long grams) {}

  public record Scan(String parcel, String depot) {}

  public final String service;

  public final Table parcels;
  public final Field<String> customer;
  public final Field<Long> postage;
  public final Field<String> tracking;
  public final Field<String> depot;
  public final Field<Long> scans;
  public final Field<String> instructions;

  public final Endpoint<Book> book;
  public final Endpoint<Booked> booked;
  public final Endpoint<DropOff> dropOff;
  public final Endpoint<Weigh> weigh;
  public final Endpoint<Scan> scan;

  Carrier(String service) {
    this.service = service;

    parcels = Table.of(service, "parcels");
    customer = parcels.text("customer");
    postage = parcels.integer("postage");
    tracking = parcels.text("tracking");
    depot = parcels.text("depot");
    scans = parcels.counter("scans");
    instructions = parcels.text("instructions");

    book = new Endpoint<>(service, "book", Book.class, "parcel");
    booked = new Endpoint<>(service, "booked", Booked.class, "parcel");
    dropOff = new Endpoint<>(service, "dropOff", DropOff.class, "parcel");
    weigh = new Endpoint<>(service, "weigh", Weigh.class, "parcel");
    scan = new Endpoint<>(service, "scan", Scan.class, "parcel");
  }
}
