package dev.unpick.node.http;

import static dev.unpick.node.http.Envelope.required;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.Op;
import dev.unpick.core.inspect.Redaction;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.EditInput;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.sdk.Handler;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Turns a request into a partition's command, if its sender's rights and the limits allow it. */
final class Admission {
  private final Catalog catalog;
  private final BooleanSupplier codeMayChange;
  private final Credentials credentials;
  private final Rates rates;

  record Routed(int group, Command command) {}

  Admission(Catalog catalog, BooleanSupplier codeMayChange, Credentials credentials, Rates rates) {
    this.catalog = catalog;
    this.codeMayChange = codeMayChange;
    this.credentials = credentials;
    this.rates = rates;
  }

  Catalog catalog() {
    return catalog;
  }

  Routed admit(Identity identity, Envelope request) throws IOException {
    rates.admit(identity.principal());
    Op op = request.checkedOp();
    String name = required("service", request.service);
    checkLength("service", name.length(), Limits.KEY_CHARS);
    if ((op != Op.INVOKE && op != Op.CITE) || !identity.scope().reaches(name)) {
      identity.require(op == Op.GET ? Permission.READ : Permission.WRITE, name);
    }
    Deployment service =
        catalog.find(name).orElseThrow(() -> unknown("There is no service " + name));
    return switch (op) {
      case INVOKE -> invoke(identity, service, request);
      case GET -> get(identity, service, request);
      case SET -> edit(identity, service, request, EditInput.Kind.SET);
      case INSERT -> edit(identity, service, request, EditInput.Kind.INSERT);
      case DELETE -> edit(identity, service, request, EditInput.Kind.DELETE);
      case UPSERT -> edit(identity, service, request, EditInput.Kind.UPSERT);
      case SAVE -> edit(identity, service, request, EditInput.Kind.SAVE);
      case CITE -> cite(identity, service, request);
    };
  }

  /** What the sender of a request may be told of its outcome. */
  Reply disclose(Identity sender, Reply reply) {
    if (!(reply instanceof Reply.Refused refusal) || refusal.action() == null) {
      return reply;
    }
    Reply.Refused shown = new Redaction(catalog, sender.scope()::reads).apply(refusal);
    Receipt receipt = Receipt.ofRejection(reply);
    return receipt == null ? shown : shown.withReceipt(credentials.receipts().sign(receipt));
  }

  private Routed invoke(Identity identity, Deployment service, Envelope request)
      throws IOException {
    Handler<?> handler = service.latest(required("handler", request.handler));
    if (handler == null) {
      throw unknown(
          "%s has no handler %.80s. It has: %s"
              .formatted(
                  service.name(),
                  request.handler,
                  Schemas.publicHandlers(service).stream()
                      .filter(it -> Schemas.shows(identity, it))
                      .map(it -> it.endpoint().name())
                      .toList()));
    }
    // Whether it is internal is for its partition to say, which knows the active release.
    identity.requireToInvoke(handler);
    String input = required("input", request.input);
    checkLength("input", input.length(), Limits.INPUT_CHARS);
    String keyField = handler.endpoint().keyField();
    String key = Batches.keyOf(input, keyField);
    if (key == null) {
      throw new IllegalArgumentException(
          "The input of %s needs its key, %s, as text or a whole number"
              .formatted(handler.endpoint(), keyField));
    }
    return new Routed(
        partition(service, key),
        new Command.Invoke(
            identity.caller(),
            idempotencyKey(request),
            handler.endpoint().name(),
            input,
            handler.isReadOnly() ? List.of() : receipts(request.receipts),
            handler.isReadOnly()));
  }

  /** Whoever may have any action recorded in a service may have this one. */
  private Routed cite(Identity identity, Deployment service, Envelope request) {
    if (Schemas.publicHandlers(service).stream()
        .noneMatch(
            it -> identity.mayInvoke(service.name(), it.endpoint().name(), it.isReadOnly()))) {
      identity.require(Permission.WRITE, service.name());
    }
    String key = required("key", request.key);
    return new Routed(
        partition(service, key),
        new Command.Invoke(
            identity.caller(),
            idempotencyKey(request),
            Action.CITE,
            Json.write(new Bundle(key)),
            receipts(required("receipts", request.receipts))));
  }

  private Routed get(Identity identity, Deployment service, Envelope request) {
    String key = required("key", request.key);
    return new Routed(
        partition(service, key),
        new Command.Get(
            table(service, request),
            key,
            requireNonNullElse(request.select, List.of()),
            identity.caller()));
  }

  private Routed edit(
      Identity identity, Deployment service, Envelope request, EditInput.Kind kind) {
    String key = required("key", request.key);
    var edit = new EditInput(kind, table(service, request), key, request.fields, request.clear);
    return new Routed(
        partition(service, key),
        new Command.Edit(
            identity.caller(),
            idempotencyKey(request),
            edit,
            receipts(request.receipts),
            requireNonNullElse(request.left, List.of()),
            requireNonNullElse(request.reread, List.of())));
  }

  private String table(Deployment service, Envelope request) {
    String table = required("table", request.table);
    checkLength("table", table.length(), Limits.KEY_CHARS);
    try {
      return service.table(service.tableNumberOrThrow(table)).name();
    } catch (IllegalArgumentException e) {
      throw unknown(String.valueOf(e.getMessage()));
    }
  }

  /** In a rolling restart, a node that knows the name may already have saved this very request. */
  private RefusedException unknown(String detail) {
    return codeMayChange.getAsBoolean()
        ? new RefusedException(
            Problem.UNAVAILABLE,
            "This node may have yet to restart with a new cluster file or jars. " + detail)
        : new RefusedException(Problem.NOT_FOUND, detail);
  }

  private static int partition(Deployment service, String key) {
    checkLength("key", key.length(), Limits.KEY_CHARS);
    return service.partitionOf(key);
  }

  private static String idempotencyKey(Envelope request) {
    String key = requireNonNullElse(request.idempotencyKey, "");
    checkLength("idempotencyKey", key.length(), Limits.KEY_CHARS);
    return key;
  }

  private List<Receipt> receipts(@Nullable List<String> signed) {
    return signed == null ? List.of() : signed.stream().map(this::receipt).toList();
  }

  /** A node with other keys may have accepted this very write, so its partition has the say. */
  private Receipt receipt(String signed) {
    try {
      return credentials.receipts().verify(signed);
    } catch (RefusedException e) {
      if (e.problem() != Problem.STALE_RECEIPT) {
        throw e;
      }
      return Receipt.UNVERIFIED;
    }
  }

  static void checkLength(String what, int length, int limit) {
    if (length > limit) {
      throw new RefusedException(
          Problem.TOO_LARGE, "The length of " + what + " may be at most " + limit);
    }
  }
}
