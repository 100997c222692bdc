package dev.unpick.sdk;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One version of the code behind an endpoint. A request runs the highest version, and a call the
 * highest that takes its input. A repair runs the code that first ran the action.
 */
public record Handler<I extends Record>(
    Endpoint<I> endpoint,
    int version,
    Body<I> body,
    boolean isFact,
    boolean isInternal,
    boolean isReadOnly,
    String description) {

  /** A handler's code. What it returns goes to the client as JSON. */
  @FunctionalInterface
  public interface Body<I> {
    @Nullable Object run(Context context, I input);
  }

  public Handler {
    if (version < 1) {
      throw new IllegalArgumentException(endpoint + " needs a version of 1 or more");
    }
    if (isReadOnly && isFact) {
      throw new IllegalArgumentException(endpoint + " is read-only, so it cannot record a fact");
    }
  }

  /** A handler with no answer. */
  public static <I extends Record> Handler<I> of(
      Endpoint<I> endpoint, int version, BiConsumer<Context, I> body) {
    return answering(
        endpoint,
        version,
        (context, input) -> {
          body.accept(context, input);
          return null;
        });
  }

  public static <I extends Record> Handler<I> answering(
      Endpoint<I> endpoint, int version, Body<I> body) {
    return new Handler<>(endpoint, version, body, false, false, false, "");
  }

  /** It records something that happened in the world. If its reads change, a person decides. */
  public Handler<I> fact() {
    return new Handler<>(endpoint, version, body, true, isInternal, isReadOnly, description);
  }

  /** Only calls and outside effects reach it, never clients. */
  public Handler<I> internal() {
    return new Handler<>(endpoint, version, body, isFact, true, isReadOnly, description);
  }

  /** Says what it does, for people and for agents that get it as a tool. */
  public Handler<I> described(String text) {
    return new Handler<>(endpoint, version, body, isFact, isInternal, isReadOnly, text);
  }

  /**
   * A query: whoever may read the service may run it. It fails if it writes, calls, sends an effect
   * or takes a serial number. A repair corrects its answer without asking anybody.
   */
  public Handler<I> readOnly() {
    return new Handler<>(endpoint, version, body, isFact, isInternal, true, description);
  }

  /** The same declaration around other code. */
  public Handler<I> withBody(Body<I> other) {
    return new Handler<>(endpoint, version, other, isFact, isInternal, isReadOnly, description);
  }
}
