package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.backup.Backup;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Backups;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.postgres.Programs;
import dev.unpick.model.Json;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.TimeRange;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.storage.file.Folders;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The processes of one run: PostgreSQL, three nodes, and an adapter for each attached database. */
final class Site implements AutoCloseable {
  /** What every other pgbench database is a copy of. */
  static final String TEMPLATE = "start";

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  final Path folder;

  /** The role of the installation and the adapter. */
  String installer = Server.ADMIN;

  private final Programs programs;

  /** The primary's, the standby's, and two for each node. */
  private final List<Integer> ports;

  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Map<String, Process> adapters = new HashMap<>();
  private final Thread stopOnExit = new Thread(this::stop);
  private @Nullable LocalCluster nodes;
  private @Nullable UnpickClient client;
  private String token = "";

  interface Condition {
    boolean holds() throws Exception;
  }

  Site(Programs programs, Path parent, List<Integer> ports) throws IOException {
    this.programs = programs;
    this.ports = ports;
    folder = Files.createTempDirectory(Files.createDirectories(parent), "attach").toAbsolutePath();
    Programs.handOver(folder);
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  void startServer(List<String> roles) throws Exception {
    servers.add(Server.create(programs, folder.resolve("first")));
    primary().start(ports.get(0), "");
    for (String role : roles) {
      primary().run("postgres", "create user %s password '%s'".formatted(role, primary().password));
    }
  }

  void startDatabase(int scale, boolean withStandby) throws Exception {
    startServer(List.of("app", "bad", "clerk", "agent"));
    primary().run("postgres", "create database " + TEMPLATE);
    Programs.run(primary().client("pgbench", Server.ADMIN, "-qi", "-s", scale, TEMPLATE));
    primary().run(TEMPLATE, "grant all on all tables in schema public to public");
    if (withStandby) {
      servers.add(primary().copy(folder.resolve("second")));
      primary().control("stop");
      primary().start(ports.get(0), "*");
      servers.getLast().start(ports.get(1), "");
    }
  }

  Server primary() {
    return servers.getFirst();
  }

  /**
   * Crashes the primary, and puts the standby in its place. The old one then runs on the standby's
   * port, only so that its WAL can be read. Returns how much of that the standby had.
   */
  String failOver(String database, String beforeAnyWrite) throws Exception {
    Server old = primary();
    old.crash();
    Collections.swap(servers, 0, 1);
    primary().control("promote");
    String end = primary().ask(database, "select pg_last_wal_replay_lsn()").getFirst();
    primary().run(database, beforeAnyWrite);
    primary().control("stop");
    primary().start(ports.get(0), "");
    return end;
  }

  /** Puts an earlier copy in the primary's place. The adapters then end by themselves. */
  void restoreDatabase(Server backup) throws Exception {
    primary().crash();
    servers.addFirst(backup);
    backup.start(ports.get(0), "");
    backup.control("promote");
    for (Process adapter : adapters.values()) {
      if (!adapter.waitFor(PATIENCE)) {
        throw new CommandFailure("The adapter goes on, though its database has lost transactions");
      }
    }
  }

  Path backup() {
    return folder.resolve("backup");
  }

  /** Loses every node's disk, restores a moment from the backup, and lets effects leave again. */
  void restoreNodes(Instant moment) throws Exception {
    try (Backup backup = Backup.open(backup().toString())) {
      long micros = ChronoUnit.MICROS.between(Instant.EPOCH, moment);
      await(
          "the backup",
          () ->
              backup.windows().values().stream()
                  .anyMatch(it -> it.getLast().latestMicros() > micros));
    }
    requireNonNull(nodes).kill();
    nodes.cluster().nodes().forEach(node -> Folders.delete(node.data()));
    Programs.run(command("restore", "--from=" + backup(), "--at=" + moment));
    nodes.up(_ -> {});
    UnpickClient.await(
        operator().releaseRestore(new Backups.Release("The old cluster is gone", true)));
  }

  void startOldPrimary() throws IOException, InterruptedException {
    servers.getLast().start(ports.get(1), "");
  }

  /** Each database is the service of its name. */
  void attach(String... databases) throws Exception {
    var file = new StringBuilder("services:\n");
    for (String database : databases) {
      file.append("  - {name: %s, attached: true}\n".formatted(database));
      Programs.run(attachCommand("install", database));
    }
    startNodes(file.toString());
    for (String database : databases) {
      startAdapter(database);
    }
  }

  /** Takes the cluster file, but for its name and nodes. */
  void startNodes(String settings) throws Exception {
    var file = new StringBuilder("name: attach\n" + settings + "nodes:\n");
    for (int node = 1; node <= 3; node++) {
      file.append(
          "  - {name: n%d, port: %d, peerPort: %d, memory: 1500m}\n"
              .formatted(node, ports.get(2 * node), ports.get(2 * node + 1)));
    }
    nodes = LocalCluster.of(Files.writeString(folder.resolve("cluster.yaml"), file));
    nodes.up(_ -> {});
    Cluster cluster = nodes.cluster();
    token =
        new Tokens(cluster.name(), KeyRing.open(cluster.secrets()))
            .mint(Identity.of("lab", Role.OPERATOR, Duration.ofDays(1)));
    client = UnpickClient.builder(cluster.urls(), token).deadline(PATIENCE).connect();
  }

  ProcessBuilder attachCommand(String verb, String database) {
    return command("attach", verb, database, dbOption(database));
  }

  String dbOption(String database) {
    return "--db=" + primary().url(database).replace(Server.ADMIN, installer);
  }

  ProcessBuilder command(String... words) {
    var command =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx2g",
            "dev.unpick.cli.Unpick");
    command.command().addAll(List.of(words));
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    command.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
    command.environment().remove("UNPICK_TOKEN");
    command.environment().put("PGPASSWORD", primary().password);
    command.environment().put("UNPICK_CLUSTER", folder.resolve("cluster.yaml").toString());
    return command.redirectErrorStream(true);
  }

  /** It kills the one that is running, if any is. */
  void startAdapter(String database) throws IOException, InterruptedException {
    if (adapters.containsKey(database)) {
      adapters.get(database).destroyForcibly().waitFor();
    }
    adapters.put(database, launch(attachCommand("run", database), "adapter.log"));
  }

  Process launch(ProcessBuilder command, String log) throws IOException {
    processes.add(
        command
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve(log).toFile()))
            .start());
    return processes.getLast();
  }

  void killLeaderOf(int group) throws Exception {
    await("leaders", () -> UnpickClient.await(operator().status()).allLed());
    String leader = UnpickClient.await(operator().status()).groups().get(group).leader();
    LocalNode node = requireNonNull(nodes).node(requireNonNullElse(leader, "n1"));
    node.kill();
    node.start();
  }

  Operator operator() {
    return requireNonNull(client).operator(token);
  }

  Inspector inspect() {
    return requireNonNull(client).inspect();
  }

  /** Blocks a principal, and applies its repair with no stop at the plan. */
  long revoke(String principal) {
    Map<String, ?> order =
        Map.of(
            "targets",
            List.of(Map.of("principal", principal)),
            "reason",
            "A benchmark",
            "apply",
            true);
    return UnpickClient.await(operator().revoke(Json.read(Json.write(order), Orders.Revoke.class)))
        .id();
  }

  void awaitSettled(long repair) throws Exception {
    await("repair " + repair, () -> UnpickClient.await(operator().show(repair)).settled());
  }

  /** Returns once Unpick has all that was committed before. */
  void awaitRecorded(String database) throws Exception {
    primary().run(database, "create table if not exists marks (at timestamptz primary key)");
    long micros =
        Long.parseLong(
            primary()
                .ask(
                    database,
                    "insert into marks values (now()) returning (extract(epoch from at) *"
                        + " 1e6)::bigint")
                .getFirst());
    var since = new TimeRange(micros, Long.MAX_VALUE);
    await("the adapter", () -> !inspect().activity(Server.ADMIN, since, 1).counts().isEmpty());
  }

  void await(String what, Condition condition) throws Exception {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!condition.holds()) {
      if (Instant.now().isAfter(deadline)
          || !adapters.values().stream().allMatch(Process::isAlive)) {
        throw new CommandFailure(
            "Gave up waiting for %s. The adapter said:\n%s"
                .formatted(what, Files.readString(folder.resolve("adapter.log"))));
      }
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  @Override
  public void close() {
    stop();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  private synchronized void stop() {
    // For one that ended long ago, onExit would wait for whichever process has its id by now.
    processes.stream()
        .filter(Process::isAlive)
        .forEach(process -> process.destroyForcibly().onExit().join());
    if (client != null) {
      client.close();
    }
    if (nodes != null) {
      nodes.kill();
    }
    try {
      for (Server server : servers) {
        server.crash();
      }
      PathUtils.deleteDirectory(folder);
    } catch (IOException | InterruptedException e) {
      throw new CommandFailure("Could not clear " + folder, e);
    }
  }
}
