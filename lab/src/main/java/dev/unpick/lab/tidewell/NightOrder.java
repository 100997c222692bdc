package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Billing;
import dev.unpick.examples.tidewell.Carrier;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.lab.load.Task;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One order of the bad night, and what happens to it. Its methods are the steps, in order.
 *
 * @param error what the pricing agent multiplies its prices by; 1 if the agent leaves it alone
 * @param billed whether it is checked out during the night; the others are still open at dawn
 */
record NightOrder(OrderBook.Sale sale, String zone, BigDecimal error, boolean billed) {
  /** With the tracking mails that change, this makes 14,000 wrong mails of 15,000 orders. */
  private static final double BILLED_SHARE = 0.865;

  private static final double BAD_ZONE_SHARE = 0.05;

  /** The agent takes pounds for dollars, and now and then slips the decimal point instead. */
  private static final BigDecimal WRONG_CURRENCY = new BigDecimal("1.27");

  private static final BigDecimal TENTH = new BigDecimal("0.1");

  static NightOrder draw(OrderBook.Sale sale, double mispricedShare, SplittableRandom random) {
    String zone = random.nextDouble() < BAD_ZONE_SHARE ? Firm.BAD_ZONE : Firm.zone(random);
    BigDecimal error =
        switch (random.nextInt(10)) {
          case 0 -> BigDecimal.TEN;
          case 1 -> TENTH;
          default -> WRONG_CURRENCY;
        };
    boolean mispriced = random.nextDouble() < mispricedShare;
    return new NightOrder(
        sale, zone, mispriced ? error : BigDecimal.ONE, random.nextDouble() < BILLED_SHARE);
  }

  boolean isMispriced() {
    return error.compareTo(BigDecimal.ONE) != 0;
  }

  void place(SplittableRandom random, Consumer<Task> out) {
    var place = new Orders.Place(key(), sale.customer(), sale.address(), zone, sale.lines());
    out.accept(Task.invoke(Firm.agent(random), orders().place, place));
  }

  void misprice(Consumer<Task> out) {
    for (int number = 1; isMispriced() && number <= sale.lines().size(); number++) {
      out.accept(misprice(number));
    }
  }

  Stream<BadNight.RewrittenLine> lines() {
    return IntStream.rangeClosed(1, sale.lines().size())
        .mapToObj(
            number ->
                new BadNight.RewrittenLine(
                    orders(), Orders.lineKey(key(), number), rightPrice(number)));
  }

  private BigDecimal rightPrice(int number) {
    return Objects.requireNonNull(sale.lines().get(number - 1).price());
  }

  Task misprice(int number) {
    BigDecimal wrong = rightPrice(number).multiply(error).setScale(2, RoundingMode.UP);
    return Task.readAndSet(
        Firm.PRICING_AGENT, orders().price, Orders.lineKey(key(), number), wrong);
  }

  /** Notes and addresses are independent of the price. A discount is given in view of it. */
  void editWhileOpen(SplittableRandom random, Consumer<Task> out) {
    sometimes(10, random, out, this::noteLine);
    sometimes(10, random, out, this::changeAddress);
    sometimes(
        2,
        random,
        out,
        _ -> Task.readAndSet(Firm.staff(random), orders().discount, line(random), 50L));
  }

  void bill(SplittableRandom random, Consumer<Task> out) {
    if (billed) {
      out.accept(checkout(random));
    }
  }

  /** Staff act on the wrong total: they approve it, lift its hold, and refund those who ring up. */
  void reactToInvoice(SplittableRandom random, Consumer<Task> out) {
    if (!billed) {
      return;
    }
    Billing billing = sale.region().billing();
    String staff = Firm.staff(random);
    sometimes(15, random, out, this::note);
    sometimes(1, random, out, _ -> Task.readAndSet(staff, orders().approval, key(), "checked"));
    if (looksHeld()) {
      long raised = 2 * OrderBook.creditLimit(sale.customer());
      sometimes(
          15, random, out, _ -> Task.invoke(staff, orders().release, new Orders.Order(key())));
      sometimes(
          5,
          random,
          out,
          _ -> Task.readAndSet(staff, billing.creditLimit, sale.customer(), raised));
    }
    if (wrongPence() > 5 * sale.pence()) {
      var refund = new Billing.Invoice(sale.customer(), key(), wrongPence() / 2);
      sometimes(10, random, out, _ -> Task.invoke(staff, billing.refund, refund));
    }
  }

  void handleParcel(SplittableRandom random, Consumer<Task> out) {
    if (looksShipped()) {
      Carrier carrier = sale.region().carrier();
      sometimes(20, random, out, this::scan);
      sometimes(
          10,
          random,
          out,
          _ -> Task.set(Firm.staff(random), carrier.instructions, key(), "Leave in the porch"));
    }
  }

  /** Customers pay what they agreed to, whatever the invoice says. */
  void pay(SplittableRandom random, Consumer<Task> out) {
    if (billed && sale.pence() > 0) {
      var amount = new Billing.Amount(sale.customer(), sale.pence());
      Billing billing = sale.region().billing();
      sometimes(80, random, out, _ -> Task.invoke(Firm.agent(random), billing.pay, amount));
    }
  }

  /** What live traffic does to it in the morning. */
  Task touch(SplittableRandom random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> noteLine(random);
      case 2 -> changeAddress(random);
      case 3 -> looksShipped() ? scan(random) : note(random);
      case 4, 5 ->
          Task.invoke(
              Firm.agent(random),
              sale.region().billing().meter,
              new Billing.Amount(sale.customer(), random.nextInt(1, 500)));
      default -> note(random);
    };
  }

  Task checkout(SplittableRandom random) {
    return Task.invoke(Firm.agent(random), orders().checkout, new Orders.Order(key()));
  }

  private Task note(SplittableRandom random) {
    return Task.readAndSet(Firm.staff(random), orders().note, key(), Firm.note(random));
  }

  private Task noteLine(SplittableRandom random) {
    return Task.readAndSet(Firm.staff(random), orders().lineNote, line(random), Firm.note(random));
  }

  private Task changeAddress(SplittableRandom random) {
    return Task.readAndSet(Firm.staff(random), orders().address, key(), Firm.address(random));
  }

  private Task scan(SplittableRandom random) {
    return Task.invoke(
        Firm.agent(random),
        sale.region().carrier().scan,
        new Carrier.Scan(key(), Firm.depot(random)));
  }

  /** A guess that leaves out the customer's other orders. A wrong one gets a recorded refusal. */
  private boolean looksHeld() {
    return wrongPence() > OrderBook.creditLimit(sale.customer());
  }

  private boolean looksShipped() {
    return billed && !looksHeld();
  }

  private long wrongPence() {
    return error.multiply(BigDecimal.valueOf(sale.pence())).longValue();
  }

  private String line(SplittableRandom random) {
    return Orders.lineKey(key(), 1 + random.nextInt(sale.lines().size()));
  }

  private String key() {
    return sale.order();
  }

  private Orders orders() {
    return sale.region().orders();
  }

  private static void sometimes(
      int percent,
      SplittableRandom random,
      Consumer<Task> out,
      Function<SplittableRandom, Task> task) {
    if (random.nextInt(100) < percent) {
      out.accept(task.apply(random));
    }
  }
}
