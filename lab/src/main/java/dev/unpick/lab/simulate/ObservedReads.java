package dev.unpick.lab.simulate;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notes all that each handler asks of its context, also in runs that leave no record. A field is
 * {@code service.table.field}, and whether rows exist is {@code service.table}.
 */
final class ObservedReads {
  private static final Set<String> BLIND_WRITES = Set.of("set", "clear", "add");

  /** What a handler has read of its own key, and what it has looked up. */
  record Seen(Set<String> own, Set<String> lookedUp) {}

  private final Map<String, Seen> byHandler = new HashMap<>();

  /** For {@code service.handler}, in all its versions and releases. */
  Seen of(String handler) {
    return byHandler.computeIfAbsent(handler, _ -> new Seen(new HashSet<>(), new HashSet<>()));
  }

  Service watch(Service service) {
    return service.withHandlers(this::watch);
  }

  private <I extends Record> Handler<I> watch(Handler<I> handler) {
    Seen seen = of(handler.endpoint().toString());
    return handler.withBody(
        (context, input) -> handler.body().run(spy(Context.class, context, seen), input));
  }

  private static <T> T spy(Class<T> type, T target, Seen seen) {
    InvocationHandler spy =
        (_, method, arguments) -> {
          boolean looksUp = type == RowView.class || method.getName().equals("lookUp");
          if (arguments != null
              && (arguments[0] instanceof Table || arguments[0] instanceof Field)
              && !BLIND_WRITES.contains(method.getName())) {
            (looksUp ? seen.lookedUp : seen.own).add(arguments[0].toString());
          }
          try {
            return spyOn(method.invoke(target, arguments), looksUp, seen);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, spy));
  }

  private static @Nullable Object spyOn(@Nullable Object answer, boolean lookedUp, Seen seen) {
    return switch (answer) {
      case RowView row when lookedUp -> spy(RowView.class, row, seen);
      case Row row -> spy(Row.class, row, seen);
      case List<?> rows -> rows.stream().map(row -> spyOn(row, false, seen)).toList();
      case null, default -> answer;
    };
  }
}
