package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Machine;
import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class UnderstudyTest {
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
        () -> Machine.open(1, catalog, Settings.defaults("test"), store, 1, NOW);
    Machine leader = machines.get();
    leader.submit(
        1, new Command.Invoke(Caller.of("till"), "k", "open", "{\"key\":\"a\"}", List.of()), NOW);
    Batch batch = Objects.requireNonNull(leader.drain(NOW).batch());

    new Understudy().practise(batch, machines, NOW);

    assertThat(inserts).hasValue(2);
    assertThat(store.recordCount()).isZero();
    assertThat(store.apply(batch)).isTrue();
  }
}
