package dev.unpick.testkit;

import dev.unpick.core.exec.Watched;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Sending;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds handlers that are not deterministic. Each run that succeeds is taped, and the handler then
 * runs again against the tape: given the same answers, it must make the same requests.
 */
final class Determinism {
  private final Set<String> findings = new TreeSet<>();

  /** The same catalog with every handler under watch. */
  Catalog watch(Catalog catalog) {
    var watched = new Catalog().withFingerprint(catalog.fingerprint());
    for (Deployment deployment : catalog.services()) {
      watched.add(deployment.service().withHandlers(this::watch), deployment.partitions());
    }
    return watched;
  }

  void check() {
    if (!findings.isEmpty()) {
      throw new AssertionError(String.join("\n", findings));
    }
  }

  private <I extends Record> Handler<I> watch(Handler<I> handler) {
    if (handler.body() instanceof Watched) {
      return handler; // It comes from a jar, and the engine checks it.
    }
    return handler.withBody((context, input) -> runTwice(handler, context, input));
  }

  private <I extends Record> @Nullable Object runTwice(
      Handler<I> handler, Context context, I input) {
    var tape = new Tape();
    Context taped = tape.wrap(Context.class, context);
    String sent = Json.write(input);
    Object answer = handler.body().run(taped, input);
    tape.step("answer " + describe(answer), null);
    tape.played = 0;
    // Only if the run changed it: a record's constructor need not accept what it has produced.
    I again = Json.write(input).equals(sent) ? input : Json.read(sent, handler.endpoint().input());
    try {
      tape.step("answer " + describe(handler.body().run(taped, again)), null);
    } catch (RuntimeException e) {
      findings.add(
          "%s version %d is not deterministic. Run again on the same reads: %s"
              .formatted(handler.endpoint(), handler.version(), e.getMessage()));
    }
    return answer;
  }

  private static String describe(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case Field<?> _, Endpoint<?> _ -> value.toString();
      case Record _, byte[] _ -> Json.write(value);
      default -> value.toString();
    };
  }

  /** What one run asked of its context and rows, with the answers. */
  private static final class Tape {
    private static final int RECORDING = -1;

    private final List<String> requests = new ArrayList<>();
    private final List<@Nullable Object> answers = new ArrayList<>();
    private int played = RECORDING;

    <T> T wrap(Class<T> type, T target) {
      String name = target instanceof RowView row ? "row " + row.key() : "context";
      InvocationHandler handler = (_, method, arguments) -> invoke(name, target, method, arguments);
      Class<?>[] types =
          target instanceof Sending.Calls
              ? new Class<?>[] {type, Sending.Calls.class}
              : new Class<?>[] {type};
      return type.cast(Proxy.newProxyInstance(Sending.class.getClassLoader(), types, handler));
    }

    private @Nullable Object invoke(
        String name, Object target, Method method, Object @Nullable [] arguments) throws Throwable {
      String request =
          Arrays.stream(arguments == null ? new Object[0] : arguments)
              .map(Determinism::describe)
              .collect(Collectors.joining(", ", name + ": " + method.getName() + "(", ")"));
      try {
        return step(request, played == RECORDING ? taped(method.invoke(target, arguments)) : null);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    }

    private @Nullable Object taped(@Nullable Object answer) {
      return switch (answer) {
        case Row row -> wrap(Row.class, row);
        case RowView row -> wrap(RowView.class, row);
        case List<?> rows -> rows.stream().map(this::taped).toList();
        case null, default -> answer;
      };
    }

    /** Records a request and its answer, or checks the request and plays its answer back. */
    @Nullable Object step(String request, @Nullable Object answer) {
      if (played == RECORDING) {
        requests.add(request);
        answers.add(answer);
        return answer;
      }
      if (!requests.get(played).equals(request)) {
        throw new IllegalStateException(
            "it came to [%s] instead of [%s]".formatted(request, requests.get(played)));
      }
      return answers.get(played++);
    }
  }
}
