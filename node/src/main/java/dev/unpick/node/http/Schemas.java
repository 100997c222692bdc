package dev.unpick.node.http;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Locale;

/** Describes services to their clients. */
public final class Schemas {
  private Schemas() {}

  /** The services that an identity may read. */
  public static Schema describe(String cluster, Catalog catalog, Identity identity) {
    return new Schema(
        cluster,
        catalog.services().stream()
            .filter(service -> identity.may(Permission.READ, service.name()))
            .map(Schemas::describe)
            .toList());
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
    return new Schema.Service(
        service.name(),
        service.partitions(),
        service.service().tables().stream().map(Schemas::describe).toList(),
        publicHandlers(service).stream().map(Schemas::describe).toList());
  }

  private static Schema.Table describe(Table table) {
    return new Schema.Table(
        table.name(),
        table.fields().stream()
            .map(
                field ->
                    new Schema.Field(field.name(), field.type().name().toLowerCase(Locale.ROOT)))
            .toList());
  }

  private static Schema.Handler describe(Handler<?> handler) {
    return new Schema.Handler(
        handler.endpoint().name(),
        handler.version(),
        handler.description(),
        handler.endpoint().keyField(),
        JsonSchemas.of(handler.endpoint().input()));
  }
}
