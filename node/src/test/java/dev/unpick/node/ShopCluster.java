package dev.unpick.node;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.auth.Founders;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.sdk.Service;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Real nodes in this process, on free loopback ports, running {@link Shop}. */
final class ShopCluster implements AutoCloseable {
  final Cluster cluster;

  private final Map<String, Node> running = new TreeMap<>();
  private final Tokens tokens;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Writes the cluster file and the keys, and starts nothing. */
  ShopCluster(Path folder, int nodes, String moreSettings) throws IOException {
    this(folder, nodes, moreSettings, onEveryNode(nodes));
  }

  /** The layout is the cluster file's lines about replicas and services. */
  ShopCluster(Path folder, int nodes, String moreSettings, String layout) throws IOException {
    var yaml = new StringBuilder("name: test\n" + moreSettings + "\n" + layout + "\nnodes:\n");
    for (int i = 0; i < nodes; i++) {
      yaml.append(
          "  - {name: n%d, port: %d, peerPort: %d}\n"
              .formatted(i + 1, Ports.reserve(), Ports.reserve()));
    }
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), yaml));
    tokens = new Tokens(cluster.name(), KeyRing.createIfMissing(cluster.secrets()));
    Founders.permit(cluster);
  }

  static String onEveryNode(int nodes) {
    return "replicas: " + nodes + "\nservices: [{name: shop, partitions: 2}, {name: sales}]";
  }

  /** Returns once every group has a leader and every replica is healthy. */
  ShopCluster start() throws IOException {
    return start(Shop.SERVICES);
  }

  /** With other services under the same names. */
  ShopCluster start(List<Service> services) throws IOException {
    for (var node : cluster.nodes()) {
      running.put(node.name(), Node.start(cluster, node.name(), services, () -> {}));
    }
    return onceHealthy();
  }

  ShopCluster startFromJars() throws IOException {
    for (var node : cluster.nodes()) {
      running.put(node.name(), Node.startFromJars(cluster, node.name(), () -> {}));
    }
    return onceHealthy();
  }

  ShopCluster onceHealthy() {
    // A process's first TLS handshake can outlast one attempt.
    try (UnpickClient client =
        Clients.builder(cluster, token("admin", Role.OPERATOR))
            .connectWithin(Duration.ofMinutes(1))
            .connect()) {
      Operator operator = client.operator(token("admin", Role.OPERATOR));
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      ClusterStatus status;
      do {
        status = operator.status().join();
        if (System.nanoTime() - deadline > 0) {
          throw new IllegalStateException("The cluster did not become healthy: " + status);
        }
      } while (!status.allLed()
          || status.groups().stream().anyMatch(group -> !group.troubles().isEmpty()));
    }
    return this;
  }

  /** With the cluster file as it is now. It does not wait for the node to be ready. */
  void restart(String name, List<Service> services) throws IOException {
    stop(name);
    running.put(name, Node.start(ClusterFile.read(cluster.file()), name, services, () -> {}));
  }

  /** The file of a node j, on a machine of its own, that joins by itself once it runs. */
  Cluster joiner() throws IOException {
    Path machine = Files.createDirectory(cluster.file().resolveSibling("j"));
    Files.createSymbolicLink(machine.resolve("secrets"), cluster.secrets());
    return ForgottenJoinerTest.joinerOf(this, machine);
  }

  /** Asks a node, as an operator, until its answer has the pattern. */
  String awaitAnswer(int node, String path, String pattern) throws Exception {
    Pattern awaited = Pattern.compile(pattern, Pattern.CASE_INSENSITIVE);
    while (true) {
      String answer = send(node, token("admin", Role.OPERATOR), "GET", path, "").body();
      if (awaited.matcher(answer).find()) {
        return answer;
      }
      Thread.sleep(50);
    }
  }

  /** Asks with no token. */
  int statusOf(String name, String path) throws Exception {
    return send(cluster.nodes().indexOf(cluster.nodeOrThrow(name)), null, "GET", path, "")
        .statusCode();
  }

  Node node(String name) {
    return Objects.requireNonNull(running.get(name));
  }

  /** Does not wait for its replicas. */
  void start(String name) throws IOException {
    start(name, Shop.SERVICES);
  }

  void start(String name, List<Service> services) throws IOException {
    running.put(name, Node.start(cluster, name, services, () -> {}));
  }

  void stop(String name) {
    Objects.requireNonNull(running.remove(name)).close();
  }

  String token(String principal, Role role) {
    return token(Identity.of(principal, role, Duration.ofHours(1)));
  }

  String token(Identity identity) {
    return tokens.mint(identity);
  }

  UnpickClient client() {
    return Clients.builder(cluster, token("admin", Role.OPERATOR)).connect();
  }

  /** Asks the first node. The headers are names and values in turn. */
  HttpResponse<String> send(
      @Nullable String token, String method, String path, String body, String... headers)
      throws Exception {
    return send(0, token, method, path, body, headers);
  }

  HttpResponse<String> send(
      int node, @Nullable String token, String method, String path, String body, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.urls().get(node).resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() {
    http.close();
    running.values().parallelStream().forEach(Node::close);
  }
}
