package dev.unpick.lab.attach;

import dev.unpick.lab.postgres.Programs;
import dev.unpick.postgres.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** One PostgreSQL server on this machine. All of its roles have one random password. */
final class Server {
  static final String ADMIN = "admin";

  final String password;
  private final Programs programs;
  private final Path data;
  private int port;

  private Server(Programs programs, Path data, String password) {
    this.programs = programs;
    this.data = data;
    this.password = password;
  }

  static Server create(Programs programs, Path data) throws IOException, InterruptedException {
    var server = new Server(programs, data, UUID.randomUUID().toString());
    Path secret = Files.writeString(data.resolveSibling("password"), server.password);
    Programs.handOver(secret);
    Programs.run(
        programs.command(
            "initdb",
            "-N",
            "-EUTF8",
            "--locale=C",
            "-Ascram-sha-256",
            "-U" + ADMIN,
            "--pwfile=" + secret,
            data));
    Files.writeString(
        data.resolve("postgresql.conf"),
        """
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        shared_buffers = 1GB
        max_wal_size = 4GB
        wal_level = logical
        log_line_prefix = '%u %x '
        """,
        StandardOpenOption.APPEND);
    return server;
  }

  /** A standby that has yet to be started. */
  Server copy(Path to) throws IOException, InterruptedException {
    Programs.run(client("pg_basebackup", ADMIN, "-N", "-R", "--checkpoint=fast", "-D", to));
    return new Server(programs, to, password);
  }

  void start(int onPort, String standbys) throws IOException, InterruptedException {
    port = onPort;
    control(
        "start",
        "-l",
        log(),
        "-o",
        "-p %d -c synchronous_standby_names='%s'".formatted(port, standbys));
  }

  void control(Object... arguments) throws IOException, InterruptedException {
    ProcessBuilder command = programs.command("pg_ctl", arguments);
    command.environment().put("PGDATA", data.toString());
    Programs.run(command);
  }

  void crash() throws IOException, InterruptedException {
    if (Files.exists(data.resolve("postmaster.pid"))) {
      control("stop", "--mode=immediate");
    }
  }

  Path log() {
    return Path.of(data + ".log");
  }

  String url(String database) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s".formatted(port, database, ADMIN);
  }

  Connection connect(String database, String role) throws SQLException {
    return DriverManager.getConnection(url(database).replace(ADMIN, role), role, password);
  }

  /** Each on its own, so that none is inside a transaction. */
  void run(String database, String... statements) throws SQLException {
    try (Connection connection = connect(database, ADMIN)) {
      for (String statement : statements) {
        new Sql(connection).script(statement);
      }
    }
  }

  List<String> ask(String database, String query) throws SQLException {
    try (Connection connection = connect(database, ADMIN)) {
      return new Sql(connection).texts(query);
    }
  }

  ProcessBuilder client(String program, String role, Object... arguments) {
    ProcessBuilder command = programs.command(program, arguments);
    command
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                "" + port,
                "PGUSER",
                role,
                "PGPASSWORD",
                password));
    return command;
  }
}
