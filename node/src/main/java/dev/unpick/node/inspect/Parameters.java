package dev.unpick.node.inspect;

import dev.unpick.model.ActionId;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.http.Exchange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request's parameters, as the records that an {@link Inspector} takes. */
record Parameters(Exchange exchange) {
  private static final int DEFAULT_LIMIT = 100;

  @Nullable String optional(String name) {
    return exchange.query(name).orElse(null);
  }

  String required(String name) {
    return exchange
        .query(name)
        .orElseThrow(() -> new IllegalArgumentException(name + " is missing"));
  }

  @Nullable Long number(String name) {
    return optional(name) == null ? null : exchange.queryNumber(name, 0);
  }

  int count(String name, int otherwise) {
    return Math.clamp(exchange.queryNumber(name, otherwise), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  @Nullable Boolean flag(String name) {
    return oneOf(name, List.of(true, false));
  }

  private <T> @Nullable T oneOf(String name, List<T> choices) {
    String text = optional(name);
    if (text == null) {
      return null;
    }
    return choices.stream()
        .filter(choice -> choice.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s must be one of %s, not \"%.40s\"".formatted(name, choices, text)));
  }

  long repair() {
    return exchange.pathNumber("id");
  }

  ActionId action() {
    return ActionId.parse(exchange.path("id"));
  }

  /** The service, if the caller may read its history. */
  String service() {
    exchange.identity().require(Permission.HISTORY, required("service"));
    return required("service");
  }

  CellName cell() {
    return new CellName(service(), required("table"), required("key"), optional("field"));
  }

  Paging paging() {
    return new Paging(optional("cursor"), count("limit", DEFAULT_LIMIT));
  }

  TimeRange range() {
    return new TimeRange(
        exchange.queryNumber("sinceMicros", 0),
        exchange.queryNumber("untilMicros", Long.MAX_VALUE));
  }

  EffectFilter effects() {
    return new EffectFilter(
        optional("service"),
        optional("handler"),
        oneOf("status", List.of(Status.values())),
        flag("drafts"),
        Boolean.TRUE.equals(flag("detail")),
        Boolean.TRUE.equals(flag("wouldSucceed")));
  }

  DecisionFilter decisions() {
    return new DecisionFilter(number("plan"), optional("group"), optional("principal"));
  }

  private record Reasoned(String reason) {}

  Control.Author author() {
    return exchange.author(exchange.body(Reasoned.class).reason());
  }

  /** The key may come in the body or, as for every other order, in the header. */
  DecisionOrder order() {
    DecisionOrder order = exchange.body(DecisionOrder.class);
    String header = exchange.author(order.reason()).idempotencyKey();
    // The Java client sends a header of its own with every order, so the body has the say.
    String key = Objects.requireNonNullElse(order.idempotencyKey(), header);
    if (key.length() > Limits.KEY_CHARS) {
      throw new IllegalArgumentException(
          "idempotencyKey has at most " + Limits.KEY_CHARS + " characters");
    }
    return order.withKey(key);
  }
}
