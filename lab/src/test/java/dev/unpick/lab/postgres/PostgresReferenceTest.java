package dev.unpick.lab.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.lab.tidewell.Firm;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PostgresReferenceTest {
  @Test
  void savesEachAcknowledgedRequestOnceOnAllThreeServers() throws Exception {
    assumeTrue(PostgresReference.isInstalled(), "PostgreSQL is not installed");
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    try (var servers = new Servers(Programs.find().orElseThrow(), temporary, freePorts())) {
      servers.start();
      var database = new Database(servers, Firm.Size.SMALL);
      var scan = new Request(Request.Kind.SCAN, "agent-1", "a", "parcel-1", "depot-1", 0, 1);
      var unknown = new Request(Request.Kind.SCAN, "agent-1", "b", "no parcel", "depot-1", 0, 1);
      for (Commits commits : Commits.values()) {
        database.refresh();
        try (var session = new Session(servers, commits)) {
          assertThat(session.perform(List.of(scan, unknown, scan))).containsExactly(2);
          Trial.Result result =
              new Trial(List.of(session)).run(100, Duration.ZERO, Firm.Size.SMALL);
          assertThat(result.writes()).isEqualTo(100);
          database.check(result.writes() + 1, result.added() + 1);
        }
      }
      servers.execute(Servers.PRIMARY, "delete from audit where request = 'a'");
      assertThatThrownBy(() -> database.check(101, 0)).hasMessageContaining("has 100 audit rows");
    }
  }

  private static List<Integer> freePorts() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var first = new ServerSocket(0, 1, loopback);
        var second = new ServerSocket(0, 1, loopback);
        var third = new ServerSocket(0, 1, loopback)) {
      return List.of(first.getLocalPort(), second.getLocalPort(), third.getLocalPort());
    }
  }
}
