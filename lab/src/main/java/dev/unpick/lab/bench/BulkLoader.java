package dev.unpick.lab.bench;

import dev.unpick.core.Settings;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.values.Values;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs every group's real machine on its real store, in parallel and on a simulated clock. It
 * leaves out only Raft and the network, so its stores are what a cluster would have written.
 */
final class BulkLoader implements Rounds.Stage, AutoCloseable {
  private static final long TICK_MICROS = 10_000;
  private static final int MAX_TICKS_PER_ROUND = 3000;
  private static final long POLL_NANOS = 100_000;
  private static final long MAX_STORE_BYTES = 128 << 20;

  /** Each full memtable becomes a file that stays open, in each of up to thousands of stores. */
  private static final long LEAST_ROCKS_BYTES = 16 << 20;

  private final Catalog catalog;
  private final List<LoadingGroup> groups = new CopyOnWriteArrayList<>();
  private final Outside outside;
  private final AtomicLong clock;

  /** Inputs and outside attempts that have not been dealt with. At zero, nothing is running. */
  private final AtomicLong open = new AtomicLong();

  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /** Carries out an attempt that goes to a connector, and reports once, from any thread. */
  @FunctionalInterface
  interface Outside {
    void dispatch(Attempt attempt, Consumer<OutboxCommand.Attempted> report);
  }

  /**
   * Opens an empty store for each group, in the folder's subfolder of that number.
   *
   * @param clock in microseconds; this loader moves it
   */
  BulkLoader(Catalog catalog, String cluster, Path folder, AtomicLong clock, Outside outside) {
    this.catalog = catalog;
    this.clock = clock;
    this.outside = outside;
    int count = catalog.partitionCount() + 1;
    StoreOptions options = storeOptions(count);
    List<DiskStore> stores =
        IntStream.range(0, count)
            .parallel()
            .mapToObj(group -> DiskStore.open(folder.resolve(Integer.toString(group)), options))
            .toList();
    for (int group = 0; group < count; group++) {
      DiskStore store = stores.get(group);
      groups.add(new LoadingGroup(this, group, catalog, Settings.defaults(cluster), store));
    }
  }

  private static StoreOptions storeOptions(int count) {
    StoreOptions even =
        StoreOptions.ofMemory(
            Math.min(MAX_STORE_BYTES, Runtime.getRuntime().maxMemory() / 4 / count));
    Values.Budget values = even.values();
    long rocksBytes = Math.max(LEAST_ROCKS_BYTES, values.rocksBytes());
    return new StoreOptions(
        new Values.Budget(
            values.cacheBytes(), values.filterBytes(), rocksBytes, null, values.openTables()),
        even.history());
  }

  @Override
  public CompletableFuture<Result> perform(Task task, String idempotencyKey) {
    return new MachineGateway(catalog, number -> group(number)::submit)
        .perform(task, idempotencyKey);
  }

  @Override
  public void advanceTo(long micros) {
    clock.accumulateAndGet(micros, Math::max);
  }

  /** Time stands still while anything runs, so no attempt or message is ever taken for lost. */
  @Override
  public void settle(BooleanSupplier answered) {
    awaitQuiet();
    int ticks = 0;
    do {
      if (++ticks > MAX_TICKS_PER_ROUND) {
        throw new IllegalStateException(
            "The machines are idle, and have not answered every request");
      }
      clock.addAndGet(TICK_MICROS);
      groups.forEach(LoadingGroup::tick);
      awaitQuiet();
    } while (!answered.getAsBoolean());
  }

  /** Returns how many requests handlers turned down, by handler. */
  Map<String, Long> play(List<Phase> history, Consumer<String> progress) {
    var rounds = new Rounds(this, progress);
    history.forEach(rounds::play);
    progress.accept("Merging the stores' indexes");
    return rounds.refusals();
  }

  /** Ends the load. Returns each group's checkpoint, by its number. */
  List<Checkpoint> finish() {
    List<Checkpoint> checkpoints =
        groups.parallelStream()
            .map(
                group -> {
                  try (DiskStore store = group.stop()) {
                    store.settle();
                    return store.checkpoint(0).join();
                  }
                })
            .toList();
    groups.clear();
    return checkpoints;
  }

  @Override
  public void close() {
    groups.stream().map(LoadingGroup::stop).toList().forEach(DiskStore::close);
  }

  long now() {
    return clock.get();
  }

  LoadingGroup group(int number) {
    return groups.get(number);
  }

  void begin() {
    open.incrementAndGet();
  }

  void end(int count) {
    open.addAndGet(-count);
  }

  void fail(String group, Throwable error) {
    failure.compareAndSet(
        null, new IllegalStateException(group + " failed in the bulk load", error));
  }

  void dispatch(Attempt attempt, Consumer<OutboxCommand.Attempted> report) {
    if (attempt.target() instanceof Attempt.Inside inside) {
      group(inside.partition())
          .submit(
              attempt.invocation(inside), reply -> report.accept(attempt.answered(inside, reply)));
    } else {
      begin();
      outside.dispatch(attempt, report.andThen(_ -> end(1)));
    }
  }

  private void awaitQuiet() {
    while (open.get() > 0) {
      RuntimeException error = failure.get();
      if (error != null) {
        throw error;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
