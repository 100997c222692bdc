package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Catalog;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MajoritiesTest {
  private static final long SECOND = 1_000_000;
  private static final Relays.Relay FIRST = Relays.RING.getFirst();

  private final TestCluster unpick = TestCluster.of(onePartitionEach(), Settings.defaults("test"));
  private final Majorities majorities =
      new Majorities(
          unpick.cluster().catalog(),
          List.of(List.of(), List.of("a1", "a2", "a3"), List.of("b1", "b2", "b3"), List.of()));

  private static Catalog onePartitionEach() {
    var catalog = new Catalog();
    new Relays().services(Map.of()).forEach(service -> catalog.add(service, 1));
    return catalog;
  }

  @Test
  void onlyAGroupWithoutAMajorityExcusesAWrite() {
    Relays.RING.forEach(relay -> unpick.as("ann").insert(relay.gauges, "g", Map.of("value", 1)));
    majorities.wasDown("a1", new Span(0, 5 * SECOND));
    majorities.wasDown("a1", new Span(SECOND, 5 * SECOND));
    majorities.wasDown("b1", new Span(0, 3 * SECOND));
    majorities.wasDown("b2", new Span(2 * SECOND, 9 * SECOND));

    lookUp(0, new Span(2 * SECOND, 3 * SECOND));
    lookUp(1, new Span(0, SECOND / 2));
    lookUp(1, new Span(SECOND, 8 * SECOND));

    var figures = new Figures();
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    majorities.report(new Span(0, 9 * SECOND), stores, figures);
    assertThat(figures.number("writes_with_majority")).isEqualTo(2);
    assertThat(figures.number("live_p99_ms_with_majority")).isBetween(1000.0, 1010.0);
  }

  private void lookUp(int relay, Span life) {
    var link = new Relays.Link("g", relay, "g");
    var saved = new Gateway.Saved(unpick.as("ann").call(FIRST.link, link).action());
    majorities.answered(
        life.fromMicros(), life.toMicros(), Task.invoke("ann", FIRST.link, link), saved);
  }
}
