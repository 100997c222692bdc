package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.unpick.core.Overtime;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundedMessagesTest {
  private static final Table PARCEL = Table.of("shop", "parcel");
  private static final Field<String> MARK = PARCEL.text("mark");
  private static final Field<String> PRINTED = PARCEL.text("printed");
  private static final Field<Long> FEES = PARCEL.counter("fees");

  record Label(String key, String text) {}

  private static final Endpoint<Label> SHIP = new Endpoint<>("shop", "ship", Label.class, "key");
  private static final Endpoint<Label> BOOKED =
      new Endpoint<>("shop", "booked", Label.class, "key");
  private static final EffectKind<Label> LABEL =
      EffectKind.through("carrier", "label", Label.class).voidable().onResult(BOOKED);

  @Test
  void aRevocationGrowsWithItsNamesPlusThePartitions_notTimes() {
    Map<Integer, Long> cuts =
        IntStream.range(0, 2000).boxed().collect(Collectors.toMap(it -> it, _ -> 1L << 50));
    List<PrincipalState> states =
        IntStream.range(0, 1000)
            .mapToObj(
                it -> new Ruling.Revoke("bot" + it, 1, 2, null, cuts, Map.of(), null, null, null))
            .map(
                it ->
                    new PrincipalState(
                        it.principal(), 1, 1, List.of(new PrincipalState.InForce(1, it))))
            .toList();
    var change = new RevocationLog.Change(1, false, states);

    byte[] bytes = RevocationLog.Change.CODEC.encode(change);

    assertThat(bytes.length).isLessThan(100_000);
    assertThat(RevocationLog.Change.CODEC.decode(bytes)).isEqualTo(change);
  }

  @Test
  void largeAnswersAreFollowedUpAPageAtATime_alsoBesideAPlan() {
    int parcels = 60;
    int chars = 100_000;
    TestCluster test =
        TestCluster.of(
            Service.named("shop")
                .tables(PARCEL)
                .effect(LABEL)
                .handler(
                    Handler.of(
                        SHIP,
                        1,
                        (context, in) ->
                            context.effect(
                                "label",
                                LABEL,
                                in.key,
                                new Label(in.key, context.lookUp(PARCEL, "tariff").get(MARK)))))
                .handler(
                    Handler.of(
                            BOOKED,
                            1,
                            (context, in) ->
                                context.row(PARCEL, in.key).upsert().set(PRINTED, in.text))
                        .internal())
                .build());
    test.receivers()
        .behave(
            LABEL,
            attempt ->
                Outcome.done(
                    Json.write(
                        new Label(
                            "", Json.read(attempt.payload(), Label.class).text.repeat(chars)))));
    test.as("ann").insert(PARCEL, "tariff", Map.of("mark", "R"));
    test.as("bot").set(MARK, "tariff", "W");
    for (int parcel = 0; parcel < parcels; parcel++) {
      test.as("till").call(SHIP, new Label("p" + parcel, ""));
    }
    test.plan("idle");

    test.revoke("bot");
    for (int second = 0; second < 30; second++) {
      test.advance(Duration.ofSeconds(1));
    }

    LongSummaryStatistics ends =
        test.repairs().stream()
            .filter(it -> it.id() > 2)
            .mapToLong(it -> it.doneMicros())
            .summaryStatistics();
    assertThat(ends.getMax() - ends.getMin()).isLessThan(5_000_000);

    assertThat(test.repairs())
        .map(repair -> repair.rulings().stream().mapToLong(Ruling::verdicts).sum())
        .allMatch(verdicts -> verdicts * chars < 2 * Quota.PAGE_BYTES);
    assertThat(IntStream.range(0, parcels))
        .allMatch(parcel -> "R".repeat(chars).equals(test.get(PRINTED, "p" + parcel)));
  }

  @Test
  void aGroupOfLargeEffectsIsAnsweredWhole_inBoundedBatches() {
    EffectKind<Label> mail = EffectKind.through("post", "mail", Label.class).voidable();
    TestCluster test =
        TestCluster.of(
            new Catalog()
                .add(
                    Service.named("shop")
                        .effect(mail)
                        .handler(
                            Handler.of(
                                SHIP, 1, (context, in) -> context.effect("mail", mail, in.key, in)))
                        .build(),
                    1),
            Settings.defaults("test"));
    test.receivers().behave(mail, _ -> Outcome.refused("The bill is unpaid"));
    for (int parcel = 0; parcel < 300; parcel++) {
      test.as("till").call(SHIP, new Label("p" + parcel, "x".repeat(100_000)));
    }
    MemoryCluster cluster = test.cluster();
    var bytes = new LongSummaryStatistics();
    cluster.onCommit(
        (_, batch) ->
            bytes.accept(
                batch.puts().stream()
                    .mapToLong(it -> it.value() == null ? 0 : it.value().length)
                    .sum()));
    test.receivers().behave(mail, _ -> Outcome.done(""));
    var inspection = cluster.inspector(Viewer.operator("sam"));

    Decided decided =
        inspection.decide(
            DecisionOrder.ofGroup(
                "send", "Paid", inspection.decisionGroups(DecisionFilter.OPEN).getFirst().id()));

    assertThat(decided.count()).isEqualTo(300);
    assertThat(bytes.getMax()).isLessThan(20_000_000);
    assertThat(inspection.decisionGroups(DecisionFilter.OPEN)).isEmpty();
  }

  /** Decoding allocates, so allocation counts the work whatever the machine's load. */
  @Test
  void theWorkOfRepairingWideActionsGrowsWithTheirRows_notTheirSquare() {
    assertThat(bytesToRepair(4000)).isLessThan(8 * bytesToRepair(1000));
  }

  @Test
  void aFloodOfCallsIsRefusedFirst_butNotInAnOutage() {
    var take = new Endpoint<>("depot", "take", Label.class, "key");
    TestCluster test =
        TestCluster.of(
            Service.named("shop")
                .handler(
                    Handler.of(
                        SHIP,
                        1,
                        (context, in) -> {
                          for (int call = Integer.parseInt(in.text); call > 0; call--) {
                            context.call("take" + call, take, new Label("k", "x".repeat(400)));
                          }
                        }))
                .build(),
            Service.named("depot").handler(Handler.of(take, 1, (_, _) -> {})).build());
    test.as("till").call(SHIP, new Label("k", "1"));
    test.settleAfterEachWrite(false);
    test.cluster().partitionOf("depot", "k").holdCommits(true);
    Runnable wide = () -> test.as("bot").call(SHIP, new Label("k", "4096"));

    assertThatThrownBy(() -> IntStream.range(0, 30).forEach(_ -> wide.run()))
        .hasMessageContaining("Too many calls are waiting");

    test.as("till").call(SHIP, new Label("k", "1"));
    test.cluster().timeline().jump(Duration.ofSeconds(3));
    wide.run();
  }

  @Test
  void aFloodOfSlowCallsTakesTurnsWithOthers_alsoUnderGrants() {
    var take = new Endpoint<>("depot", "take", Label.class, "key");
    var ran = new ArrayList<String>();
    var isLate = new AtomicBoolean();
    Service shop =
        Service.named("shop")
            .handler(Handler.of(SHIP, 1, (context, in) -> context.call("take", take, in)))
            .build();
    Service depot =
        Service.named("depot")
            .handler(Handler.of(take, 1, (_, in) -> isLate.set(ran.add(in.key))))
            .build();
    TestCluster test =
        TestCluster.of(
            new Catalog().add(shop, 1).add(depot, 1),
            Settings.defaults("test")
                .withOvertime(() -> isLate.getAndSet(false) ? Overtime.ALL : Overtime.NONE));
    test.as("till").call(SHIP, new Label("first", ""));
    test.settleAfterEachWrite(false);
    test.cluster().partitionOf("depot", "k").stop(0);
    for (int call = 0; call < 200; call++) {
      test.as("bot~" + call).call(SHIP, new Label("flood" + call, ""));
    }
    test.as("till").call(SHIP, new Label("urgent", ""));

    test.cluster().partitionOf("depot", "k").start();
    test.advance(Duration.ofSeconds(30));

    List<String> order = ran.stream().distinct().toList();
    assertThat(order).hasSize(202);
    assertThat(order.indexOf("urgent")).isLessThan(50);
  }

  private static long bytesToRepair(int rows) {
    TestCluster test =
        TestCluster.of(
            Service.named("shop")
                .tables(PARCEL)
                .handler(
                    Handler.of(
                        SHIP,
                        1,
                        (context, in) -> {
                          for (int row = 0; row < rows; row++) {
                            context
                                .row(PARCEL, in.key + "/" + row)
                                .upsert()
                                .add(FEES, Long.parseLong(in.text));
                          }
                        }))
                .build());
    test.as("till").call(SHIP, new Label("k", "100"));
    test.as("bot").call(SHIP, new Label("k", "7"));
    test.as("till").call(SHIP, new Label("k", "-1"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    test.revoke("bot");
    assertThat(test.get(FEES, "k/0")).isEqualTo(99);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
