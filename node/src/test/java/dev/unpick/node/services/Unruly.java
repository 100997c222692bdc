package dev.unpick.node.services;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    bodies.put("trim", () -> BLANKS.replaceAll("\\s+$", ""));
    bodies.put("find", () -> Pattern.compile("\\s+$").matcher(BLANKS).find());
    bodies.put("patterns", Unruly::patterns);
    bodies.put("sleep", Unruly::sleep);
    bodies.forEach(
        (name, body) ->
            service.handler(
                Handler.answering(
                    new Endpoint<>("unruly", name, Input.class, "key"), 1, (_, _) -> body.get())));
    return List.of(service.build());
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
