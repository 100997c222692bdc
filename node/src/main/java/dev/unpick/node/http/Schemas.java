package dev.unpick.node.http;

import static java.util.Objects.requireNonNull;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sending;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Describes services to their clients. */
public final class Schemas {
  private Schemas() {}

  /** All of each service that an identity may read, and elsewhere the handlers that it may call. */
  public static Schema describe(String cluster, Catalog catalog, Identity identity) {
    return new Schema(
        cluster,
        catalog.services().stream()
            .filter(service -> identity.scope().reaches(service.name()))
            .map(
                service ->
                    describe(
                        service,
                        identity.may(Permission.READ, service.name()),
                        handler -> shows(identity, handler)))
            .toList());
  }

  /** The handlers that an attached database may call. */
  public static Sending.Callees callees(Catalog catalog, Deployment database) {
    var callees = new TreeMap<String, Sending.Callee>();
    for (Deployment service : catalog.services()) {
      for (String name : service.latestVersions().keySet()) {
        Endpoint<?> endpoint = requireNonNull(service.latest(name)).endpoint();
        if (database.outputsOf(Attached.TRANSACTION).mayCall(service.name(), name)) {
          callees.put(
              endpoint.toString(),
              new Sending.Callee(endpoint.keyField(), JsonSchemas.of(endpoint.input())));
        }
      }
    }
    return new Sending.Callees(callees);
  }

  static boolean shows(Identity identity, Handler<?> handler) {
    String service = handler.endpoint().service();
    return identity.scope().reads(service)
        || identity.scope().calls(service, handler.endpoint().name());
  }

  /** The latest version of each handler that clients may invoke. */
  static List<Handler<?>> publicHandlers(Deployment service) {
    return service.service().handlers().stream()
        .filter(
            handler ->
                !handler.isInternal() && handler.equals(service.latest(handler.endpoint().name())))
        .toList();
  }

  public static Schema.Service describe(Deployment service) {
    return describe(service, true, _ -> true);
  }

  private static Schema.Service describe(
      Deployment service, boolean withTables, Predicate<Handler<?>> shown) {
    return new Schema.Service(
        service.name(),
        service.partitions(),
        service.service().tables().stream()
            .filter(_ -> withTables && !Attached.is(service.service()))
            .map(Schemas::describe)
            .toList(),
        publicHandlers(service).stream().filter(shown).map(Schemas::describe).toList());
  }

  private static Schema.Table describe(Table table) {
    return new Schema.Table(
        table.name(),
        table.fields().stream()
            .map(
                field ->
                    new Schema.Field(field.name(), field.type().name().toLowerCase(Locale.ROOT)))
            .toList(),
        table.isHandlersOnly());
  }

  private static Schema.Handler describe(Handler<?> handler) {
    return new Schema.Handler(
        handler.endpoint().name(),
        handler.version(),
        handler.description(),
        handler.endpoint().keyField(),
        JsonSchemas.of(handler.endpoint().input()),
        handler.isReadOnly());
  }
}
