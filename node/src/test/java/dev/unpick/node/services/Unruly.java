package dev.unpick.node.services;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A service whose handlers misbehave, each in its own way. */
@SuppressWarnings({"InfiniteRecursion", "ModifiedButNotUsed", "finally", "Finally"})
public final class Unruly implements ServiceProvider {
  public record Input(String key) {}

  private static final String BLANKS = " ".repeat(20_000) + "x";
  private static int turns;

  @Override
  public List<Service> services(Map<String, String> settings) {
    var service = Service.named(settings.getOrDefault("name", "unruly"));
    var bodies =
        new HashMap<>(
            Map.<String, Supplier<Object>>of(
                "loop", Unruly::loop,
                "swallow", Unruly::swallow,
                "locked", Unruly::locked,
                "stream", () -> Stream.iterate(1, one -> one).filter(one -> one == 2).findFirst(),
                "branch", () -> branch(60),
                "overflow", Unruly::overflow,
                "hoard", Unruly::hoard,
                "table", () -> Squares.LAST,
                "turns", () -> turns,
                "ordinary", Unruly::ordinary));
    bodies.put("halves", Unruly::hoardAroundAnInitializer);
    bodies.put("trim", () -> BLANKS.replaceAll("\\s+$", ""));
    bodies.put("find", () -> Pattern.compile("\\s+$").matcher(BLANKS).find());
    bodies.put("predicate", () -> Pattern.compile("\\s+$").asPredicate().test(BLANKS));
    bodies.put("whole", () -> Pattern.compile("\\s*\\s+").asMatchPredicate().test(BLANKS));
    bodies.put("pieces", () -> Pattern.compile("\\s+$").splitAsStream(BLANKS).count());
    bodies.put("referred", () -> Stream.of("\\s*\\s+").anyMatch(BLANKS::matches));
    bodies.put("token", () -> new Scanner(BLANKS).useDelimiter(",").hasNext("\\s*\\s+"));
    bodies.put("line", () -> new Scanner(BLANKS).findInLine("\\s+$"));
    bodies.put("horizon", () -> new Scanner(BLANKS).findWithinHorizon("\\s+$", 0));
    bodies.put("skip", () -> new Scanner(BLANKS).skip("\\s*\\s+$"));
    bodies.put("delimiter", () -> new Scanner(BLANKS).useDelimiter("\\s+$").next());
    bodies.put("scanners", Unruly::scanners);
    bodies.put("patterns", Unruly::patterns);
    bodies.put("sleep", Unruly::sleep);
    bodies.put("queue", () -> swallowing(() -> new LinkedBlockingQueue<>().take()));
    bodies.put("join", () -> new CompletableFuture<>().join());
    bodies.put("lock", Unruly::upgradeALock);
    bodies.put("park", Unruly::park);
    bodies.put("brief", () -> unchecked(Unruly::waitBriefly));
    bodies.put("socket", () -> unchecked(() -> new Socket()));
    bodies.put("channel", () -> unchecked(() -> SocketChannel.open()));
    bodies.put("http", () -> HttpClient.newHttpClient());
    bodies.put(
        "url", () -> unchecked(() -> URI.create("http://127.0.0.1:0").toURL().openConnection()));
    bodies.forEach(
        (name, body) ->
            service.handler(
                Handler.answering(
                    new Endpoint<>("unruly", name, Input.class, "key"), 1, (_, _) -> body.get())));
    Table lines = Table.scannable("unruly", "lines");
    service.tables(lines);
    service.handler(
        Handler.of(
            new Endpoint<>("unruly", "scans", Input.class, "key"),
            1,
            (context, _) -> {
              for (int scan = 0; scan < 400; scan++) {
                context.scan(lines, context.key() + "/", 1);
              }
            }));
    return List.of(service.build());
  }

  static Object scanners() {
    var seen = new ArrayList<Object>();
    var text = new Scanner("id: 12 tea\n\n7;cake,jam,\n" + "key=1\n".repeat(2000));
    seen.add(text.skip("id:").hasNext("\\d+"));
    seen.add(text.next("(\\d)(\\d)") + text.match().group(2));
    seen.add(text.findInLine("\\d") + text.nextLine());
    seen.add(
        text.findInLine("\\d")
            + text.findWithinHorizon("\\d", 1)
            + text.findWithinHorizon("\\d", 0));
    seen.add(text.useDelimiter("[;,]\\s*").next() + text.next());
    while (text.findWithinHorizon("(\\w+)=(\\d)", 0) != null) {
      seen.add(text.match().group(1));
    }
    seen.add(text.hasNext("x") + " " + text.hasNextLine() + " " + text.findInLine("x"));
    seen.add(new Scanner("a1b2").findAll("\\d").map(MatchResult::group).toList());
    seen.add(new Scanner("").useDelimiter(", *").hasNext());
    return seen;
  }

  static Object patterns() {
    Pattern comma = Pattern.compile(", *");
    return List.of(
        "a1b22".replaceAll("(\\d+)", "<$1>"),
        "a1b22".replaceFirst("\\d", ""),
        "a1".matches("a\\d"),
        Pattern.matches("a\\d", "a1"),
        List.of("a, b,,".split(",", -1)),
        List.of("a, b,,".split(", *")),
        List.of(comma.split("a, b,,")),
        List.of(comma.split("a, b,,", 2)),
        comma.matcher("none").reset("a, b").results().map(MatchResult::group).toList(),
        "word ".repeat(50_000).replaceAll("\\s+", "").length());
  }

  private static Object sleep() {
    try {
      Thread.sleep(1);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return "slept";
  }

  private static Object swallowing(Callable<?> wait) {
    try {
      return wait.call();
    } catch (Exception _) {
      return "carried on";
    }
  }

  private static Object unchecked(Callable<?> body) {
    try {
      return body.call();
    } catch (Exception e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** A reader that asks to write waits for itself. */
  @SuppressWarnings("LockNotBeforeTry")
  private static Object upgradeALock() {
    var lock = new ReentrantReadWriteLock();
    lock.readLock().lock();
    lock.writeLock().lock();
    return "locked";
  }

  private static Object park() {
    while (true) {
      LockSupport.parkNanos(50_000_000);
    }
  }

  @SuppressWarnings("WaitNotInLoop")
  private static Object waitBriefly() throws Exception {
    var monitor = new Object();
    synchronized (monitor) {
      monitor.wait(1);
    }
    var permits = new Semaphore(2);
    permits.acquireUninterruptibly(2);
    try (var resource =
        Objects.requireNonNull(Unruly.class.getResource("Unruly.class")).openStream()) {
      return List.of(
          resource.read(),
          permits.tryAcquire(1, TimeUnit.MILLISECONDS),
          CompletableFuture.completedFuture("done").join());
    }
  }

  private static Object loop() {
    turns = 0;
    while (true) {
      turns++;
    }
  }

  private static Object swallow() {
    try {
      return loop();
    } catch (Throwable swallowed) {
      return "carried on";
    }
  }

  private static Object locked() {
    synchronized (Unruly.class) {
      return loop();
    }
  }

  private static long branch(int depth) {
    return depth == 0 ? 1 : branch(depth - 1) + branch(depth - 1);
  }

  private static Object overflow() {
    try {
      return overflow();
    } finally {
      return overflow();
    }
  }

  private static Object hoard() {
    var kept = new ArrayList<byte[]>();
    while (true) {
      kept.add(new byte[100_000]);
    }
  }

  private static Object hoardAroundAnInitializer() {
    var kept = new ArrayList<Object>(List.of(0));
    for (int turn = 0; turn < 2000; turn++) {
      kept.set(0, turn == 1000 ? Squares.LAST : new byte[100_000]);
    }
    return kept.size();
  }

  private static Object ordinary() {
    var seen = new StringBuilder();
    for (String text : List.of("1", "x", "3")) {
      try {
        seen.append(Integer.parseInt(text));
      } catch (NumberFormatException | ArithmeticException e) {
        seen.append('?');
      } finally {
        seen.append(';');
      }
    }
    return seen.toString();
  }

  private static final class Squares {
    static final long LAST = compute();

    private static long compute() {
      long square = 0;
      for (long i = 0; i <= 5_000_000; i++) {
        square = i * i;
      }
      return square;
    }
  }
}
