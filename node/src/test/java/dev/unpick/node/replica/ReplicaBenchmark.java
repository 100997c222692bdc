package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterMachine.command;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.LinkConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the host alone, with one process for each replica and a counter for a machine: the cost
 * of idling and of an entry, elections under load, and the gap when a leader is killed or stopped.
 *
 * <p>Arguments: an empty folder, the first port, groups, requests a second for each group, commands
 * in a request, seconds of load, and failovers of each kind. Linux only.
 */
public final class ReplicaBenchmark {
  private static final String DRIVER = "driver";

  private final String[] arguments;
  private final Path folder;
  private final int groups;
  private final Placement placement;
  private final Map<String, Address> addresses = new HashMap<>();
  private final Map<String, Process> processes = new HashMap<>();
  private final List<Command> request;

  private ReplicaBenchmark(String[] arguments) {
    this.arguments = arguments;
    folder = Path.of(arguments[0]);
    groups = number(2);
    placement =
        new Placement(
            IntStream.range(0, groups).mapToObj(g -> List.of("a" + g, "b" + g, "c" + g)).toList());
    Stream.concat(Stream.of(DRIVER), placement.replicas().stream().flatMap(List::stream))
        .forEach(
            name -> addresses.put(name, new Address("127.0.0.1", number(1) + addresses.size())));
    request = Collections.nCopies(number(4), command("add", "x".repeat(300)));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var benchmark = new ReplicaBenchmark(arguments);
    if (arguments.length > 7) {
      Runtime.getRuntime().addShutdownHook(new Thread(benchmark.open(arguments[7])::close));
      Thread.currentThread().join();
    }
    try (Groups driver = benchmark.open(DRIVER)) {
      benchmark.run(driver);
    } finally {
      benchmark.processes.values().forEach(Process::destroyForcibly);
    }
  }

  private int number(int index) {
    return Integer.parseInt(arguments[index]);
  }

  private Groups open(String name) throws IOException {
    var links =
        new LinkConfig(
            name, Objects.requireNonNull(addresses.get(name)), addresses, "secret", null);
    var config =
        GroupsConfig.of(
            links,
            folder.resolve(name),
            placement,
            new Catalog(),
            Settings.defaults("bench"),
            Map.of());
    return new HostedGroups(
        Witnesses.NONE,
        config,
        (_, _, _, store, term, _, _) -> new CounterMachine(store, term, () -> {}, _ -> {}),
        InstantSource.system());
  }

  private void run(Groups driver) throws IOException, InterruptedException {
    long started = System.nanoTime();
    for (List<String> nodes : placement.replicas()) {
      for (String node : nodes) {
        spawn(node);
      }
    }
    awaitHealthy(driver);
    System.out.printf(
        "%d processes ready in %.1f s; terms %d%n",
        processes.size(), seconds(started), terms(driver));
    measure("warm-up", driver, number(3));
    measure("load", driver, number(3));
    measure("idle", driver, 0);
    for (int round = 0; round < 2 * number(6); round++) {
      failOver(driver, round % groups, round % 2 == 0);
    }
  }

  private void measure(String label, Groups driver, int rate) throws IOException {
    long terms = terms(driver);
    long entries = leaders(driver).mapToLong(ReplicaStatus::lastIndex).sum();
    double cpu = cpuSeconds();
    long started = System.nanoTime();
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (long i = 0; i < (long) rate * groups * number(5); i++) {
      long due = started + i * 1_000_000_000 / ((long) rate * groups);
      LockSupport.parkNanos(due - System.nanoTime());
      latencies.add(
          write(driver, (int) (i % groups))
              .thenApply(saved -> saved ? System.nanoTime() - due : Long.MAX_VALUE));
    }
    Waiting.until(() -> false, Duration.ofSeconds(rate == 0 ? 5 : 0));
    long[] sorted = latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    cpu = cpuSeconds() - cpu;
    double elapsed = seconds(started);
    entries = leaders(driver).mapToLong(ReplicaStatus::lastIndex).sum() - entries;
    System.out.printf(
        "%s: %.2f cores, %d elections, %d MB and %d threads a process%n",
        label, cpu / elapsed, terms(driver) - terms, mean("VmRSS") / 1024, mean("Threads"));
    if (rate > 0) {
      System.out.printf(
          "  %.0f entries/s, %.2f ms CPU each; p50 %.1f ms, p99 %.1f ms, %d refused%n",
          entries / elapsed,
          1000 * cpu / entries,
          sorted[sorted.length / 2] / 1e6,
          sorted[sorted.length * 99 / 100] / 1e6,
          Arrays.stream(sorted).filter(nanos -> nanos == Long.MAX_VALUE).count());
    }
  }

  /** Prints the longest time without an acknowledgement, while every group is under load. */
  private void failOver(Groups driver, int group, boolean kill)
      throws IOException, InterruptedException {
    String leader =
        leaders(driver).filter(it -> it.group() == group).findFirst().orElseThrow().node();
    Process process = Objects.requireNonNull(processes.get(leader));
    long started = System.nanoTime();
    var last = new AtomicLong(started);
    var gap = new AtomicLong();
    long total = 3L * number(3) * groups;
    for (long i = 0; i < total; i++) {
      LockSupport.parkNanos(started + i * 3_000_000_000L / total - System.nanoTime());
      if (i == total / 6) {
        (kill
                ? (Runnable) process.toHandle()::destroyForcibly
                : (Runnable) process.toHandle()::destroy)
            .run();
      }
      int target = (int) (i % groups);
      var _ =
          write(driver, target)
              .thenAccept(
                  saved -> {
                    if (saved && target == group) {
                      long now = System.nanoTime();
                      gap.accumulateAndGet(now - last.getAndSet(now), Math::max);
                    }
                  });
    }
    gap.accumulateAndGet(System.nanoTime() - last.get(), Math::max);
    System.out.printf("%s: gap %d ms%n", kill ? "kill -9" : "planned stop", gap.get() / 1_000_000);
    process.waitFor();
    spawn(leader);
    awaitHealthy(driver);
  }

  private CompletableFuture<Boolean> write(Groups driver, int group) {
    return driver
        .execute(group, request)
        .thenApply(replies -> CounterMachine.countOf(replies.getLast()) > 0);
  }

  private void spawn(String node) throws IOException {
    List<String> line = new ArrayList<>();
    line.add(ProcessHandle.current().info().command().orElseThrow());
    line.addAll(
        List.of(System.getProperty("node.flags", "-Xmx256m -XX:+UseSerialGC").split(" ", -1)));
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    line.addAll(List.of(arguments));
    line.add(node);
    var log = ProcessBuilder.Redirect.appendTo(folder.resolve(node + ".log").toFile());
    processes.put(
        node, new ProcessBuilder(line).redirectErrorStream(true).redirectOutput(log).start());
  }

  private void awaitHealthy(Groups driver) {
    while (!statuses(driver).allMatch(ReplicaStatus::healthy) || leaders(driver).count() < groups) {
      LockSupport.parkNanos(200_000_000);
    }
  }

  private Stream<ReplicaStatus> statuses(Groups driver) {
    return IntStream.range(0, groups).mapToObj(driver::status).toList().stream()
        .flatMap(all -> all.join().stream());
  }

  private Stream<ReplicaStatus> leaders(Groups driver) {
    return statuses(driver).filter(status -> status.state() == ReplicaStatus.State.LEADER);
  }

  private long terms(Groups driver) {
    return leaders(driver).mapToLong(ReplicaStatus::term).sum();
  }

  private double cpuSeconds() {
    return processes.values().stream()
            .mapToLong(it -> it.info().totalCpuDuration().orElseThrow().toMillis())
            .sum()
        / 1e3;
  }

  private long mean(String field) throws IOException {
    long sum = 0;
    for (Process process : processes.values()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))) {
        sum += line.startsWith(field + ":") ? Long.parseLong(line.replaceAll("\\D", "")) : 0;
      }
    }
    return sum / processes.size();
  }

  private static double seconds(long sinceNanos) {
    return (System.nanoTime() - sinceNanos) / 1e9;
  }
}
