package dev.unpick.node.http;

import dev.unpick.client.wire.HttpClients;
import dev.unpick.model.Catalog;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.backup.BackupAgent;
import dev.unpick.node.backup.CutSource;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.signon.OidcClient;
import dev.unpick.node.topology.NodeListing;
import dev.unpick.node.topology.TopologyAgent;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.PoolOptions;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node's port for clients. Mount any further routes, then listen. */
public final class HttpApi implements AutoCloseable {
  private static final int MAX_THREADS = 4;
  private static final int IDLE_SECONDS = 120;
  private static final int BACKLOG = 4096;

  private final Vertx vertx;
  private final int threads;
  private final HttpServerOptions options;
  private final Optional<ServedCertificate> certificate;
  private final Metrics metrics = new Metrics();
  private final Routes routes;
  private final DataRoutes data;
  private final AuditRoutes audit;
  private final Optional<OidcClient> oidc;
  private Supplier<Optional<String>> backupTrouble = Optional::empty;
  private BooleanSupplier isJoining = () -> false;
  private volatile long switchedFor;
  private Predicate<String> stillUploads = _ -> false;
  private Supplier<Optional<String>> filesTrouble = Optional::empty;

  /** The cluster is asked for each time, since its file may be read again. */
  public HttpApi(
      Supplier<Cluster> cluster,
      BooleanSupplier codeMayChange,
      NodeSpec self,
      Catalog catalog,
      Groups groups,
      Credentials credentials) {
    Cluster layout = cluster.get();
    int cores = Runtime.getRuntime().availableProcessors();
    threads =
        Math.clamp(
            Math.min(self.dedicated() ? 1 : layout.groups().size(), cores / 2), 1, MAX_THREADS);
    options = serverOptions(self);
    certificate =
        layout.tls()
            ? Optional.of(new ServedCertificate(layout.tlsFiles(self), options))
            : Optional.empty();
    vertx =
        Vertx.builder()
            .with(HttpClients.vertxOptions(threads))
            .withTransport(Strangers.ofProcess())
            .build();
    var rates = new Rates(layout.requestsPerSecond());

    metrics.watch(groups);
    metrics.watch(catalog);
    metrics.watch(certificate);
    routes = new Routes(vertx, credentials, rates, groups.clock());
    data =
        new DataRoutes(
            self.name(),
            groups,
            credentials,
            new Admission(catalog, codeMayChange, credentials, rates),
            metrics);
    data.mount(routes);
    new DiscoveryRoutes(cluster, catalog, groups, credentials).mount(routes);
    new RepairRoutes(catalog, groups).mount(routes);
    new AttachRoutes(catalog, groups, credentials).mount(routes);
    audit = new AuditRoutes(catalog, groups, credentials, self.data());
    audit.mount(routes);
    new VerifyRoutes(new CutSource(self.data(), catalog, groups), layout.secrets(), groups, audit)
        .mount(routes);
    oidc = OidcClient.of(layout.oidc());
    oidc.map(OidcClient::start).ifPresent(credentials::trust);
    metrics.watchOidc(() -> oidc.flatMap(OidcClient::trouble).isPresent());
    new SignOnRoutes(oidc, credentials, audit).mount(routes);
    new WebhookRoutes(groups, credentials.sealer()).mount(routes);
    new AdminRoutes(cluster, groups, audit, node -> stillUploads.test(node)).mount(routes);
    new StatusRoutes(
            self.name(),
            () -> isJoining.getAsBoolean(),
            () -> switchedFor,
            cluster,
            catalog,
            groups,
            metrics,
            () ->
                credentials
                    .trouble()
                    .or(() -> certificate.flatMap(ServedCertificate::trouble))
                    .or(() -> oidc.flatMap(OidcClient::trouble))
                    .or(backupTrouble)
                    .or(filesTrouble),
            HttpClients.create(
                vertx,
                new HttpClientOptions(),
                new PoolOptions(),
                layout.tls() ? layout.authority() : null))
        .mount(routes);
    vertx.setPeriodic(
        1000,
        _ -> {
          rates.nextSecond();
          metrics.nextSecond(groups.shares().throttled());
        });
  }

  /** Adds the routes and the metrics about nodes and moves. */
  public void mount(TopologyAgent agent, KeptCode kept, long release) {
    new NodeRoutes(agent, audit, kept, release).mount(routes);
    new DeployRoutes(agent, audit, kept).mount(routes);
    new UpgradeRoutes(agent, audit).mount(routes);
    filesTrouble = () -> agent.rollout().trouble().or(agent.upgrade()::trouble);
    switchedFor = agent.upgrade().switchedFor();
    isJoining = agent.local()::isJoining;
    metrics.watchNodes(() -> new NodeListing(agent));
  }

  /** A resume is refused if it names a node that passes this test. */
  public void watchUploads(Predicate<String> isAtWork) {
    stillUploads = isAtWork;
  }

  /** Adds the routes and the metrics about the backup and the last restore. */
  public void mount(BackupAgent agent, Catalog catalog, Groups groups) {
    new BackupRoutes(agent, catalog, groups, audit).mount(routes);
    metrics.watchBackup(agent);
    backupTrouble = agent::trouble;
  }

  public Routes routes() {
    return routes;
  }

  public DataRoutes data() {
    return data;
  }

  public void listen() throws IOException {
    try {
      vertx
          .deployVerticle(
              () ->
                  _ ->
                      vertx
                          .createHttpServer(options)
                          .requestHandler(routes.router())
                          .invalidRequestHandler(Routes::refuseAsUnreadable)
                          .listen()
                          .onSuccess(
                              server -> certificate.ifPresent(served -> served.serveOn(server))),
              new DeploymentOptions().setInstances(threads))
          .await();
    } catch (Exception e) {
      // Vert.x throws a checked failure as it is.
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(options.getHost(), options.getPort(), e.getMessage()),
          e);
    }
    certificate.ifPresent(
        served ->
            vertx.setPeriodic(
                1000, _ -> vertx.executeBlocking(Executors.callable(served::follow))));
  }

  private static HttpServerOptions serverOptions(NodeSpec self) {
    return new HttpServerOptions()
        .setHost(self.listen())
        .setPort(self.port())
        .setAcceptBacklog(BACKLOG)
        .setIdleTimeout(IDLE_SECONDS)
        .setHttp2ClearTextEnabled(false)
        // There are no WebSockets, and these would look at every request and response.
        .setPerFrameWebSocketCompressionSupported(false)
        .setPerMessageWebSocketCompressionSupported(false)
        .setHandle100ContinueAutomatically(true)
        .setMaxHeaderSize(2 * Tokens.MAX_CHARS)
        .setMaxInitialLineLength(16 * 1024)
        .setUseSemicolonAsQueryParamDelimiter(false)
        .setMaxChunkSize(1 << 20);
  }

  @Override
  public void close() {
    audit.close();
    oidc.ifPresent(OidcClient::close);
    HttpClients.close(vertx);
  }

  public void watchDrill(BooleanSupplier running) {
    metrics.watchDrill(running);
  }
}
