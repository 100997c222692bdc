package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Json;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shop's returns: an approval credits the customer, and a payout refunds the credit and mails
 * them.
 */
final class Refunds {
  record Return(String customer, String id) {}

  record Amount(String customer, long cents) {}

  record Customer(String customer) {}

  record Run(String day, List<String> customers) {}

  record Left(String customer, String id, @Nullable Amount sent, @Nullable Amount right) {}

  record Text(String customer, String text) {}

  private final Table policies = Table.of("returns", "policy");
  final Field<Long> price = policies.integer("price");
  private final Table returns = Table.of("returns", "return");
  final Field<Long> amount = returns.integer("amount");
  private final Table accounts = Table.of("payments", "account");
  final Field<Long> owed = accounts.counter("owed");
  final Field<Long> paid = accounts.counter("paid");
  private final Table debts = Table.scannable("payments", "debt");
  private final Field<Long> debt = debts.integer("cents");

  final Endpoint<Return> open = new Endpoint<>("returns", "open", Return.class, "customer");
  final Endpoint<Return> approve = new Endpoint<>("returns", "approve", Return.class, "customer");
  final Endpoint<Customer> close = new Endpoint<>("returns", "close", Customer.class, "customer");
  final Endpoint<Run> nightly = new Endpoint<>("returns", "nightly", Run.class, "day");
  final Endpoint<Amount> credit = new Endpoint<>("payments", "credit", Amount.class, "customer");
  final Endpoint<Customer> pay = new Endpoint<>("payments", "pay", Customer.class, "customer");
  private final Endpoint<Left> book = new Endpoint<>("payments", "book", Left.class, "customer");
  private final Endpoint<Text> tell = new Endpoint<>("notify", "tell", Text.class, "customer");

  final EffectKind<Amount> refund =
      EffectKind.through("provider", "refund", Amount.class)
          .reversedBy(it -> new Amount(it.customer, -it.cents))
          .worth(it -> new Money("EUR", it.cents))
          .onLeft(book);
  private final EffectKind<Mail> mail =
      EffectKind.through("post", "mail", Mail.class)
          .correctedBy(
              changes ->
                  new Mail(
                      "Correction",
                      changes.stream()
                          .map(
                              it ->
                                  it.right() == null
                                      ? "not " + it.sent().body()
                                      : it.right().body())
                          .collect(Collectors.joining(", "))));

  final TestCluster unpick;
  final Inspection operator;

  Refunds() {
    this(approval -> approval);
  }

  Refunds(UnaryOperator<Handler<Return>> approval) {
    unpick = TestCluster.of(returnsService(approval), paymentsService(), notifyService());
    operator = unpick.cluster().inspector(Viewer.operator("olga"));
    unpick.as("owner").insert(policies, "tea", Map.of("price", 1000));
  }

  private Service returnsService(UnaryOperator<Handler<Return>> approval) {
    return Service.named("returns")
        .tables(policies, returns)
        .handler(Handler.of(open, 1, this::open))
        .handler(approval.apply(Handler.of(approve, 1, this::approve)))
        .handler(Handler.of(close, 1, this::close))
        .handler(
            Handler.of(
                nightly,
                1,
                (on, in) -> in.customers.forEach(each -> on.call(each, pay, new Customer(each)))))
        .build();
  }

  private Service paymentsService() {
    return Service.named("payments")
        .tables(accounts, debts)
        .handler(Handler.of(book, 1, this::book))
        .effect(refund)
        .handler(
            Handler.of(
                credit, 1, (on, in) -> on.row(accounts, in.customer).upsert().add(owed, in.cents)))
        .handler(Handler.of(pay, 1, this::pay))
        .build();
  }

  private Service notifyService() {
    return Service.named("notify")
        .effect(mail)
        .handler(
            Handler.of(
                tell,
                1,
                (on, in) -> on.effect("mail", mail, in.customer, new Mail("News", in.text))))
        .build();
  }

  private void open(Context on, Return in) {
    long cents = on.lookUp(policies, "tea").get(price);
    on.row(returns, in.customer + "/" + in.id).insert().set(amount, cents);
    on.call("mail", tell, new Text(in.customer, in.id + " is worth " + cents));
  }

  private void approve(Context on, Return in) {
    long cents = on.row(returns, in.customer + "/" + in.id).get(amount);
    on.call("credit", credit, new Amount(in.customer, cents));
  }

  private void close(Context on, Customer in) {
    on.call("pay", pay, in);
    on.call("bye", tell, new Text(in.customer + "'s bank", "closed"));
  }

  private void pay(Context on, Customer in) {
    Row account = on.row(accounts, in.customer);
    long cents = account.exists() ? account.get(owed) : 0;
    if (cents > 0) {
      account.add(owed, -cents).add(paid, cents);
      on.effect("refund", refund, in.customer, new Amount(in.customer, cents));
      on.call("mail", tell, new Text(in.customer, "paid " + cents));
    }
  }

  private void book(Context on, Left in) {
    on.row(debts, in.customer + "/" + in.id)
        .upsert()
        .set(debt, (in.sent == null ? 0 : in.sent.cents) - (in.right == null ? 0 : in.right.cents));
  }

  /** What customers owe for payments that were left wrong. */
  long debts() {
    return Page.all(paging -> operator.exportRows("payments", "debt", paging)).stream()
        .mapToLong(row -> row.fields().path("cents").asLong())
        .sum();
  }

  /** The bot makes the price tenfold. Of two approvals, one cites the amount. 2,000 are owed. */
  void overpay(String customer) {
    unpick.as("bot").set(price, "tea", 10_000L);
    unpick.as("web").call(open, new Return(customer, "r1"));
    unpick.as("web").call(open, new Return(customer, "r2"));
    Actor careful = unpick.as("careful");
    careful.read(amount, customer + "/r1");
    careful.call(approve, new Return(customer, "r1"));
    unpick.as("careless").call(approve, new Return(customer, "r2"));
    unpick.as("cron").call(pay, new Customer(customer));
  }

  /** 500 are owed, and the bot adds 9,000. */
  void overcredit(String customer) {
    unpick.as("clerk").call(credit, new Amount(customer, 500));
    unpick.as("bot").call(credit, new Amount(customer, 9000));
  }

  void refuseDebitsOf(String customer) {
    unpick
        .receivers()
        .behave(
            refund,
            it ->
                it.reference().equals(customer) && !it.amends().isEmpty()
                    ? Outcome.refused("no mandate")
                    : Outcome.done(""));
  }

  List<Long> payments(String customer) {
    return unpick.receivers().sent(refund).stream()
        .filter(it -> it.customer.equals(customer))
        .map(Amount::cents)
        .toList();
  }

  List<String> corrections(String customer) {
    return unpick.receivers().log().stream()
        .filter(
            it ->
                it.kind().equals("mail")
                    && it.reference().equals(customer)
                    && !it.amends().isEmpty())
        .map(it -> Json.read(it.payload(), Mail.class).body())
        .toList();
  }

  DecisionGroup onlyGroup() {
    List<DecisionGroup> groups = operator.decisionGroups(DecisionFilter.OPEN);
    assertThat(groups).hasSize(1);
    return groups.getFirst();
  }

  void answer(String choice) {
    DecisionGroup group = onlyGroup();
    operator.decide(DecisionOrder.ofGroup(choice, "a test", group.id()).asSeen(group.seen()));
    unpick.settle();
  }
}
