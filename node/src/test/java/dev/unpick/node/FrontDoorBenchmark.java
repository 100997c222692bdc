package dev.unpick.node;

import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Certificates;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.http.HttpApi;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.transport.ReplySink;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The CPU that a write costs in the API and in the client, with replicas that only wait 5 ms.
 * Arguments: an empty folder, writes a second, and whether to use TLS.
 */
public final class FrontDoorBenchmark {
  private static final int PRINCIPALS = 46_000;
  private static final int ROUNDS = 6;
  private static final int ROUND_SECONDS = 3;
  private static final int WINDOW = 50_000;
  private static final Set<Thread> SERVER_THREADS = ConcurrentHashMap.newKeySet();
  private static final Set<Thread> CLIENT_THREADS = ConcurrentHashMap.newKeySet();

  private FrontDoorBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    var shop =
        new ShopCluster(Files.createDirectories(Path.of(arguments[0])), 1, "tls: " + arguments[2]);
    Cluster cluster = shop.cluster;
    Certificates.issue(cluster, false);
    List<String> tokens =
        IntStream.range(0, PRINCIPALS).mapToObj(i -> shop.token("agent-" + i, Role.AGENT)).toList();
    var credentials = new Credentials(cluster.name(), cluster.secrets());
    try (var api =
        new HttpApi(
            () -> cluster,
            () -> false,
            cluster.nodes().getFirst(),
            cluster.catalog(Shop.SERVICES),
            idleReplicas(),
            credentials)) {
      api.listen();
      try (UnpickClient client = shop.client()) {
        for (int i = 0; i < ROUNDS; i++) {
          round(client, tokens, Integer.parseInt(arguments[1]));
        }
      }
    }
  }

  private static void round(UnpickClient client, List<String> tokens, int rate) {
    Set<Thread> caller = Set.of(Thread.currentThread());
    long[] before = {cpu(SERVER_THREADS), cpu(CLIENT_THREADS), cpu(caller)};
    var window = new Semaphore(WINDOW);
    var failures = new LongAdder();
    int count = rate * ROUND_SECONDS;
    long start = System.nanoTime();
    for (int i = 0; i < count; i++) {
      if (i % (rate / 1000) == 0) {
        LockSupport.parkNanos(start + i * 1_000_000_000L / rate - System.nanoTime());
      }
      window.acquireUninterruptibly();
      var sale = new Shop.Sell("item-" + i % 100_000, 1 + i % 9, List.of("web", "gift"));
      var _ =
          client
              .write(tokens.get((int) (i * 31L % PRINCIPALS)), Request.invoke(Shop.SELL, sale))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      failures.increment();
                    }
                    if (!CLIENT_THREADS.contains(Thread.currentThread())) {
                      CLIENT_THREADS.add(Thread.currentThread());
                    }
                    window.release();
                  });
    }
    window.acquireUninterruptibly(WINDOW);
    if (failures.sum() > 0) {
      throw new IllegalStateException(failures + " writes failed");
    }
    CLIENT_THREADS.removeAll(caller);
    System.out.printf(
        "%,.0f writes/s; CPU microseconds a write: server %.2f, client I/O %.2f, caller %.2f%n",
        count * 1e9 / (System.nanoTime() - start),
        (cpu(SERVER_THREADS) - before[0]) / 1e3 / count,
        (cpu(CLIENT_THREADS) - before[1]) / 1e3 / count,
        (cpu(caller) - before[2]) / 1e3 / count);
  }

  private static long cpu(Set<Thread> threads) {
    return threads.stream()
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static Groups idleReplicas() {
    var done = new Reply.Done(new ActionId(1, Position.live(1_800_000_000_000_000L, 1)), "", null);
    var leading =
        IntStream.range(0, 4)
            .mapToObj(
                group ->
                    new ReplicaStatus(
                        group,
                        "n1",
                        ReplicaStatus.State.LEADER,
                        "n1",
                        1,
                        0,
                        0,
                        List.of(),
                        0,
                        null,
                        0,
                        false))
            .toList();
    return (Groups)
        Proxy.newProxyInstance(
            Groups.class.getClassLoader(),
            new Class<?>[] {Groups.class},
            (_, method, given) -> {
              if (!method.getName().equals("execute")) {
                return method.getName().equals("leader") ? "n1" : leading;
              }
              SERVER_THREADS.add(Thread.currentThread());
              return CompletableFuture.runAsync(
                  () ->
                      IntStream.range(0, ((List<?>) given[1]).size())
                          .forEach(index -> ((ReplySink) given[2]).accept(index, done)),
                  CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS));
            });
  }
}
