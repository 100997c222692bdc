package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Machine;
import dev.unpick.core.backup.HoldingMachine;
import dev.unpick.core.inspect.Restores;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** What a restored cluster must not assume about the time after its backup. */
final class RestoreTest {
  record Item(String id) {}

  private static final Table INVOICES = Table.of("office", "invoices");
  private static final Field<Long> NUMBER = INVOICES.integer("number");
  private static final Endpoint<Item> BILL = new Endpoint<>("office", "bill", Item.class, "id");
  private static final Endpoint<Item> SHIP = new Endpoint<>("office", "ship", Item.class, "id");
  private static final Endpoint<Item> WRITE = new Endpoint<>("office", "write", Item.class, "id");
  private static final Endpoint<Item> ORDER = new Endpoint<>("office", "order", Item.class, "id");
  private static final EffectKind<Item> LETTER = EffectKind.through("post", "letter", Item.class);
  private static final EffectKind<Item> LABEL =
      EffectKind.through("carrier", "label", Item.class)
          .voidable()
          .deduplicatedFor(Duration.ofHours(24));

  private final TestCluster original =
      TestCluster.of(
          Service.named("office")
              .tables(INVOICES)
              .effect(LETTER)
              .effect(LABEL)
              .handler(Handler.of(BILL, 1, RestoreTest::bill))
              .handler(Handler.of(ORDER, 1, (context, in) -> context.call("it", BILL, in)))
              .handler(Handler.of(SHIP, 1, (context, in) -> context.effect("it", LABEL, "a", in)))
              .handler(Handler.of(WRITE, 1, (context, in) -> context.effect("it", LETTER, "a", in)))
              .build());

  private static void bill(Context context, Item item) {
    context.row(INVOICES, item.id()).insert().set(NUMBER, context.serial("invoice", "it"));
  }

  private CompletableFuture<Optional<MemoryBackup>> startBackup(LongSupplier delayMicros) {
    return MemoryBackup.take(original.cluster(), "first", 250_000, delayMicros);
  }

  private Optional<MemoryBackup> finish(CompletableFuture<Optional<MemoryBackup>> backup) {
    original.cluster().timeline().runUntil(backup::isDone, Duration.ofSeconds(5));
    return backup.join();
  }

  private MemoryBackup backUp() {
    return finish(startBackup(() -> 100)).orElseThrow();
  }

  private static Restores restores(TestCluster unpick) {
    return new Restores(unpick.cluster().catalog(), unpick.cluster().leaders());
  }

  private static TestCluster confirmed(TestCluster unpick, Map<String, Long> serials) {
    unpick.settle();
    assertThat(restores(unpick).confirm(serials).paused()).isEmpty();
    unpick.settle();
    return unpick;
  }

  private static List<Cause> questions(TestCluster unpick) {
    Group group = unpick.cluster().partitionOf("office", "a");
    return Outbox.reading(group.store(), unpick.cluster().catalog(), group.number())
        .awaitingDecision(null, 10)
        .stream()
        .map(EffectView::cause)
        .toList();
  }

  /** The effect is certainly unsent at the cut, and the original sends it afterwards. */
  private MemoryBackup backUpBeforeItLeaves(Endpoint<Item> handler, EffectKind<Item> kind) {
    original.receivers().behave(kind, _ -> Outcome.notSent("Closed", 30_000_000));
    original.as("ann").call(handler, new Item("a"));
    MemoryBackup backup = backUp();
    original.receivers().behave(kind, _ -> Outcome.done(""));
    original.advance(Duration.ofMinutes(2));
    assertThat(original.receivers().sent(kind)).hasSize(1);
    return backup;
  }

  @Test
  void nothingRunsUntilItIsConfirmed_andNoNumberIsIssuedTwice() {
    original.as("ann").call(BILL, new Item("a"));
    Network.Hold calls = original.cluster().network().hold((from, to) -> from != 0 && to != 0);
    original.as("ann").call(ORDER, new Item("b"));
    MemoryBackup backup = backUp();
    calls.release();

    TestCluster restored = original.restore(backup);
    restored.settle();
    assertThatThrownBy(() -> restored.as("ann").call(BILL, new Item("c")))
        .hasMessageContaining("restore confirm");
    var byAgent = new Command.Get("invoices", "a", List.of(), Caller.of("ann"), true);
    assertThat(restored.cluster().call(restored.cluster().partitionOf("office", "a"), byAgent))
        .isInstanceOf(Reply.Refused.class);
    assertThat(restored.exists(INVOICES, "b")).isFalse();
    assertThat(restores(restored).show().serials())
        .containsExactly(Map.entry("office.invoice", original.get(NUMBER, "a")));
    assertThatThrownBy(() -> restores(restored).confirm(Map.of()))
        .hasMessageContaining("office.invoice");
    assertThatThrownBy(() -> restores(restored).confirm(Map.of("office.invoice", 0L)))
        .hasMessageContaining("as in the backup");

    confirmed(restored, Map.of("office.invoice", 500L));
    assertThat(restored.get(NUMBER, "b")).isBetween(501L, 502L);
    for (String id : List.of("c", "d", "e", "f", "g")) {
      restored.as("ann").call(BILL, new Item(id));
      assertThat(restored.get(NUMBER, id)).isGreaterThan(500);
    }
  }

  @Test
  void aRevocationDuringThePauseHoldsFromTheFirstWrite_andIsThenRepaired() {
    original.as("ann").call(SHIP, new Item("a"));
    TestCluster restored = original.restore(backUp());
    restored.settle();
    Network.Hold news = restored.cluster().network().hold((_, to) -> to != 0);
    RepairView repair = restored.startRevoking("ann");
    assertThatThrownBy(() -> restores(restored).confirm(Map.of()))
        .hasMessageContaining("latest revocation");

    news.release();
    confirmed(restored, Map.of()).finish(repair);
    assertThatThrownBy(() -> restored.as("ann").call(SHIP, new Item("b")))
        .hasMessageContaining("revoked");
    assertThat(original.receivers().standing(LABEL)).isEmpty();
  }

  @Test
  void anEffectThatCannotBeRepeatedGoesToAPerson() {
    TestCluster restored = original.restore(backUpBeforeItLeaves(WRITE, LETTER));
    confirmed(restored, Map.of());

    assertThat(questions(restored)).containsExactly(Cause.OUTCOME_UNKNOWN);
    restored.as("ann").call(WRITE, new Item("a"));
    assertThat(original.receivers().sent(LETTER)).hasSize(2);
  }

  @Test
  void anEffectIsRepeatedOnlyWhileItsKeyIsKnown() {
    MemoryBackup backup = backUpBeforeItLeaves(SHIP, LABEL);
    assertThat(questions(confirmed(original.restore(backup), Map.of()))).isEmpty();

    original.advance(Duration.ofDays(2));
    assertThat(questions(confirmed(original.restore(backup), Map.of())))
        .containsExactly(Cause.OUTCOME_UNKNOWN);
    assertThat(original.receivers().sent(LABEL)).hasSize(1);
  }

  @Test
  void aRepairDoesNotTakeAPendingEffectForUnsent() {
    original.receivers().behave(LABEL, _ -> Outcome.notSent("Closed", 30_000_000));
    original.as("ann").call(SHIP, new Item("a"));
    RepairView plan = original.plan("ann");
    MemoryBackup backup = backUp();
    original.receivers().behave(LABEL, _ -> Outcome.done(""));
    original.discard(plan);
    original.advance(Duration.ofMinutes(2));
    assertThat(original.receivers().standing(LABEL)).hasSize(1);

    TestCluster restored = confirmed(original.restore(backup), Map.of());
    restored.apply(plan);
    restored.advance(Duration.ofMinutes(2));
    assertThat(original.receivers().sent(LABEL)).hasSize(1);
    assertThat(original.receivers().standing(LABEL)).isEmpty();
  }

  @Test
  void aReceiptFromAfterTheBackupIsStale() {
    MemoryBackup backup = backUp();
    original.as("ann").call(BILL, new Item("a"));
    Receipt lost = original.as("ann").readRow(INVOICES, "a").receipt();

    TestCluster restored = confirmed(original.restore(backup), Map.of());
    assertThatThrownBy(() -> restored.as("ann").cite(lost).call(SHIP, new Item("a")))
        .hasMessageContaining("before the cluster was restored");
  }

  @Test
  void aFollowerOfTheFeedStartsAgain() {
    Viewer viewer = Viewer.operator("mirror");
    var feed = original.cluster().inspector(viewer);
    String cursor = feed.feed("office", feed.feed("office", null).cursor()).cursor();
    TestCluster restored = confirmed(original.restore(backUp()), Map.of());

    assertThat(feed.feed("office", cursor).reset()).isFalse();
    assertThat(restored.cluster().inspector(viewer).feed("office", cursor).reset()).isTrue();
  }

  @Test
  void groupsFromDifferentBackupsAreNotConfirmed() {
    TestCluster restored = original.restore(backUp());
    var logs = new TreeMap<Integer, List<Batch>>();
    restored.cluster().groups().forEach(group -> logs.put(group.number(), group.log()));
    logs.put(2, List.of());
    MemoryCluster mixed =
        MemoryCluster.resume(
            restored.cluster().catalog(),
            restored.cluster().settings(),
            logs,
            restored.cluster().timeline().now());

    assertThatThrownBy(() -> new Restores(mixed.catalog(), mixed.leaders()).confirm(Map.of()))
        .hasMessageContaining("office/1 from no backup");
  }

  @Test
  void aCutFailsIfALeaderChangesOrCannotWait_andWritesGoOn() {
    original.settle();
    var delays = new ArrayDeque<>(List.of(0L, 0L, 50_000L));
    var deposed = startBackup(() -> Objects.requireNonNullElse(delays.poll(), 0L));
    original.cluster().timeline().runFor(Duration.ofMillis(25));
    original.cluster().group(1).depose(0, Duration.ofSeconds(1));
    assertThat(finish(deposed)).isEmpty();

    delays.addAll(List.of(0L, 0L, 2_000_000L));
    var slow = startBackup(() -> Objects.requireNonNullElse(delays.poll(), 0L));
    original.settleAfterEachWrite(false);
    original.as("ann").call(BILL, new Item("a"));
    original.as("ann").call(BILL, new Item("b"));
    assertThat(slow).isNotDone();
    assertThat(finish(slow)).isEmpty();
  }

  @Test
  void theHoldPassesOnEveryMethodOfAMachine() throws NoSuchMethodException {
    for (Method method : Machine.class.getMethods()) {
      if (!Modifier.isStatic(method.getModifiers())) {
        assertThat(HoldingMachine.class.getMethod(method.getName(), method.getParameterTypes()))
            .extracting(Method::getDeclaringClass)
            .isEqualTo(HoldingMachine.class);
      }
    }
  }
}
