package dev.unpick.lab.postgres;

import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.file.PathUtils;

/** A primary and two standbys on this machine. A commit waits for either standby's fsync. */
final class Servers implements AutoCloseable {
  static final int COUNT = 3;
  static final int PRIMARY = 0;

  private static final String USER = "bench";
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Programs programs;
  private final Path folder;
  private final List<Integer> ports;
  private final String password = UUID.randomUUID().toString();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Thread stopOnExit = new Thread(this::stop);

  /** Makes a folder of its own inside the parent, and deletes it when it is closed. */
  Servers(Programs programs, Path parent, List<Integer> ports) throws IOException {
    this.programs = programs;
    this.ports = ports;
    folder =
        Files.createTempDirectory(Files.createDirectories(parent), "postgres").toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  void start() throws IOException, InterruptedException, SQLException {
    Programs.handOver(folder);
    Path secret = Files.writeString(folder.resolve("password"), password);
    Programs.handOver(secret);
    Programs.run(
        programs.command(
            "initdb",
            "--no-sync",
            "--locale=C",
            "--encoding=UTF8",
            "--auth=scram-sha-256",
            "--username=" + USER,
            "--pwfile=" + secret,
            data(PRIMARY)));
    Files.writeString(
        data(PRIMARY).resolve("postgresql.conf"),
        resource("tuning.conf"),
        StandardOpenOption.APPEND);
    launch(PRIMARY, "synchronous_standby_names=ANY 1 (*)");
    for (int standby = 1; standby < COUNT; standby++) {
      ProcessBuilder copy =
          programs.command(
              "pg_basebackup",
              "--no-sync",
              "--checkpoint=fast",
              "--write-recovery-conf",
              "--create-slot",
              "--slot=standby" + standby,
              "--host=127.0.0.1",
              "--port=" + ports.get(PRIMARY),
              "--username=" + USER,
              "--pgdata=" + data(standby));
      copy.environment().put("PGPASSWORD", password);
      Programs.run(copy);
      launch(standby, "cluster_name=standby" + standby);
    }
    awaitStandbys("sync_state = 'quorum'");
  }

  Connection connect(int server) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?sslmode=disable&prepareThreshold=1"
            .formatted(ports.get(server)),
        USER,
        password);
  }

  void execute(int server, String sql) throws SQLException {
    try (var connection = connect(server);
        var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The one value that a query gives. */
  String ask(int server, String query) throws SQLException {
    try (var connection = connect(server);
        var statement = connection.createStatement();
        var rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getString(1);
    }
  }

  /** Waits until both standbys show all that the primary has logged. */
  void awaitReplay() throws SQLException, InterruptedException {
    awaitStandbys("replay_lsn >= '" + ask(PRIMARY, "select pg_current_wal_flush_lsn()") + "'");
  }

  static String resource(String name) throws IOException {
    try (InputStream text = Objects.requireNonNull(Servers.class.getResourceAsStream(name))) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Override
  public void close() {
    stop();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  private void launch(int server, String setting) throws IOException, InterruptedException {
    Path log = folder.resolve("server" + server + ".log");
    Process process =
        programs
            .command("postgres", "-D", data(server), "-p", ports.get(server), "-c", setting)
            .redirectOutput(log.toFile())
            .start();
    processes.add(process);
    Instant deadline = Instant.now().plus(PATIENCE);
    // The log, unlike the port, cannot be another server's.
    while (!Files.readString(log).contains("is ready to accept")) {
      if (process.waitFor(POLL) || Instant.now().isAfter(deadline)) {
        throw new CommandFailure("PostgreSQL did not start:\n" + Files.readString(log).strip());
      }
    }
  }

  private void awaitStandbys(String condition) throws SQLException, InterruptedException {
    String query = "select count(*) from pg_stat_replication where " + condition;
    Instant deadline = Instant.now().plus(PATIENCE);
    while (Integer.parseInt(ask(PRIMARY, query)) < COUNT - 1) {
      if (Instant.now().isAfter(deadline)) {
        throw new CommandFailure("PostgreSQL's standbys did not reach " + condition);
      }
      Thread.sleep(POLL);
    }
  }

  private synchronized void stop() {
    try {
      for (int server = 0; server < processes.size(); server++) {
        programs
            .command("pg_ctl", "stop", "--mode=immediate", "-D", data(server))
            .start()
            .onExit()
            .join();
        processes.get(server).destroy();
        processes.get(server).onExit().join();
      }
      processes.clear();
      if (Files.exists(folder)) {
        PathUtils.deleteDirectory(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path data(int server) {
    return folder.resolve("server" + server);
  }
}
