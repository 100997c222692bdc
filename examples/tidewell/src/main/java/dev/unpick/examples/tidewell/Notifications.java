package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;

/** Customers' addresses and the mail sent to them, partitioned by customer. */
public final class Notifications {
  /** The SMTP connector that the cluster file must define. */
  public static final String CONNECTOR = "mail";

  public record Register(String customer, String email) {}

  public record Invoiced(String customer, String order, long number, long pence, boolean held) {}

  public record Dispatched(String customer, String order, String tracking) {}

  public record Viewed(String customer) {}

  public final String service;

  public final Table contacts;
  public final Field<String> email;
  public final Field<Long> mailed;
  public final Field<Long> views;

  public final Endpoint<Register> register;
  public final Endpoint<Invoiced> invoiced;
  public final Endpoint<Dispatched> dispatched;
  public final Endpoint<Viewed> viewed;

  Notifications(String service) {
    this.service = service;

    contacts = Table.of(service, "contacts");
    email = contacts.text("email");
    mailed = contacts.counter("mailed");
    views = contacts.counter("views");

    register = new Endpoint<>(service, "register", Register.class, "customer");
    invoiced = new Endpoint<>(service, "invoiced", Invoiced.class, "customer");
    dispatched = new Endpoint<>(service, "dispatched", Dispatched.class, "customer");
    viewed = new Endpoint<>(service, "viewed", Viewed.class, "customer");
  }
}
