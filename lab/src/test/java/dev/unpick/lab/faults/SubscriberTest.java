package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.view.FeedPage;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.sdk.Table;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class SubscriberTest {
  private final Logbook logbook = new Logbook(Writer.nullWriter(), _ -> {});
  private final Register register = new Register();
  private final Queue<FeedPage> pages = new ArrayDeque<>();
  private final Probes.Probe probe =
      new Probes.Probe(
          new GroupSpec(1, "shop/0", List.of()),
          Table.of("shop", "rows").text("value"),
          "probe",
          register);
  private final Subscriber subscriber =
      new Subscriber(
          _ -> Objects.requireNonNullElse(pages.poll(), page(false)), List.of(probe), logbook);

  private static FeedPage.Row row(String key, long value) {
    return new FeedPage.Row("rows", key, Json.MAPPER.createObjectNode().put("value", value));
  }

  private static FeedPage page(boolean reset, FeedPage.Row... rows) {
    return new FeedPage(List.of(rows), "cursor", reset, false, false, List.of(), Map.of());
  }

  private long wrongAfter(FeedPage page) {
    pages.add(page);
    assertThat(subscriber.follow()).isTrue();
    return logbook.count(Violation.WRONG_FEED);
  }

  @Test
  void aPageThatHasCaughtUpHoldsWhatWasAcknowledged() {
    register.acknowledge(register.beginWrite());
    assertThat(wrongAfter(page(true, row("probe", 1)))).isZero();

    register.acknowledge(register.beginWrite());
    assertThat(wrongAfter(page(false))).isOne();
  }

  @Test
  void aCursorIsNeverLost() {
    assertThat(wrongAfter(page(true, row("tea", 1)))).isZero();
    assertThat(wrongAfter(page(true, row("tea", 1)))).isOne();
  }

  @Test
  void theCopyEqualsTheExport_butForRowsThatChangeMeanwhile() {
    pages.add(page(true, row("right", 1), row("stale", 1), row("gone", 1), row("busy", 1)));
    pages.add(page(false, row("busy", 2)));
    var export = List.of(row("right", 1), row("stale", 2), row("missed", 1), row("busy", 2));

    assertThat(subscriber.audit(export::forEach)).isTrue();

    assertThat(logbook.count(Violation.WRONG_FEED)).isEqualTo(3);
  }
}
