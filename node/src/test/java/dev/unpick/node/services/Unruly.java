package dev.unpick.node.services;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A service whose handlers misbehave, each in its own way. */
@SuppressWarnings({"InfiniteRecursion", "ModifiedButNotUsed", "finally", "Finally"})
public final class Unruly implements ServiceProvider {
  public record Input(String key) {}

  private static int turns;

  @Override
  public List<Service> services(Map<String, String> settings) {
    var service = Service.named(settings.getOrDefault("name", "unruly"));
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
            "ordinary", Unruly::ordinary)
        .forEach(
            (name, body) ->
                service.handler(
                    Handler.answering(
                        new Endpoint<>("unruly", name, Input.class, "key"),
                        1,
                        (_, _) -> body.get())));
    return List.of(service.build());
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
