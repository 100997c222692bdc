package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;
import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.cli.Cafe;
import dev.unpick.cli.Unpick;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.Request;
import dev.unpick.model.view.Page;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The mirror when a server hangs or is killed. */
class MirrorFaultsTest extends MirrorFixture {
  @Test
  void aStandbyIsPassedOver_andADroppedDatabaseIsWaitedFor() throws Exception {
    try (var postgres = new Postgres("mirror", database.replace("?", "_gone?"), null)) {
      assertThatThrownBy(postgres::connect)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(Postgres.mayPass(e)).isTrue());
    }
    String readOnly = database + "&options=-c%20default_transaction_read_only=on";
    try (var postgres = new Postgres("mirror", readOnly, null)) {
      assertThatThrownBy(postgres::connect).hasMessageContaining("primary");
    }
  }

  @ParameterizedTest
  @CsvSource({"disable, 1", "require, 30000000"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStatementOnAPrimaryThatHangsEndsOnceAnotherAnswers(String tls, int chars) throws Exception {
    int port = URI.create(database.substring("jdbc:".length())).getPort();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var front = new ServerSocket(0, 50, loopback);
        var back = new Socket(loopback, port);
        var postgres =
            new Postgres(
                "mirror",
                database.replace("//", "//127.0.0.1:" + front.getLocalPort() + ",")
                    + "&sslmode="
                    + tls,
                null,
                Duration.ofSeconds(2));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<java.sql.Connection> connecting = threads.submit(postgres::connect);
      try (Socket first = front.accept()) {
        var _ = threads.submit(() -> first.getInputStream().transferTo(back.getOutputStream()));
        var _ = threads.submit(() -> back.getInputStream().transferTo(first.getOutputStream()));
        var sql = new Sql(connecting.get());
        back.shutdownInput();
        back.shutdownOutput();

        assertThatThrownBy(() -> sql.texts("select length(?)", "x".repeat(chars)))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(Postgres.mayPass(e)).isTrue());
        assertThat(new Sql(postgres.connect()).texts("select 1")).containsExactly("1");
      }
    }
  }

  @Test
  void aCrashTakesBackNeitherItsTablesNorTheStartOfItsCopy() throws Exception {
    TestPostgres slow = new TestPostgres("-c wal_writer_delay=10s -c wal_writer_flush_after=1GB");
    try {
      database = slow.newDatabase();
      test.as("ann").insert(SECRET, "kept", Map.of());
      mirror();
      List<String> first = ask(database, "select copy from unpick_mirror.services");
      slow.crash();
      slow.start();

      String begun = "select copy from unpick_mirror.services where cursor is not null";
      assertThat(ask(database, begun)).isEqualTo(first);
      mirror();
      assertThat(ask(database, "select _copy from \"Shop\".secret")).isEqualTo(first);
    } finally {
      slow.remove();
    }
  }

  @Test
  void theCommandAgreesAfterARepairInWhichItPostgresAndANodeWereKilled(@TempDir Path folder)
      throws Exception {
    Path file = clusterFile(folder);
    var nodes = LocalCluster.of(file);
    var mirrors = new ArrayList<Process>();
    try {
      nodes.up(_ -> {});
      try (var till = Connection.asOperator(nodes.cluster(), "till")) {
        unpick(file, "edit", "cafe.menu", "tea", "price=200", "--insert").onExit().join();
        mirrors.add(unpick(file, "mirror", "--to", database));
        unpick(file, "edit", "cafe.menu", "tea", "price=9000", "--as=bot").onExit().join();
        var open = new AtomicBoolean(true);
        var orders = CompletableFuture.supplyAsync(() -> order(till, open));
        awaitOwed("> 900000");
        String copies =
            "select distinct _copy from cafe.menu union select copy from unpick_mirror.services";
        List<String> first = ask(database, copies);
        mirrors.add(unpick(file, "mirror", "--to", database));
        server.crash();
        Process revoke = unpick(file, "revoke", "bot", "--apply", "--reason=Wrong price");
        server.start();
        awaitOwed("is not null");
        nodes.node("n1").kill();
        mirrors.getFirst().destroyForcibly();
        assertThat(revoke.waitFor()).isZero();
        open.set(false);

        awaitOwed("= " + 200L * orders.get());
        var stored = new ArrayList<String>();
        Page.forEach(
            paging -> till.inspector().exportRows("cafe", "tab", paging),
            row -> stored.add(row.key() + " " + row.fields().get("owed")));
        assertThat(ask(database, "select _key || ' ' || owed from cafe.tab"))
            .containsExactlyInAnyOrderElementsOf(stored);
        assertThat(ask(database, "select price from cafe.menu")).containsExactly("200");
        assertThat(ask(database, copies)).hasSize(1).isEqualTo(first);
      }
    } finally {
      mirrors.forEach(Process::destroyForcibly);
      nodes.kill();
    }
  }

  private static int order(Connection till, AtomicBoolean open) {
    var endpoint = new Endpoint<>("cafe", "order", Cafe.Order.class, "customer");
    int orders = 0;
    for (; open.get(); orders += 20) {
      IntStream.range(orders, orders + 20)
          .mapToObj(each -> Request.invoke(endpoint, new Cafe.Order("c" + each % 500, "tea")))
          .map(request -> till.client().write(till.token(), request))
          .toList()
          .forEach(saved -> await(saved));
    }
    return orders;
  }

  private void awaitOwed(String condition) throws SQLException, InterruptedException {
    while (ask(database, "select 1 from pg_tables where tablename = 'tab'").isEmpty()
        || ask(database, "select 1 from cafe.tab having sum(owed) " + condition).isEmpty()) {
      Thread.sleep(50);
    }
  }

  private static Path clusterFile(Path folder) throws Exception {
    var file = new StringBuilder("name: cafe\nservices: [{name: cafe, partitions: 3}]\n");
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    file.append("jars: [{path: '").append(classes).append("'}]\nnodes:\n");
    for (int node = 1; node <= 3; node++) {
      file.append(
          "  - {name: n%d, port: %d, peerPort: %d, memory: 256m}\n"
              .formatted(node, Ports.reserve(), Ports.reserve()));
    }
    return Files.writeString(folder.resolve("cluster.yaml"), file);
  }

  private static Process unpick(Path clusterFile, String... arguments) throws IOException {
    Stream<String> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + clusterFile.getParent(),
            "-cp",
            System.getProperty("java.class.path"),
            Unpick.class.getName());
    var command = new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList());
    command.environment().put("UNPICK_CLUSTER", clusterFile.toString());
    return command
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(Path.of("target/mirror-test.log").toFile()))
        .start();
  }
}
