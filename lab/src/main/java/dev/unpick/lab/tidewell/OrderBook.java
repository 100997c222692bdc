package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Money;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.examples.tidewell.Region;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Hashes;
import java.util.List;
import java.util.Objects;

/** The retail orders of the bad night. */
public interface OrderBook {
  /** An order as it was agreed. Every line has its price. */
  record Sale(
      String order, Region region, String customer, String address, List<Orders.Line> lines) {
    long pence() {
      return lines.stream()
          .mapToLong(line -> Money.pence(Objects.requireNonNull(line.price()), line.quantity()))
          .sum();
    }
  }

  int size();

  Sale sale(int number);

  /** Creates the accounts and products that the sales need. */
  Schedule setUp(Span span);

  /** What happens beside the sales, such as returns. */
  Schedule adjustments(Span span);

  /** One retail customer in eight has little credit, so that a wrong price can flip a hold. */
  static long creditLimit(String customer) {
    return Hashes.of(0, customer) % 8 == 0 ? 250_00 : 2_000_00;
  }
}
