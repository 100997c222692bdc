package dev.unpick.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;

/**
 * An authenticated request, read whole. What is malformed throws an {@link
 * IllegalArgumentException}, which the client gets as a bad request.
 */
public final class Exchange {
  static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  private static final int REASON_CHARS = 2000;

  private final RoutingContext context;
  private final Identity identity;
  private final String body;

  Exchange(RoutingContext context, Identity identity, String body) {
    this.context = context;
    this.identity = identity;
    this.body = body;
  }

  public Identity identity() {
    return identity;
  }

  public String path(String name) {
    return requireNonNull(context.pathParam(name), name);
  }

  public long pathNumber(String name) {
    return number(name, path(name));
  }

  public Optional<String> query(String name) {
    List<String> values = context.queryParam(name);
    if (values.size() > 1) {
      throw new IllegalArgumentException(name + " is given more than once");
    }
    return values.stream().findFirst();
  }

  public long queryNumber(String name, long otherwise) {
    return query(name).map(text -> number(name, text)).orElse(otherwise);
  }

  public String body() {
    return body;
  }

  public <T> T body(Class<T> type) {
    return Json.readBody(body, type);
  }

  /** The caller as the author of an order, under the request's idempotency key if it has one. */
  public Control.Author author(String reason) {
    if (reason.isBlank() || reason.length() > REASON_CHARS) {
      throw new IllegalArgumentException(
          "reason must say why, in at most " + REASON_CHARS + " characters");
    }
    String key = requireNonNullElse(request().getHeader(IDEMPOTENCY_KEY), "");
    Admission.checkLength(IDEMPOTENCY_KEY, key.length(), Limits.KEY_CHARS);
    // A person whose account's name is too long goes by its digest, and is revoked by that name
    // too.
    List<String> shown = Caller.namesOf(identity.principal());
    List<String> others =
        identity.may(Permission.INSPECT)
            ? identity.caller().via().stream().filter(name -> !shown.contains(name)).toList()
            : List.of();
    return new Control.Author(identity.principal(), reason, key).through(others);
  }

  public HttpServerRequest request() {
    return context.request();
  }

  /** For an endpoint that writes its own response, and returns null. */
  public HttpServerResponse response() {
    return context.response();
  }

  private static long number(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "%s must be a whole number, not \"%.40s\"".formatted(name, text), e);
    }
  }
}
