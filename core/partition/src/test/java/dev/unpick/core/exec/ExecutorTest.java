package dev.unpick.core.exec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An error that may have cut the engine's own work short must reach the host, which drops it. */
final class ExecutorTest {
  record Input(String key) {}

  private static final Table NODE = Table.of("tree", "node");
  private static final String INPUT = "{\"key\":\"t\"}";

  @Test
  void anErrorOfTheSourceIsNotTheHandlersFailure() {
    assertThatThrownBy(() -> run(context -> context.row(NODE, "t").exists()))
        .isInstanceOf(StackOverflowError.class);
    assertThatThrownBy(() -> run(context -> context.lookUp(NODE, "u")))
        .isInstanceOf(StackOverflowError.class);
  }

  @Test
  void norCanTheHandlerSwallowIt() {
    Consumer<Context> swallowing =
        context -> {
          try {
            context.row(NODE, "t").exists();
          } catch (StackOverflowError _) {
            context.row(NODE, "t").insert();
          }
        };
    assertThatThrownBy(() -> run(swallowing)).isInstanceOf(StackOverflowError.class);
  }

  @Test
  void aFullHeapFailsNoAction() {
    Consumer<Context> unlucky =
        _ -> {
          throw new OutOfMemoryError("Java heap space");
        };
    assertThatThrownBy(() -> run(unlucky)).isInstanceOf(OutOfMemoryError.class);
  }

  /** Runs a handler on a source that overflows the stack whatever it is asked. */
  private static void run(Consumer<Context> body) {
    var endpoint = new Endpoint<>("tree", "walk", Input.class, "key");
    Handler<Input> handler = Handler.of(endpoint, 1, (context, _) -> body.accept(context));
    var catalog = new Catalog().add(Service.named("tree").tables(NODE).handler(handler).build(), 1);
    var executor = new Executor(catalog, catalog.ofPartition(1), Settings.defaults("test"));
    var origin = new Origin.Called(1, Position.live(1, 1), "walk", 0, 0, 1, null);
    var action = new Action(Position.live(2, 1), 2, origin, "t", "walk", 1, Run.CANCELLED);
    Object source =
        Proxy.newProxyInstance(
            Source.class.getClassLoader(),
            new Class<?>[] {Source.class},
            (_, _, _) -> {
              throw new StackOverflowError();
            });
    executor.run(action, INPUT, executor.bind(catalog, handler, INPUT), (Source) source);
  }
}
