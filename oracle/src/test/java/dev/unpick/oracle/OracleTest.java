package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Each count must rise when a right repair's stores are spoilt in the way that it names. */
final class OracleTest {
  record At(String key) {}

  private final Table table = Table.of("shop", "row");
  private final Field<Long> price = table.integer("price");
  private final Field<Long> total = table.integer("total");
  private final Field<Long> note = table.integer("note");
  private final Endpoint<At> bill = new Endpoint<>("shop", "bill", At.class, "key");
  private final Endpoint<At> ping = new Endpoint<>("shop", "ping", At.class, "key");
  private final Service shop =
      Service.named("shop")
          .tables(table)
          .handler(Handler.of(bill, 1, this::bill))
          .handler(Handler.of(ping, 1, (_, _) -> {}))
          .build();
  private final Catalog catalog = new Catalog().add(shop, 1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Store store = unpick.cluster().group(1).store();
  private final Spoiler spoiler = new Spoiler(store);
  private final ActionId billed;
  private final ActionId cited;
  private final ActionId bystander;
  private final List<RepairView> repairs;

  private void bill(Context context, At in) {
    Row row = context.row(table, in.key());
    row.set(total, 2 * row.get(price));
    context.call("ping", ping, in);
  }

  OracleTest() {
    Actor ann = unpick.as("ann");
    ann.insert(table, "a", Map.of("price", 5));
    bystander = ann.insert(table, "b", Map.of("price", 7)).action();
    unpick.as("bot").set(price, "a", 1L);
    billed = ann.call(bill, new At("a")).action();
    cited = ann.set(note, "a", ann.read(total, "a")).action();
    unpick.revoke("bot");
    repairs = unpick.repairs();
  }

  private Report check() {
    return Oracle.of(catalog, List.of(store), repairs).check();
  }

  private void setCell(String key, Field<Long> field, long value) {
    byte[] row = Keys.of(new RowRef(0, key));
    Cells cells = Codec.CELLS.decode(Objects.requireNonNull(store.get(Spaces.ROWS, row)));
    spoiler.put(
        Spaces.ROWS, row, Codec.CELLS.encode(cells.with(field.number(), new Value.Whole(value))));
  }

  private Revision latest(ActionId action) {
    return Objects.requireNonNull(unpick.revised().get(action)).revisions().getLast();
  }

  @Test
  void aRightRepairIsClean() {
    Report report = check();

    assertThat(report.examples()).isEmpty();
    assertThat(List.of(report.actions(), report.changedActions(), report.decisions()))
        .containsExactly(6L, 3L, 1L);
  }

  @Test
  void aWrongRevisionThatALaterRepairReplaced() {
    Revision right = latest(billed);
    unpick.reinstate("bot");
    Revision back = latest(billed);
    Oracle oracle = Oracle.of(catalog, List.of(store), unpick.repairs());
    Map<Long, Position> earlier = Map.of(right.repair(), billed.position());
    assertThat(oracle.checkEarlier(earlier).examples()).isEmpty();

    spoiler.revise(billed, right.with(right.run().withWrites(List.of())), back);

    assertThat(oracle.check().examples()).isEmpty();
    assertThat(oracle.checkEarlier(earlier).wrongRecords()).isEqualTo(1);
  }

  @Test
  void earlierRepairsThatAreReplayedAtOnceShareTheMemory() {
    long first = latest(billed).repair();
    unpick.reinstate("bot");
    long second = latest(billed).repair();
    long enough = 1 << 24;
    while (!spills(Map.of(first, Position.END), enough * 3 / 4)
        && !spills(Map.of(second, Position.END), enough * 3 / 4)) {
      enough = enough * 3 / 4;
    }

    assertThat(spills(Map.of(first, Position.END, second, Position.END), enough)).isTrue();
    assertThat(spills(Map.of(first, Position.END, second, Position.END), 2 * enough)).isFalse();
  }

  private boolean spills(Map<Long, Position> earlier, long memoryBytes) {
    var opened = new AtomicBoolean();
    Report report =
        Oracle.of(catalog, List.of(store), unpick.repairs())
            .within(
                new Scratch(
                    memoryBytes,
                    1,
                    _ -> {
                      opened.set(true);
                      return new MemoryStore();
                    }))
            .checkEarlier(earlier);
    assertThat(report.examples()).isEmpty();
    return opened.get();
  }

  @Test
  void aWrongCellInTheClosure() {
    setCell("a", total, 2);

    assertThat(check().wrongCells()).isEqualTo(1);
    assertThat(check().changedOutsideClosure()).isZero();
  }

  @Test
  void aChangedCellOutsideTheClosure() {
    setCell("b", price, 8);

    assertThat(check().changedOutsideClosure()).isEqualTo(1);
  }

  @Test
  void aLostRow() {
    spoiler.put(Spaces.ROWS, Keys.of(new RowRef(0, "b")), null);

    assertThat(check().wrongCells()).isEqualTo(2);
  }

  @Test
  void aNeedlessRevision() {
    Run run = spoiler.recorded(bystander).run();
    long repair = repairs.getFirst().id();
    spoiler.revise(bystander, Revision.of(repair, run.input(), VerdictLog.NONE, run));

    assertThat(check().changedOutsideClosure()).isEqualTo(1);
  }

  @Test
  void aSkippedReExecution() {
    spoiler.revise(billed);

    assertThat(check().unlistedEffects()).isEqualTo(1);
  }

  @Test
  void aDoubledReExecution() {
    spoiler.revise(billed, latest(billed), latest(billed));

    assertThat(check().wrongStatuses()).isEqualTo(1);
  }

  @Test
  void aWrongResult() {
    spoiler.revise(billed, latest(billed).with(latest(billed).run().withWrites(List.of())));

    assertThat(check().wrongRecords()).isEqualTo(1);
  }

  @Test
  void aNeedlessDecision() {
    spoiler.revise(billed, latest(billed).withDoubt(latest(cited).doubt()));

    assertThat(check().needlessDecisions()).isEqualTo(1);
  }

  @Test
  void aMissingDecision() {
    spoiler.revise(cited, latest(cited).withDoubt(null));

    assertThat(check().missingDecisions()).isEqualTo(1);
  }

  @Test
  void aCallThatRanTwice() {
    Action call = new Archive(store).actions(billed.position().clock(), 1).getFirst();
    long clock = cited.position().clock() + 1;
    var again =
        new Action(
            Position.live(clock, 1),
            clock,
            call.origin(),
            call.key(),
            call.handler(),
            1,
            call.run());
    var append = new Batch.Append(clock, HistoryCodec.ACTION.encode(again), new long[0]);
    store.apply(
        new Batch(
            store.lastBatch() + 1, store.lastBatch(), List.of(), List.of(), List.of(append), 0));

    assertThat(check().brokenCalls()).isEqualTo(1);
  }
}
