package dev.unpick.lab.postgres;

import dev.unpick.lab.load.Skew;
import dev.unpick.lab.tidewell.Firm;
import java.util.SplittableRandom;

/**
 * One of Tidewell's plain writes, with the same shares and skew as Unpick gets.
 *
 * @param id its idempotency key
 * @param word a depot or a note
 * @param number an order line's
 */
record Request(
    Kind kind, String principal, String id, String key, String word, int number, int amount) {
  static final int LINES_PER_ORDER = 6;

  /** The procedure knows these by their codes. */
  enum Kind {
    SCAN(0),
    CHANGE_QUANTITY(1),
    NOTE(2),
    RECEIVE(3),
    METER(4);

    final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  static Request draw(Firm.Size size, String id, SplittableRandom random) {
    int share = random.nextInt(100);
    String agent = "agent-" + random.nextInt(40_000);
    if (share < 40) {
      String parcel = "parcel-" + Skew.pick(random, size.parcels());
      return new Request(Kind.SCAN, agent, id, parcel, "depot-" + random.nextInt(80), 0, 1);
    } else if (share < 55) {
      String product = "sku-" + Skew.pick(random, size.products());
      return new Request(Kind.RECEIVE, agent, id, product, "", 0, random.nextInt(1, 100));
    } else if (share < 65) {
      String account = "trade-" + Skew.pick(random, size.accounts());
      return new Request(Kind.METER, agent, id, account, "", 0, random.nextInt(1, 500));
    }
    String order = "standing-" + Skew.pick(random, size.standingOrders());
    if (share < 85) {
      int line = 1 + random.nextInt(LINES_PER_ORDER);
      return new Request(Kind.CHANGE_QUANTITY, agent, id, order, "", line, random.nextInt(1, 50));
    }
    String note = "Rang back, ticket " + random.nextInt(10_000);
    return new Request(Kind.NOTE, "staff-" + random.nextInt(6_000), id, order, note, 0, 0);
  }

  /** What it adds to the sum of all counters. */
  long added() {
    return kind == Kind.CHANGE_QUANTITY ? 0 : amount;
  }
}
