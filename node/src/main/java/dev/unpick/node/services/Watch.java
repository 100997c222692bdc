package dev.unpick.node.services;

import dev.unpick.core.exec.StatefulHandlerCheck;
import dev.unpick.core.exec.Watched;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import org.jspecify.annotations.Nullable;

/** Stands between the engine and the body of a jar's handler. */
final class Watch<I> implements Handler.Body<I>, Watched {
  private final Handler.Body<I> body;
  private final OutsideState jar;
  private final boolean capturesState;
  private final StatefulHandlerCheck bar = new StatefulHandlerCheck();

  private Watch(Handler.Body<I> body, OutsideState jar, Constants constants) {
    this.body = body;
    this.jar = jar;
    capturesState = !constants.include(body);
  }

  static Service over(Service service, OutsideState jar, Constants constants) {
    return service.withHandlers(handler -> over(handler, jar, constants));
  }

  private static <I extends Record> Handler<I> over(
      Handler<I> handler, OutsideState jar, Constants constants) {
    return handler.withBody(new Watch<>(handler.body(), jar, constants));
  }

  @Override
  public @Nullable Object run(Context context, I input) {
    Fuel fuel = Fuel.current();
    if (!fuel.isHandlers()) {
      return body.run(context, input);
    }
    fuel.beginHandler(context);
    try {
      Object answer = body.run(context, input);
      fuel.throwIfStopped();
      return answer;
    } catch (OutOfMemoryError e) {
      throw fuel.blameOrRethrow(e);
    } finally {
      fuel.endHandler();
    }
  }

  @Override
  public void pause() {
    Fuel.current().pause();
  }

  @Override
  public void resume() {
    Fuel.current().unpause();
  }

  @Override
  public boolean mayKeepState() {
    return capturesState || jar.reach() != null;
  }

  /** Null unless it may. */
  @Nullable String whyItMayKeepState(String name) {
    return jar.reach() == null && capturesState
        ? name + " holds an object that can change"
        : jar.reach();
  }

  @Override
  public StatefulHandlerCheck bar() {
    return bar;
  }
}
