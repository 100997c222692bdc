package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Writes clusters whose repairs are in many phases, with the release that it is compiled against.
 */
final class StoredPhases {
  record Count(String key, long count) {}

  static final int MANY_TILLS = 1200;
  static final Table TILLS = Table.of("shop", "till");
  static final Field<Long> TAKEN = TILLS.counter("taken");
  static final Endpoint<Count> TAKE = new Endpoint<>("shop", "take", Count.class, "key");
  static final Endpoint<Count> REPEAT = new Endpoint<>("shop", "repeat", Count.class, "key");
  static final EffectKind<Count> CARD =
      EffectKind.through("cards", "card", Count.class)
          .reversedBy(sent -> new Count(sent.key(), -sent.count()));

  final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(TILLS)
                      .effect(CARD)
                      .handler(Handler.of(TAKE, 1, StoredPhases::take))
                      .handler(Handler.of(REPEAT, 1, StoredPhases::repeat))
                      .build(),
                  1)
              .add(Service.named("other").build(), 1),
          Settings.defaults("test"));
  private final Group shop = unpick.cluster().group(1);
  private final Group bystander = unpick.cluster().group(2);

  private static void take(Context context, Count input) {
    context.row(TILLS, input.key()).upsert().add(TAKEN, input.count());
    context.effect("pay", CARD, input.key(), input);
  }

  private static void repeat(Context context, Count input) {
    for (int index = 0; index < input.count(); index++) {
      context.call("take-" + index, TAKE, new Count(input.key(), 1));
    }
  }

  /** The arguments are a folder, and the stories to write into it. */
  public static void main(String[] args) throws IOException {
    for (String name : List.of(args).subList(1, args.length)) {
      var stored = new StoredPhases();
      switch (name) {
        case "phases" -> stored.phases();
        case "crash-loop" -> stored.crashLoop();
        case "ending-alone" -> stored.endingAlone();
        case "effects-and-loss" -> stored.effectsAndLoss();
        case "erasure" -> stored.erasure();
        default -> stored.datedPlan();
      }
      List<List<Batch>> logs = stored.unpick.cluster().groups().stream().map(Group::log).toList();
      StoredRepair.write(stored.unpick.cluster(), logs, Path.of(args[0], name + ".gz"));
    }
  }

  /**
   * Each principal has taken 5 at a till of its own name, which says what becomes of its repair.
   */
  private void phases() {
    for (String name :
        List.of(
            "discarded",
            "withheld",
            "stopped",
            "stopping",
            "plan",
            "second",
            "first",
            "starting")) {
      unpick.as(name).call(TAKE, new Count(name, 5));
    }
    ActionId sale = unpick.as("clerk").call(TAKE, new Count("reopened", 5)).action();
    long amendment = unpick.amend(Amendment.undo(sale)).id();
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), amendment)));
    unpick.discard(unpick.plan("discarded"));
    withhold("withheld");
    unpick.stop(withhold("stopped"));
    long stopping = withhold("stopping").id();
    unpick.plan("plan");
    long second = unpick.plan("second").id();
    bystander.stop(0);
    unpick.startRevoking("starting");
    unpick.startRevoking("first");
    unpick.order(new Control.Apply(unpick.author(), second, null));
    unpick.order(new Control.Stop(unpick.author(), stopping));
  }

  private RepairView withhold(String principal) {
    shop.holdRepair(true);
    RepairView plan = revoke(principal, Long.MAX_VALUE);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    shop.holdRepair(false);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    return plan;
  }

  private RepairView revoke(String principal, long untilMicros) {
    var range = List.of(new Ruling.Revoke(principal, 0, untilMicros));
    return unpick.order(new Control.Revoke(unpick.author(), range, false));
  }

  /** Release 0.4.0 throws at the end, as does each of its new leaders. */
  private void crashLoop() {
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    unpick.as("clerk").call(REPEAT, new Count("till", 1));
    List<Amendment> amendments =
        Page.all(page -> operator.exportHistory("shop", TimeRange.ALL, page)).stream()
            .map(
                each ->
                    Amendment.replace(
                        each.action().id(), Json.MAPPER.createObjectNode().put("count", 2)))
            .toList();
    var rogue = new Control.Author("rogue", "a test", "");
    long plan = operator.amend(rogue, new AmendmentOrder(amendments, "a test", null, null)).id();
    bystander.stop(0);
    unpick.order(new Control.Apply(unpick.author(), plan, null));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    unpick.startRevoking("rogue");
    try {
      unpick.order(new Control.Stop(unpick.author(), plan));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    } catch (RuntimeException crash) {
      System.err.println("The leader has crashed: " + crash);
    }
  }

  /** The coordinator loses a repair that a partition has half published. */
  private void endingAlone() {
    unpick.settleAfterEachWrite(false);
    for (int till = 0; till < MANY_TILLS; till++) {
      unpick.as("bot").insert(TILLS, "till-" + till, Map.of("taken", 5));
    }
    Group.Point before = unpick.cluster().coordinator().point();
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long jobDelay(int group) {
                return 50_000;
              }
            });
    unpick.startRevoking("bot");
    runUntilFlagged('H');
    shop.holdRepair(true);
    unpick.cluster().coordinator().resumeFrom(before);
    unpick.cluster().coordinator().start();
    runUntilFlagged('~');
  }

  private void runUntilFlagged(char tag) {
    byte[] key = {(byte) tag};
    if (!unpick
        .cluster()
        .timeline()
        .runUntil(() -> shop.store().get(Spaces.ofEpoch(1), key) != null, Duration.ofMinutes(1))) {
      throw new IllegalStateException("The first epoch never got the flag " + tag);
    }
  }

  /** The shop loses a sale, the sending of a card that was due, and a revocation's refund. */
  private void effectsAndLoss() {
    List.of("kept", "bot", "revoked").forEach(it -> unpick.as(it).call(TAKE, new Count(it, 5)));
    unpick.receivers().behave(CARD, _ -> Outcome.notSent("HTTP 429", 0));
    unpick.as("due").call(TAKE, new Count("due", 5));
    Group.Point before = shop.point();
    unpick.receivers().behave(CARD, _ -> Outcome.done(""));
    unpick.advance(Duration.ofMinutes(1));
    unpick.as("lost").call(TAKE, new Count("lost", 5));
    unpick.revoke("revoked");
    shop.resumeFrom(before);
    shop.start();
    unpick.cluster().settle();
    unpick.as("later").call(TAKE, new Count("later", 5));
  }

  /** A plan is open. The shop has erased one of its tills, and is down for the order of another. */
  private void erasure() {
    for (String till : List.of("secret-early", "secret-late", "plain")) {
      unpick.as("clerk").call(TAKE, new Count(till, 2));
      unpick.as("bot").call(TAKE, new Count(till, 5));
    }
    unpick.plan("bot");
    unpick.erase(List.of("shop"), "secret-early");
    shop.stop(0);
    unpick.startErasing(List.of("shop"), "secret-late");
  }

  /** A sound sale is dated after an order, by a clock that nobody has heard. */
  private void datedPlan() {
    unpick.as("clerk").call(TAKE, new Count("till", 1));
    long until = unpick.cluster().timeline().now();
    unpick.cluster().network().hold((_, _) -> true);
    shop.skew(Duration.ofMinutes(1));
    unpick.as("clerk").call(TAKE, new Count("till", 5));
    shop.stop(0);
    unpick.order(new Control.Apply(unpick.author(), revoke("clerk", until).id(), null));
  }
}
