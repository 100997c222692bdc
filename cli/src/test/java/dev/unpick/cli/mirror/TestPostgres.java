package dev.unpick.cli.mirror;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.lab.postgres.Programs;
import dev.unpick.node.auth.Certificates;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.TlsFiles;
import dev.unpick.postgres.Sql;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** A real server. Without one installed, tests are skipped unless -Dunpick.postgres=required. */
public final class TestPostgres {
  private final Programs programs;
  private final Path folder;
  private final String settings;
  private final int port = Ports.reserve();
  private int databases;

  public static void assumeInstalled() {
    assumeTrue(
        Programs.find().isPresent() || "required".equals(System.getProperty("unpick.postgres")),
        "PostgreSQL is not installed");
  }

  public TestPostgres() throws IOException, InterruptedException {
    this("");
  }

  public TestPostgres(String settings) throws IOException, InterruptedException {
    this.settings = settings;
    assumeInstalled();
    programs = Programs.find().orElseThrow();
    folder = Files.createTempDirectory("postgres");
    Programs.handOver(folder);
    Programs.run(programs.command("initdb", "-N", "-EUTF8", "--locale=C", "-Utest", folder));
    offerTls();
    start();
  }

  private void offerTls() throws IOException {
    String names =
        "{name: pg, tls: true, replicas: 1, jars: [{path: .}], services: [{name: a}], nodes:"
            + " [{name: n, port: 1024}]}";
    Cluster cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), names));
    Certificates.issue(cluster, false);
    TlsFiles files = cluster.tlsFiles(cluster.nodeOrThrow("n"));
    Programs.handOver(Files.move(files.certificate(), folder.resolve("server.crt")));
    Programs.handOver(Files.move(files.key(), folder.resolve("server.key")));
  }

  void start() throws IOException, InterruptedException {
    // Without a synchronous commit, a crash takes back some transactions that were acknowledged.
    String options =
        "-p %d -h 127.0.0.1 -k '' -F -l -c synchronous_commit=off -c max_prepared_transactions=2 %s"
            .formatted(port, settings);
    Programs.run(
        programs.command("pg_ctl", "start", "-D", folder, "-l", folder + "/log", "-o", options));
  }

  void crash() throws IOException, InterruptedException {
    Programs.run(programs.command("pg_ctl", "stop", "--mode=immediate", "-D", folder));
  }

  /** Returns its URL. */
  public String newDatabase() throws SQLException {
    return newDatabase("");
  }

  public String newDatabase(String options) throws SQLException {
    String name = "db" + ++databases;
    run(url("postgres"), "create database " + name + " " + options);
    return url(name);
  }

  private String url(String database) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=test".formatted(port, database);
  }

  static void run(String url, String statement) throws SQLException {
    try (var connection = DriverManager.getConnection(url)) {
      new Sql(connection).run(statement);
    }
  }

  static List<String> ask(String url, String query) throws SQLException {
    try (var connection = DriverManager.getConnection(url)) {
      return new Sql(connection).texts(query);
    }
  }

  public void remove() throws IOException, InterruptedException {
    crash();
    PathUtils.deleteDirectory(folder);
  }
}
