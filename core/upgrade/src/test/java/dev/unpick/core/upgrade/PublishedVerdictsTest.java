package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.Coordinator;
import dev.unpick.core.coordinator.VerdictIndex;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.sdk.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Decisions that format 1 holds can be taken back, unless a later repair had overruled them. */
final class PublishedVerdictsTest {
  private final Catalog catalog = new Catalog().add(Service.named("shop").build(), 1);
  private final MemoryStore store = new MemoryStore();
  private final ActionId first = new ActionId(1, Position.live(10, 1));
  private final ActionId second = new ActionId(1, Position.live(20, 1));

  @Test
  void theOrderOfPublishingCounts_andNotThatOfNumbers() {
    var coordinatorState = put(Spaces.META, new byte[] {'B'}, "{\"lastRepair\":2,\"lastOrder\":2}");
    List<Batch.Put> puts =
        List.of(coordinatorState, repair(1, 2, first), repair(2, 1, first, second));
    store.apply(new Batch(1, store.lastBatch(), puts, List.of(), List.of(), 0));
    while (ValueFormat.isOutdated(store)) {
      var staging = new Staging(store, 1, 16);
      Upgrade.stage(Catalog.COORDINATOR, catalog, staging);
      store.apply(requireNonNull(staging.seal()));
    }

    var coordinator = Coordinator.reader(catalog, Settings.defaults("test"), store, 100);
    coordinator.submit(1, new Control.Reopen(new Control.Author("olga", "Hasty", ""), 2), 100);

    var answer = (Output.Respond) coordinator.drain(100).outputs().getFirst();
    assertThat(((Reply.Repairs) answer.reply()).repairs().getFirst().rulings())
        .containsExactly(new Ruling.TakeBack(2, false, 1, 1));
    coordinator.submit(2, new Control.Show(3, true), 100);
    var shown = (Output.Respond) coordinator.drain(100).outputs().getFirst();
    assertThat(((Reply.Repairs) shown.reply()).repairs().getFirst().rulings())
        .filteredOn(Ruling.Verdict.class::isInstance)
        .containsExactly(new Ruling.Verdict(second, Ruling.Choice.TAKE_BACK, "", 0));
  }

  @Test
  void manyAreConvertedInBoundedBatches() {
    var puts = new ArrayList<Batch.Put>();
    puts.add(put(Spaces.META, new byte[] {'B'}, "{\"lastRepair\":30,\"lastOrder\":30}"));
    for (int id = 1; id <= 30; id++) {
      var own =
          LongStream.range(1000L * id, 1000L * id + 1000)
              .mapToObj(clock -> new ActionId(1, Position.live(clock, 1)));
      puts.add(repair(id, 31 - id, Stream.concat(Stream.of(first), own).toArray(ActionId[]::new)));
    }
    store.apply(new Batch(1, store.lastBatch(), puts, List.of(), List.of(), 0));

    for (long term = 1; ValueFormat.of(store) == ValueFormat.FIRST; term++) {
      var staging = new Staging(store, term, 16);
      Upgrade.stage(Catalog.COORDINATOR, catalog, staging);
      Batch batch = requireNonNull(staging.seal());
      assertThat(batch.puts().size()).isLessThan(12_000);
      store.apply(batch);
    }

    var index = new VerdictIndex(new Staging(store, 9, 16));
    assertThat(index.repairOf(first)).isEqualTo(1);
    for (long id = 1; id <= 30; id++) {
      assertThat(index.repairOf(new ActionId(1, Position.live(1000 * id + 999, 1)))).isEqualTo(id);
    }
  }

  @Test
  void soAreTheirPhases_andNoRepairIsConvertedTwice() {
    var puts = new ArrayList<Batch.Put>();
    puts.add(put(Spaces.META, new byte[] {'B'}, "{\"lastRepair\":12}"));
    String json = "{\"id\":%s,\"discarded\":true,\"cascades\":[\"" + "x".repeat(1 << 20) + "\"]}";
    for (long id = 1; id <= 12; id++) {
      puts.add(put(Spaces.REPAIRS, Keys.of(id), json.formatted(id)));
    }
    store.apply(new Batch(1, store.lastBatch(), puts, List.of(), List.of(), 0));

    for (long term = 1; ValueFormat.isOutdated(store); term++) {
      var staging = new Staging(store, term, 16);
      Upgrade.stage(Catalog.COORDINATOR, catalog, staging);
      assertThat(staging.heldBytes()).isLessThan(6 << 20);
      store.apply(requireNonNull(staging.seal()));
    }

    var coordinator = Coordinator.reader(catalog, Settings.defaults("test"), store, 100);
    coordinator.submit(1, new Control.ListRepairs(13, 12), 100);
    var answer = (Output.Respond) coordinator.drain(100).outputs().getFirst();
    assertThat(((Reply.Repairs) answer.reply()).repairs())
        .hasSize(12)
        .allMatch(repair -> repair.state() == RepairView.State.DISCARDED);
  }

  private static Batch.Put repair(long id, long order, ActionId... undone) {
    List<String> rulings =
        Stream.of(undone)
            .map(action -> Json.write(new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0)))
            .toList();
    String json =
        """
        {"id":%s,"order":%s,"doneMicros":50,"rulings":%s,
         "orders":[{"command":"decide","principal":"olga","reason":"Wrong","atMicros":40}]}
        """
            .formatted(id, order, rulings);
    return put(Spaces.REPAIRS, Keys.of(id), json);
  }

  private static Batch.Put put(int space, byte[] key, String json) {
    return new Batch.Put(space, key, new Encoder().text(json).toBytes());
  }
}
