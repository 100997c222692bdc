package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;

/** Products, their list prices and their stock, partitioned by product. */
public final class Inventory {
  public record Stock(String product, String description, BigDecimal listPrice, long quantity) {}

  public record Movement(String product, long quantity) {}

  public record Transfer(String product, String zone, long grams) {}

  public final String service;

  public final Table products;
  public final Field<String> description;
  public final Field<BigDecimal> listPrice;
  public final Field<Long> available;
  public final Field<Long> reserved;
  public final Field<Long> backordered;

  /** What has been spent, in pence, on moving the product between depots. */
  public final Field<Long> freight;

  public final Endpoint<Stock> stock;
  public final Endpoint<Movement> receive;
  public final Endpoint<Movement> writeOff;
  public final Endpoint<Movement> reserve;
  public final Endpoint<Transfer> transfer;

  Inventory(String service) {
    this.service = service;

    products = Table.of(service, "products");
    description = products.text("description");
    listPrice = products.decimal("listPrice");
    available = products.counter("available");
    reserved = products.counter("reserved");
    backordered = products.counter("backordered");
    freight = products.counter("freight");

    stock = new Endpoint<>(service, "stock", Stock.class, "product");
    receive = new Endpoint<>(service, "receive", Movement.class, "product");
    writeOff = new Endpoint<>(service, "writeOff", Movement.class, "product");
    reserve = new Endpoint<>(service, "reserve", Movement.class, "product");
    transfer = new Endpoint<>(service, "transfer", Transfer.class, "product");
  }
}
