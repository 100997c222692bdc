package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;

/** Keeps stock in counters, so that one wrong reservation does not taint all the later ones. */
final class InventoryHandlers {
  private final Tariffs tariffs;
  private final Inventory own;

  InventoryHandlers(Region region) {
    this.tariffs = region.tariffs();
    this.own = region.inventory();
  }

  Service service() {
    return Service.named(own.service)
        .tables(own.products)
        .handler(
            Handler.of(own.stock, 1, this::stock)
                .writes(own.products)
                .described("Starts selling a product."))
        .handler(
            Handler.of(own.receive, 1, this::receive)
                .writes(own.available)
                .fact()
                .described("Records goods that arrived at the warehouse."))
        .handler(
            Handler.of(own.writeOff, 1, this::writeOff)
                .writes(own.available)
                .fact()
                .described("Records goods that were lost or damaged."))
        .handler(
            Handler.of(own.transfer, 1, this::transfer)
                .writes(own.freight)
                .described("Charges a product for a pallet sent to another depot."))
        .handler(
            Handler.of(own.reserve, 1, this::reserve)
                .writes(own.available, own.reserved, own.backordered)
                .internal())
        .build();
  }

  private void stock(Context context, Inventory.Stock input) {
    Rules.create(context, own.products, input.product())
        .set(own.description, input.description())
        .set(own.listPrice, input.listPrice())
        .add(own.available, input.quantity());
  }

  private void receive(Context context, Inventory.Movement input) {
    context
        .row(own.products, input.product())
        .add(own.available, Rules.positive("quantity", input.quantity()));
  }

  private void writeOff(Context context, Inventory.Movement input) {
    context
        .row(own.products, input.product())
        .add(own.available, -Rules.positive("quantity", input.quantity()));
  }

  private void reserve(Context context, Inventory.Movement input) {
    Row product = context.row(own.products, input.product());
    // A guard, not a read: this runs again only if a repair flips the answer.
    if (product.atLeast(own.available, input.quantity())) {
      product.add(own.available, -input.quantity()).add(own.reserved, input.quantity());
    } else {
      product.add(own.backordered, input.quantity());
    }
  }

  private void transfer(Context context, Inventory.Transfer input) {
    long grams = Rules.positive("weight", input.grams());
    context
        .row(own.products, input.product())
        .add(own.freight, tariffs.postage(context, input.zone(), grams));
  }
}
