package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.loss.LaterOrders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A service that pays, and the steps by which tests restore it. */
abstract class RestoredBank {
  record Sum(String account, long amount) {}

  static final Endpoint<Sum> PAY = new Endpoint<>("bank", "pay", Sum.class, "account");
  static final Endpoint<Sum> ORDER = new Endpoint<>("bank", "order", Sum.class, "account");
  static final Endpoint<Sum> BILL = new Endpoint<>("bank", "bill", Sum.class, "account");
  static final Endpoint<Sum> RAISE = new Endpoint<>("bank", "raise", Sum.class, "account");
  static final Endpoint<Sum> PAY_AT = new Endpoint<>("bank", "payAt", Sum.class, "account");
  static final Endpoint<Sum> PAY_ANN = new Endpoint<>("bank", "payAnn", Sum.class, "account");
  static final Table ACCOUNTS = Table.of("bank", "accounts");
  static final Field<Long> LEVEL = ACCOUNTS.integer("level");
  static final EffectKind<Sum> WIRE =
      EffectKind.through("wires", "wire", Sum.class).voidable().deduplicatedFor(Duration.ofDays(1));

  static final RestoreCommand SHOW = new RestoreCommand.ShowRestore(null, 10);

  final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("bank")
                      .effect(WIRE)
                      .tables(ACCOUNTS)
                      .handler(
                          Handler.of(
                              RAISE,
                              1,
                              (c, sum) ->
                                  c.row(ACCOUNTS, sum.account).upsert().set(LEVEL, sum.amount)))
                      .handler(
                          Handler.of(
                              PAY_ANN,
                              1,
                              (c, sum) -> c.call("pay", PAY, new Sum("ann", sum.amount))))
                      .handler(Handler.of(PAY_AT, 1, RestoredBank::payAtLevel))
                      .handler(Handler.of(PAY, 1, (c, sum) -> c.effect("w", WIRE, "r", sum)))
                      .handler(Handler.of(ORDER, 1, (c, sum) -> c.call("pay", PAY, sum)))
                      .handler(
                          Handler.answering(
                              BILL, 1, (c, sum) -> new Sum(sum.account, c.serial("bills", "n"))))
                      .build(),
                  2),
          Settings.defaults("test"));

  List<Group.Point> backup = List.of();

  @BeforeEach
  void beginWithABackup() {
    unpick.settle();
    backUp();
  }

  static void payAtLevel(Context context, Sum level) {
    if (context.row(ACCOUNTS, level.account).get(LEVEL) == level.amount) {
      context.effect("w", WIRE, "r", new Sum(level.account, 500));
    }
  }

  /** The latest first, so that each can be restored in turn. */
  List<Long> cutsOfRevoking(String principal) {
    var cuts = new TreeSet<Long>();
    unpick.cluster().onCommit((group, _) -> cuts.add(unpick.cluster().group(group).commitTime()));
    unpick.revoke(principal);
    return List.copyOf(cuts.reversed());
  }

  LaterOrders loseOrders(OrdersAfterCut then, long cut) {
    LaterOrders lost = then.compare(unpick.cluster().coordinator().store()).result(cut);
    unpick.cluster().network().dropAll();
    for (Group group : unpick.cluster().groups()) {
      group.restoreTo(cut);
      group.markRestored(cut, lost);
    }
    return lost;
  }

  Receipt receipt() {
    var get = new Command.Get("accounts", "ann", List.of());
    return unpick.send("bank", "ann", get, Reply.Read.class).receipt();
  }

  Reply cite(Receipt read) {
    var write =
        new Command.Invoke(
            Caller.of("clerk"), "", "raise", Json.write(new Sum("bob", 3)), List.of(read));
    return unpick.cluster().call(unpick.cluster().partitionOf("bank", "bob"), write);
  }

  void restoreWithAStraggler(Group straggler, long end) {
    unpick.cluster().network().dropAll();
    for (Group group : unpick.cluster().groups()) {
      long cut = group.equals(straggler) ? end : unpick.cluster().timeline().now();
      group.restoreTo(cut);
      group.markRestored(cut, false, LaterOrders.NONE);
    }
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
  }

  void release() {
    unpick
        .cluster()
        .groups()
        .forEach(it -> unpick.cluster().call(it, new RestoreCommand.ReleaseRestore()));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
  }

  void restoreWithAnOpenPayment() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    restoreTo(unpick.cluster().timeline().now());
    unpick.advance(Duration.ofSeconds(10));
  }

  void restoreTo(long cut) {
    markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
  }

  static void markRestored(MemoryCluster cluster, long cut) {
    cluster.network().dropAll();
    for (Group group : cluster.groups()) {
      group.restoreTo(cut);
      group.markRestored(cut);
    }
  }

  List<RestoreStatus.OpenEffect> mayHaveLeft() {
    Reply reply = unpick.cluster().call(unpick.cluster().partitionOf("bank", "ann"), SHOW);
    return ((Reply.Restored) reply).effects().items();
  }

  long bill() {
    return Json.read(unpick.as("till").call(BILL, new Sum("ann", 0)).answer(), Sum.class).amount;
  }

  ActionId request(String handler, String key) {
    String input = Json.write(new Sum("ann", 500));
    var command = new Command.Invoke(Caller.of("clerk"), key, handler, input, List.of());
    Reply.Done done = unpick.send("bank", "ann", command, Reply.Done.class);
    unpick.advance(Duration.ofSeconds(1));
    return done.action();
  }

  String datedKey(Duration ahead) {
    long now = unpick.cluster().timeline().now();
    return DatedKeys.of(Instant.EPOCH.plus(now, ChronoUnit.MICROS).plus(ahead), "k");
  }

  void backUp() {
    backup = unpick.cluster().groups().stream().map(Group::point).toList();
  }

  void restore() {
    for (Group group : unpick.cluster().groups()) {
      group.resumeFrom(backup.get(group.number()));
    }
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
  }

  void closeTheLoss() {
    assertThat(unpick.questions()).map(Question::kind).containsExactly(Question.Kind.HISTORY_LOST);
    unpick.close(unpick.questions().getFirst());
  }

  List<Decision> open() {
    return Page.all(paging -> inspector().decisions(DecisionFilter.OPEN, paging));
  }

  void answer(String choice, @Nullable ObjectNode input) {
    Decision asked = open().getFirst();
    var order = DecisionOrder.of(choice, "checked", List.of(asked.id())).asSeen(asked.seen());
    inspector().decide(order.withInput(input));
    unpick.advance(Duration.ofSeconds(1));
  }

  Inspection inspector() {
    return unpick.cluster().inspector(Viewer.operator("operator"));
  }
}
