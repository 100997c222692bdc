package dev.unpick.lab.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.lab.tidewell.Firm;
import dev.unpick.testsupport.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PostgresReferenceTest {
  @Test
  void savesEachAcknowledgedRequestOnceOnAllThreeServers() throws Exception {
    assumeTrue(PostgresReference.isInstalled(), "PostgreSQL is not installed");
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    try (var servers = new Servers(Programs.find().orElseThrow(), temporary, freePorts(3))) {
      servers.start();
      var database = new Database(servers, Firm.Size.SMALL);
      var scan = new Request(Request.Kind.SCAN, "agent-1", "a", "parcel-1", "depot-1", 0, 1);
      var unknown = new Request(Request.Kind.SCAN, "agent-1", "b", "no parcel", "depot-1", 0, 1);
      for (Commits commits : Commits.values()) {
        database.refresh();
        try (var session = new Session(servers, commits)) {
          assertThat(session.perform(List.of(scan, unknown, scan))).containsExactly(2);
          Trial.Served result =
              new Trial(List.of(session))
                  .run(100, Duration.ZERO, Firm.Size.SMALL)
                  .sessions()
                  .getFirst();
          assertThat(result.writes()).isEqualTo(100);
          database.check(result.writes() + 1, result.added() + 1);
        }
      }
      servers.execute(Servers.PRIMARY, "delete from audit where request = 'a'");
      assertThatThrownBy(() -> database.check(101, 0)).hasMessageContaining("has 100 audit rows");
    }
  }

  @Test
  void sharesTheRequestsAmongPrimaries() throws Exception {
    assumeTrue(PostgresReference.isInstalled(), "PostgreSQL is not installed");
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    try (var shards = new Shards(Firm.Size.SMALL)) {
      shards.start(Programs.find().orElseThrow(), temporary, freePorts(6));

      // It fails unless each primary and standby has just what its own sessions wrote.
      var sessions = shards.measure(Commits.GROUPED, 2, 400, Duration.ZERO).sessions();

      assertThat(sessions).hasSize(4).allMatch(session -> session.writes() > 0);
      assertThat(sessions.stream().mapToLong(Trial.Served::writes).sum()).isEqualTo(400);
    }
  }

  private static List<Integer> freePorts(int count) {
    return Stream.generate(Ports::reserve).limit(count).toList();
  }
}
