package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Billing;
import dev.unpick.examples.tidewell.Carrier;
import dev.unpick.examples.tidewell.Inventory;
import dev.unpick.examples.tidewell.Notifications;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.lab.load.Mix;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Tidewell's ordinary traffic, on skewed keys. It is the same in history and live. */
public final class Everyday {
  /** One request in this many begins an order, which then takes three more. */
  private static final int REQUESTS_PER_ORDER = 500;

  private static final int STEPS_PER_ORDER = 4;

  /** With the calls, ledger entries and tracking numbers that its orders lead to. */
  private static final double ACTIONS_PER_REQUEST = 1.03;

  private final Firm firm;
  private final String name;
  private final Mix mix;

  /** The name keeps its orders apart from those of other stretches of traffic. */
  public Everyday(Firm firm, String name) {
    this.firm = firm;
    this.name = name;
    this.mix =
        new Mix()
            .with(66, this::scan)
            .with(30, this::changeQuantity)
            .with(26, this::receive)
            .with(24, this::view)
            .with(20, this::meter)
            .with(18, random -> readTariff(random, Firm.zone(random)))
            .with(10, this::readAndNote)
            .with(4, this::changeAddress)
            .with(2, this::noteLine);
  }

  /**
   * About this many actions, all within a span.
   *
   * @param gap between the steps of an order
   */
  public Schedule history(long actions, Span span, Duration gap) {
    long requests = (long) (actions / ACTIONS_PER_REQUEST);
    long orders = requests / REQUESTS_PER_ORDER;
    Span starts = span.shortenedBy(gap.multipliedBy(STEPS_PER_ORDER));
    return Schedule.all(
        mix.over(firm.series(name, requests - STEPS_PER_ORDER * orders, span)),
        orders(firm.series(name + "-orders", orders, starts), gap));
  }

  /** This many requests a second, without end. */
  public Schedule live(double rate, long startMicros) {
    double orders = rate / REQUESTS_PER_ORDER;
    return Schedule.all(
        mix.over(Series.atRate(firm.seed(name), rate - STEPS_PER_ORDER * orders, startMicros)),
        orders(
            Series.atRate(firm.seed(name + "-orders"), orders, startMicros),
            Duration.ofSeconds(1)));
  }

  /** Five transactions that stay in one partition, which the PostgreSQL reference also runs. */
  public Schedule plainWrites(double rate, long startMicros) {
    return new Mix()
        .with(40, this::scan)
        .with(20, this::changeQuantity)
        .with(15, this::note)
        .with(15, this::receive)
        .with(10, this::meter)
        .over(Series.atRate(firm.seed(name), rate, startMicros));
  }

  /** Orders in which an agent changes a quantity, which the stock is then checked against. */
  public Schedule ordersChangedBy(String agent, int count, Span span, Duration gap) {
    return firm.series(name, count, span.shortenedBy(gap.multipliedBy(STEPS_PER_ORDER)))
        .then(Duration.ZERO, (item, random, out) -> out.accept(place(item, random)))
        .then(
            gap,
            (item, random, out) ->
                out.accept(
                    Task.invoke(
                        agent,
                        buyer(item).region().orders().changeQuantity,
                        new Orders.ChangeQuantity(orderKey(item), 1, random.nextInt(7, 50)))))
        .then(gap, (item, random, out) -> out.accept(checkout(item, random)));
  }

  private Series orders(Series series, Duration gap) {
    return series
        .then(Duration.ZERO, (item, random, out) -> out.accept(place(item, random)))
        .then(gap, (item, random, out) -> out.accept(addLineAtListPrice(item, random)))
        .then(gap, (item, random, out) -> out.accept(checkout(item, random)))
        .then(gap, (item, random, out) -> out.accept(pay(item, random)));
  }

  private Firm.Located buyer(long order) {
    return firm.account(firm.random(name + "-buyers", order));
  }

  private String orderKey(long order) {
    return name + "-" + order;
  }

  private Task place(long order, SplittableRandom random) {
    Firm.Located buyer = buyer(order);
    var place =
        new Orders.Place(
            orderKey(order),
            buyer.key(),
            Firm.address(random),
            Firm.zone(random),
            firm.lines(random, Firm.LINES_PER_ORDER - 1));
    return Task.invoke(Firm.agent(random), buyer.region().orders().place, place);
  }

  private Task addLineAtListPrice(long order, SplittableRandom random) {
    var line = new Orders.Line(firm.product(random).key(), random.nextInt(1, 7), null);
    return Task.invoke(
        Firm.agent(random),
        buyer(order).region().orders().addLine,
        new Orders.AddLine(orderKey(order), Firm.LINES_PER_ORDER, line));
  }

  private Task checkout(long order, SplittableRandom random) {
    return Task.invoke(
        Firm.agent(random),
        buyer(order).region().orders().checkout,
        new Orders.Order(orderKey(order)));
  }

  private Task pay(long order, SplittableRandom random) {
    Firm.Located buyer = buyer(order);
    return Task.invoke(
        Firm.agent(random),
        buyer.region().billing().pay,
        new Billing.Amount(buyer.key(), random.nextInt(100_00, 350_00)));
  }

  /** One request of the usual mix, by a principal. */
  public Task anyRequest(String principal, SplittableRandom random) {
    Task usual = mix.draw(random);
    return new Task(principal, usual.basis(), usual.write(), true);
  }

  /** An agent changes an order's address, and somebody who has read that adds a note. */
  public List<Task> misleading(String agent, SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    Orders orders = order.region().orders();
    return List.of(
        Task.set(agent, orders.address, order.key(), "Care of " + agent).onDamage(),
        Task.readAndSet(agent + "-reader", orders.note, order.key(), Firm.note(random)).onDamage());
  }

  public Task readBadTariff(SplittableRandom random) {
    return readTariff(random, Firm.BAD_ZONE);
  }

  /** One of the four handlers, in four services, that price something by a zone's tariff. */
  private Task readTariff(SplittableRandom random, String zone) {
    String agent = Firm.agent(random);
    long grams = Firm.grams(random);
    int kind = random.nextInt(8);
    if (kind == 0) {
      Firm.Located account = firm.account(random);
      var collection = new Billing.Collection(account.key(), zone, grams);
      return Task.invoke(agent, account.region().billing().collect, collection);
    } else if (kind == 1) {
      Firm.Located product = firm.product(random);
      var transfer = new Inventory.Transfer(product.key(), zone, grams);
      return Task.invoke(agent, product.region().inventory().transfer, transfer);
    } else if (kind < 4) {
      Firm.Located parcel = firm.parcel(random);
      var weigh = new Carrier.Weigh(parcel.key(), zone, grams);
      return Task.invoke(agent, parcel.region().carrier().weigh, weigh);
    }
    Firm.Located basket = firm.basket(random);
    var quote = new Orders.Quote(basket.key(), zone, grams);
    return Task.invoke(agent, basket.region().orders().quote, quote);
  }

  private Task scan(SplittableRandom random) {
    Firm.Located parcel = firm.parcel(random);
    return Task.invoke(
        Firm.agent(random),
        parcel.region().carrier().scan,
        new Carrier.Scan(parcel.key(), Firm.depot(random)));
  }

  private Task changeQuantity(SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    return Task.invoke(
        Firm.agent(random),
        order.region().orders().changeQuantity,
        new Orders.ChangeQuantity(order.key(), Firm.lineNumber(random), random.nextInt(1, 50)));
  }

  private Task receive(SplittableRandom random) {
    Firm.Located product = firm.product(random);
    return Task.invoke(
        Firm.agent(random),
        product.region().inventory().receive,
        new Inventory.Movement(product.key(), random.nextInt(1, 100)));
  }

  private Task view(SplittableRandom random) {
    Firm.Located account = firm.account(random);
    return Task.invoke(
        Firm.agent(random),
        account.region().notifications().viewed,
        new Notifications.Viewed(account.key()));
  }

  private Task meter(SplittableRandom random) {
    Firm.Located account = firm.account(random);
    return Task.invoke(
        Firm.agent(random),
        account.region().billing().meter,
        new Billing.Amount(account.key(), random.nextInt(1, 500)));
  }

  private Task note(SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    return Task.set(
        Firm.staff(random), order.region().orders().note, order.key(), Firm.note(random));
  }

  private Task readAndNote(SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    return Task.readAndSet(
        Firm.staff(random), order.region().orders().note, order.key(), Firm.note(random));
  }

  private Task changeAddress(SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    return Task.readAndSet(
        Firm.staff(random), order.region().orders().address, order.key(), Firm.address(random));
  }

  private Task noteLine(SplittableRandom random) {
    Firm.Located order = firm.standingOrder(random);
    String line = Orders.lineKey(order.key(), Firm.lineNumber(random));
    return Task.readAndSet(
        Firm.staff(random), order.region().orders().lineNote, line, Firm.note(random));
  }
}
