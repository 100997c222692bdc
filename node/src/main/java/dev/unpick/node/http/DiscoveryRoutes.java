package dev.unpick.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import dev.unpick.client.wire.Grants;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Labels;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.auth.Scope;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.replica.Groups;
import java.net.URI;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** What any holder of a token may learn: who it is, the schema and the routes. Also delegation. */
final class DiscoveryRoutes {
  private final Supplier<Cluster> cluster;
  private final Catalog catalog;
  private final Groups groups;
  private final Credentials credentials;

  DiscoveryRoutes(
      Supplier<Cluster> cluster, Catalog catalog, Groups groups, Credentials credentials) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.groups = groups;
    this.credentials = credentials;
  }

  void mount(Routes routes) {
    routes.get("/v1/whoami", Permission.SIGN_IN, exchange -> holder(exchange.identity()));
    routes.get(
        "/v1/schema",
        Permission.SIGN_IN,
        exchange -> Schemas.describe(cluster.get().name(), catalog, exchange.identity()));
    routes.get("/v1/routes", Permission.SIGN_IN, _ -> topology());
    routes.get("/v1/openapi.json", Permission.SIGN_IN, _ -> OpenApi.document());
    routes.post("/v1/grants", Permission.DELEGATE, this::delegate);
  }

  private Topology topology() {
    Cluster layout = cluster.get();
    return new Topology(
        catalog.services().stream().collect(toMap(Deployment::name, DiscoveryRoutes::route)),
        layout.groups().stream().map(group -> replicas(layout, group)).toList());
  }

  private static Topology.Service route(Deployment service) {
    return new Topology.Service(
        service.firstPartition(),
        service.partitions(),
        Schemas.publicHandlers(service).stream()
            .collect(toMap(it -> it.endpoint().name(), it -> it.endpoint().keyField())));
  }

  private List<URI> replicas(Cluster layout, GroupSpec group) {
    String leader = groups.leader(group.number());
    return group.replicas().stream()
        .sorted(Comparator.comparing(node -> !node.name().equals(leader)))
        .map(layout::url)
        .toList();
  }

  private Grants.Grant delegate(Exchange exchange) {
    Grants.Delegate request = exchange.body(Grants.Delegate.class);
    Identity parent = exchange.identity();
    Integer seconds = request.lifetimeSeconds();
    if (seconds != null && seconds < 1) {
      throw new IllegalArgumentException("lifetimeSeconds must be 1 or more");
    }
    String grant = Caller.GRANT + HexFormat.of().toHexDigits(grantNumber(exchange, request));
    Identity child =
        parent
            .delegate(
                request.name(),
                grant,
                request.scope() == null ? parent.scope() : Scope.parse(request.scope()),
                seconds == null
                    ? parent.expires()
                    : Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS))
            .labelled(requireNonNullElse(request.labels(), List.of()));
    String callersToken = requireNonNull(Routes.token(exchange.request()));
    return new Grants.Grant(
        grant, credentials.tokens().mintGrant(child, callersToken), holder(child));
  }

  /** A repeat under an idempotency key names the same grant, so that one revocation covers both. */
  private static long grantNumber(Exchange exchange, Grants.Delegate asked) {
    String key = exchange.request().getHeader(Exchange.IDEMPOTENCY_KEY);
    if (key == null || key.isEmpty()) {
      return ThreadLocalRandom.current().nextLong();
    }
    String request =
        Json.write(
            List.of(
                exchange.identity().caller(), exchange.identity().scope().toString(), asked, key));
    return UUID.nameUUIDFromBytes(request.getBytes(UTF_8)).getLeastSignificantBits();
  }

  static Grants.Holder holder(Identity identity) {
    return new Grants.Holder(
        identity.principal(),
        identity.role().toString(),
        identity.scope().toString(),
        Labels.without(identity.caller().via()),
        identity.labels(),
        identity.expires().toString());
  }
}
