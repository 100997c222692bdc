package dev.unpick.storage.benchmark;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Hashing;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;

/**
 * Loads one store with synthetic actions, restarts it, and times what a leader and a repair ask.
 * With -DhistoryOnly=true it puts no rows. Arguments: a folder, the number of actions, the store's
 * memory in MiB, and actions a second (0 for flat out). A folder that holds the actions already is
 * only read.
 */
public final class StoreBenchmark {
  private static final int ROUNDS = 5;
  private static final int QUESTIONS = 100_000;
  private static final int CHECKPOINT_EVERY_BATCHES = 8000;
  private static final int REPAIR_SPACE = 32;
  private static final int DRAFTS = 1_000_000;

  private final DiskStore store;
  private final long actions;

  private StoreBenchmark(DiskStore store, long actions) {
    this.store = store;
    this.actions = actions;
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    long actions = Long.parseLong(arguments[1]);
    var options = StoreOptions.ofMemory(Long.parseLong(arguments[2]) << 20);
    long start = System.nanoTime();
    try (var store = DiskStore.open(folder, options)) {
      print("open, first in the process", (System.nanoTime() - start) / 1e6, "ms");
      if (store.recordCount() == 0) {
        new StoreBenchmark(store, actions).load(Long.parseLong(arguments[3]));
      }
    }
    try (var store = DiskStore.open(folder, options)) {
      var benchmark = new StoreBenchmark(store, actions);
      benchmark.askHistory();
      benchmark.askValues();
      Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmHWM"))
          .forEach(System.out::println);
    }
  }

  private void load(long rate) {
    int batches = (int) (actions / Traffic.BATCH_ACTIONS);
    long[] callNanos = new long[batches];
    long generating = 0;
    long start = System.nanoTime();
    long cpuStart = processCpuNanos();
    for (int id = 1; id <= batches; id++) {
      long beforeGenerating = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Batch batch = Traffic.batch(id, !Boolean.getBoolean("historyOnly"));
      generating +=
          ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeGenerating;
      if (rate > 0) {
        long due = start + (long) (1e9 * id * Traffic.BATCH_ACTIONS / rate);
        LockSupport.parkNanos(due - System.nanoTime());
      }
      long before = System.nanoTime();
      store.apply(batch);
      if (id % CHECKPOINT_EVERY_BATCHES == 0) {
        var _ = store.checkpoint(id);
      }
      callNanos[id - 1] = System.nanoTime() - before;
    }
    print("load", actions * 1e9 / (System.nanoTime() - start), "actions/s");
    Checkpoint checkpoint = store.checkpoint(batches).join();
    print("CPU, all threads", (processCpuNanos() - cpuStart - generating) / 1e3 / actions, "us");
    Arrays.sort(callNanos);
    print("apply, median", callNanos[batches / 2] / 1e3 / Traffic.BATCH_ACTIONS, "us an action");
    print("apply, p99", callNanos[batches * 99 / 100] / 1e6, "ms a batch");
    print("apply, p99.9", callNanos[(int) (batches * 0.999)] / 1e6, "ms a batch");
    print("apply, worst", callNanos[batches - 1] / 1e6, "ms a batch");
    store.settle();
    checkpoint = store.checkpoint(checkpoint.logIndex()).join();
    for (String kind : List.of(".records", ".index", ".sst")) {
      var files = checkpoint.files().stream().filter(file -> file.name().endsWith(kind)).toList();
      double bytes = files.stream().mapToLong(Checkpoint.File::bytes).sum();
      print(files.size() + " " + kind + " files", bytes / actions, "bytes an action");
    }
    start = System.nanoTime();
    store.checkpoint(batches).join();
    print("checkpoint with nothing new", (System.nanoTime() - start) / 1e6, "ms");
  }

  /** Walks forward through the oldest actions, wanting one in a hundred, as a repair does. */
  private void askHistory() {
    long stride = Math.min(100, actions / QUESTIONS);
    long never = Long.MIN_VALUE;
    time("record", stride, action -> store.record(Traffic.clock(action)) != null);
    time(
        "next, row",
        stride,
        action -> next(Traffic.rowTerm(Traffic.row(action)), Traffic.WRITE, action));
    time(
        "previous, row",
        stride,
        action ->
            store.previous(Traffic.rowTerm(Traffic.row(action)), -1, Traffic.clock(action))
                != Store.NONE);
    time("next, hot term", stride, action -> next(Traffic.productTerm(action), -1, action));
    time("next, hot term, no match", stride, at -> next(Traffic.productTerm(at), never, at));
    time("next, new idempotency key", stride, at -> next(Traffic.idempotencyTerm(~at), -1, 0));
  }

  private void askValues() {
    long stride = actions / QUESTIONS;
    time("get, cold row", stride, at -> get(Traffic.ROWS, Traffic.row(at)));
    time("get, hot row", 1, at -> get(Traffic.ROWS, Hashing.mix(at) & 4095));
    time("get, absent row", stride, at -> get(Traffic.ROWS, ~at));
    time("scan, 5 rows", stride, at -> scan(at).size() == 5);
    long start = System.nanoTime();
    for (int first = 0; first < DRAFTS; first += Traffic.BATCH_ACTIONS) {
      var puts = new ArrayList<Batch.Put>();
      for (int draft = first; draft < first + Traffic.BATCH_ACTIONS; draft++) {
        puts.add(new Batch.Put(REPAIR_SPACE, Traffic.rowKey(draft), new byte[100]));
      }
      apply(puts, List.of());
    }
    print("put, draft", (System.nanoTime() - start) / 1e3 / DRAFTS, "us");
    time("get, absent draft", stride, at -> get(REPAIR_SPACE, ~at));
    time("get, draft", DRAFTS / QUESTIONS, at -> get(REPAIR_SPACE, at));
    start = System.nanoTime();
    apply(List.of(), List.of(new Batch.Clear(REPAIR_SPACE, null)));
    print("clear drafts", (System.nanoTime() - start) / 1e6, "ms");
  }

  private boolean next(long term, long mask, long action) {
    return store.next(term, mask, Traffic.clock(action)) != Store.NONE;
  }

  private boolean get(int space, long row) {
    return store.get(space, Traffic.rowKey(row)) != null;
  }

  private List<Store.Entry> scan(long row) {
    return store.scan(Traffic.ROWS, Traffic.rowKey(row), null, 5);
  }

  private void apply(List<Batch.Put> puts, List<Batch.Clear> clears) {
    store.apply(new Batch(store.lastBatch() + 1, store.lastBatch(), puts, clears, List.of(), 0));
  }

  /** Each round asks about other actions. The first one also pays for compiling and cold files. */
  private static void time(String name, long stride, LongPredicate question) {
    double[] micros = new double[ROUNDS];
    int hits = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long offset = stride > 1 ? round * stride / ROUNDS : 0;
      long start = System.nanoTime();
      for (int index = 0; index < QUESTIONS; index++) {
        hits += question.test(index * stride + offset) ? 1 : 0;
      }
      micros[round] = (System.nanoTime() - start) / 1e3 / QUESTIONS;
    }
    double first = micros[0];
    Arrays.sort(micros);
    long found = 100L * hits / ROUNDS / QUESTIONS;
    print(name, micros[ROUNDS / 2], "us (first round %.2f, %d%% found)".formatted(first, found));
  }

  private static long processCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void print(String name, double value, String unit) {
    System.out.printf("%-30s %10.2f %s%n", name, value, unit);
  }
}
