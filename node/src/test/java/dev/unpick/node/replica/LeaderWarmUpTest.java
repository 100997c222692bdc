package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  private static final long NOW = 1_800_000_000_000_000L;
  private static final Table TAB = Table.of("cafe", "tab");

  public record Open(String key) {}

  @Test
  void itRunsTheLeadersRequestsAndLeavesTheStoreAsItWas() {
    var inserts = new AtomicInteger();
    var open =
        Handler.of(
            new Endpoint<>("cafe", "open", Open.class, "key"),
            1,
            (context, input) -> {
              context.row(TAB, input.key()).insert();
              inserts.incrementAndGet();
            });
    var catalog = new Catalog();
    catalog.add(Service.named("cafe").tables(TAB).handler(open).build(), 1);
    var store = new MemoryStore();
    Supplier<Machine> machines =
        () -> Machines.open(1, catalog, Settings.defaults("test"), store, 1, NOW);
    Machine leader = machines.get();
    leader.submit(
        1, new Command.Invoke(Caller.of("till"), "k", "open", "{\"key\":\"a\"}", List.of()), NOW);
    Batch first =
        firstAction(
            leader,
            store,
            Machines.open(0, catalog, Settings.defaults("test"), new MemoryStore(), 1, NOW));

    store.apply(first);
    leader.committed(first.id());
    long later = NOW + 5_000_000;
    leader.submit(
        2, new Command.Invoke(Caller.of("till"), "l", "open", "{\"key\":\"b\"}", List.of()), later);
    Batch batch = Objects.requireNonNull(leader.drain(later).batch());
    inserts.set(0);

    var time = new PracticeTime(System.nanoTime());
    new LeaderWarmUp("group-1", time, _ -> machines.get()).practise(batch, later);
    time.end(0, PracticeTime.TOTAL_NANOS);
    new LeaderWarmUp("group-2", time, _ -> machines.get()).practise(batch, later);

    assertThat(inserts).hasValue(1);
    assertThat(store.recordCount()).isEqualTo(1);
    assertThat(store.apply(batch)).isTrue();
  }

  @Test
  void aNodesReplicasPractiseOneAtATime_forHalfOfTheTime_untilItsTotalIsSpent() {
    var time = new PracticeTime(0);
    long slice = PracticeTime.TOTAL_NANOS / 10;
    var begun = new ArrayList<Long>();
    for (long step = 0; step < 100; step++) {
      if (time.take(step * slice)) {
        assertThat(time.take(step * slice)).isFalse();
        time.end(step * slice, (step + 1) * slice);
        begun.add(step);
      }
    }

    assertThat(begun).containsExactly(0L, 2L, 4L, 6L, 8L, 10L, 12L, 14L, 16L, 18L);
  }

  /** A new partition runs nothing until it has heard from the coordinator. */
  private static Batch firstAction(Machine leader, MemoryStore store, Machine coordinator) {
    for (long now = NOW; now < NOW + 5_000_000; now += 100_000) {
      leader.tick(now);
      leader.work(now);
      Ready ready = leader.drain(now);
      Batch batch = ready.batch();
      if (batch != null && !batch.records().isEmpty()) {
        return batch;
      }
      if (batch != null) {
        store.apply(batch);
        leader.committed(batch.id());
      }
      deliver(ready, coordinator, now);
      deliver(coordinator.drain(now), leader, now);
    }
    throw new AssertionError("The request never ran");
  }

  private static void deliver(Ready ready, Machine to, long now) {
    for (Output output : ready.outputs()) {
      if (output instanceof Output.Send send) {
        to.receive(send.message(), now);
      }
    }
  }
}
