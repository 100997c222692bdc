package dev.unpick.lab.bench;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.connectors.ConnectorConfig;
import dev.unpick.connectors.Connectors;
import dev.unpick.examples.tidewell.Carrier;
import dev.unpick.examples.tidewell.Notifications;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.standin.Quirks;
import dev.unpick.lab.standin.StandIns;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.Clients;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, with the mail and carrier stand-ins, in a folder of its own. Closing
 * it, or ending this program, stops every process and deletes the data.
 */
public final class Testbed implements AutoCloseable {
  /** One parcel in ten has been collected, so that its booking can no longer be voided. */
  static final Quirks QUIRKS = Quirks.NONE.refusingVoids(10);

  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(60);

  private final Path folder;
  private final boolean keepFiles;
  private final Cluster cluster;
  private final Catalog catalog;
  private final LocalCluster nodes;
  private final StandIns standIns;
  private final Tokens tokens;
  private final Map<String, String> minted = new ConcurrentHashMap<>();
  private final Thread onExit = new Thread(this::tearDown);
  private @Nullable UnpickClient operator;
  private volatile boolean lostLeaders;
  private volatile boolean keepLogs;
  private volatile boolean leftRunning;

  public Testbed(Layout layout, SiteOptions site) throws IOException {
    Path parent = Files.createDirectories(site.folder).toAbsolutePath().normalize();
    folder = Files.createTempDirectory(parent, "tidewell-");
    keepFiles = site.keepFiles;
    cluster = ClusterFile.read(layout.write(folder, site.port, site.tls, site.memory));
    catalog = cluster.catalog(layout.services());
    nodes = new LocalCluster(cluster);
    nodes.createSecrets();
    tokens = new Tokens(cluster.name(), KeyRing.open(cluster.secrets()));
    var mail = (ConnectorConfig.Smtp) connector(Notifications.CONNECTOR);
    var carrier = (ConnectorConfig.Http) connector(Carrier.CONNECTOR);
    standIns = StandIns.start(receivers(), mail.port(), carrier.url().getPort(), QUIRKS);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Cluster cluster() {
    return cluster;
  }

  public Catalog catalog() {
    return catalog;
  }

  public LocalCluster nodes() {
    return nodes;
  }

  public Path folder() {
    return folder;
  }

  /** Where the stand-ins log what they get. */
  public Path receivers() {
    return folder.resolve("receivers");
  }

  /**
   * Plays a history before the first start, and gives every replica the result. Its mail and
   * bookings go through the real connectors to the stand-ins.
   *
   * @return how many requests handlers turned down, by handler
   */
  public Map<String, Long> load(List<Phase> history, Consumer<String> progress) throws IOException {
    Path stores = folder.resolve("loading");
    var clock = new AtomicLong(history.getFirst().span().fromMicros());
    Map<String, Long> refusals;
    try (Connectors connectors =
            Connectors.open(
                cluster.connectors(),
                Map.of(),
                () -> Instant.EPOCH.plus(clock.get(), ChronoUnit.MICROS));
        var loader = new BulkLoader(catalog, cluster.name(), stores, clock, connectors::dispatch)) {
      var rounds = new Rounds(loader, progress);
      history.forEach(rounds::play);
      refusals = rounds.refusals();
      List<Checkpoint> checkpoints = loader.finish();
      cluster.groups().parallelStream()
          .forEach(
              group ->
                  storeFolders(group)
                      .forEach(store -> DiskStore.install(checkpoints.get(group.number()), store)));
    }
    PathUtils.deleteDirectory(stores);
    return refusals;
  }

  public String token(String principal) {
    return minted.computeIfAbsent(
        principal, name -> mint(name, Firm.isStaff(name) ? Role.STAFF : Role.AGENT));
  }

  public ClientGateway gateway(int threads) {
    return new ClientGateway(connect().threads(threads), this::token);
  }

  public Operator operator() {
    return operatorClient().operator(operatorToken());
  }

  public Inspector inspector() {
    return operatorClient().inspect();
  }

  /** The process that leads a group, or its preferred one while nobody does. */
  public LocalNode leaderOf(int group) {
    String leader = UnpickClient.await(operator().status()).groups().get(group).leader();
    return nodes.node(
        leader != null ? leader : cluster.groups().get(group).replicas().getFirst().name());
  }

  /** Kills a process with no warning, and remembers that one was killed. */
  public void kill(LocalNode node) {
    lostLeaders = true;
    node.kill();
  }

  /** Whether a mail can have been in flight when its sender died. */
  boolean hasLostLeaders() {
    return lostLeaders;
  }

  public List<ProcessHandle> standIns() {
    return standIns.processes();
  }

  /** The store folders of a group's replicas. */
  public List<Path> storeFolders(GroupSpec group) {
    return group.replicas().stream()
        .map(node -> GroupsConfig.storeFolder(node.data(), group.number()))
        .toList();
  }

  /** Keeps the folder when this closes, since somebody will want to read the logs. */
  public void keepForInspection() {
    keepLogs = true;
  }

  /** Lets the processes and the folder outlive this program. */
  public void leaveRunning() {
    leftRunning = true;
  }

  @Override
  public void close() {
    if (operator != null) {
      operator.close();
    }
    tearDown();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private synchronized UnpickClient operatorClient() {
    if (operator == null) {
      operator = connect().deadline(CONNECT_PATIENCE).connect();
    }
    return operator;
  }

  private UnpickClient.Builder connect() {
    return Clients.builder(cluster, operatorToken()).connectWithin(CONNECT_PATIENCE);
  }

  private String operatorToken() {
    return minted.computeIfAbsent("night-operator", name -> mint(name, Role.OPERATOR));
  }

  private String mint(String principal, Role role) {
    return tokens.mint(Identity.of(principal, role, TOKEN_LIFETIME));
  }

  private ConnectorConfig connector(String name) {
    return Objects.requireNonNull(cluster.connectors().get(name), name);
  }

  private synchronized void tearDown() {
    if (leftRunning) {
      return;
    }
    nodes.kill();
    standIns.close();
    try {
      if (!keepFiles && !keepLogs && Files.exists(folder)) {
        PathUtils.deleteDirectory(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
