package dev.unpick.sdk;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the code behind an endpoint. A request runs the highest version, and a call the
 * highest that takes its input. A repair runs the code that first ran the action.
 *
 * @param declaration null if it may write and call anything
 */
public record Handler<I extends Record>(
    Endpoint<I> endpoint,
    int version,
    Body<I> body,
    boolean answers,
    boolean isFact,
    boolean isInternal,
    boolean isReadOnly,
    boolean ignoresReceipts,
    String description,
    @Nullable Declaration declaration) {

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
    if (isReadOnly && declaration != null && !declaration.equals(Declaration.NOTHING)) {
      throw new IllegalArgumentException(endpoint + " is read-only, so it cannot write or call");
    }
  }

  /** A handler with no answer. */
  public static <I extends Record> Handler<I> of(
      Endpoint<I> endpoint, int version, BiConsumer<Context, I> body) {
    Body<I> silent =
        (context, input) -> {
          body.accept(context, input);
          return null;
        };
    return new Handler<>(endpoint, version, silent, false, false, false, false, false, "", null);
  }

  public static <I extends Record> Handler<I> answering(
      Endpoint<I> endpoint, int version, Body<I> body) {
    return new Handler<>(endpoint, version, body, true, false, false, false, false, "", null);
  }

  /** It records something that happened in the world. If its reads change, a person decides. */
  public Handler<I> fact() {
    return new Handler<>(
        endpoint,
        version,
        body,
        answers,
        true,
        isInternal,
        isReadOnly,
        ignoresReceipts,
        description,
        declaration);
  }

  /** Only calls and outside effects reach it, never clients. */
  public Handler<I> internal() {
    return new Handler<>(
        endpoint,
        version,
        body,
        answers,
        isFact,
        true,
        isReadOnly,
        ignoresReceipts,
        description,
        declaration);
  }

  /**
   * Its input takes nothing from what its caller read, and nor does the choice to call it. So it
   * cites nothing, and a repair runs it again on the right values without asking anybody.
   */
  public Handler<I> ignoringReceipts() {
    return new Handler<>(
        endpoint,
        version,
        body,
        answers,
        isFact,
        isInternal,
        isReadOnly,
        true,
        description,
        declaration);
  }

  /** Says what it does, for people and for agents that get it as a tool. */
  public Handler<I> described(String text) {
    return new Handler<>(
        endpoint,
        version,
        body,
        answers,
        isFact,
        isInternal,
        isReadOnly,
        ignoresReceipts,
        text,
        declaration);
  }

  /**
   * A query: whoever may read the service may run it. It fails if it writes, calls, sends an effect
   * or takes a serial number. A repair corrects its answer without asking anybody.
   */
  public Handler<I> readOnly() {
    return new Handler<>(
            endpoint,
            version,
            body,
            answers,
            isFact,
            isInternal,
            true,
            true,
            description,
            declaration)
        .declaring(Declaration.NOTHING);
  }

  /**
   * Declares what it may write: a field, or a table for inserts, deletes and all its fields. Once a
   * handler has declared writes or {@link #calls calls}, it fails if it makes any other write or
   * call. In return, repairs need not wait for a service that is down to publish what its handlers
   * cannot reach.
   */
  public Handler<I> writes(Writable... written) {
    return declaring(new Declaration(Stream.of(written).map(this::ownName).toList(), List.of()));
  }

  private String ownName(Writable written) {
    String prefix = endpoint.service() + ".";
    if (!written.toString().startsWith(prefix)) {
      throw new IllegalArgumentException(
          "%s cannot write %s, which belongs to another service".formatted(endpoint, written));
    }
    return written.toString().substring(prefix.length());
  }

  /** Declares the handlers that it may call. See {@link #writes}. */
  public Handler<I> calls(Endpoint<?>... called) {
    return declaring(
        new Declaration(List.of(), Stream.of(called).map(Endpoint::toString).toList()));
  }

  /** Adds to its {@link #writes writes} and {@link #calls calls} by name. */
  public Handler<I> declaring(Declaration more) {
    Declaration all = declaration == null ? more : declaration.plus(more);
    return new Handler<>(
        endpoint,
        version,
        body,
        answers,
        isFact,
        isInternal,
        isReadOnly,
        ignoresReceipts,
        description,
        all);
  }

  /** The same handler around other code. */
  public Handler<I> withBody(Body<I> other) {
    return new Handler<>(
        endpoint,
        version,
        other,
        answers,
        isFact,
        isInternal,
        isReadOnly,
        ignoresReceipts,
        description,
        declaration);
  }
}
