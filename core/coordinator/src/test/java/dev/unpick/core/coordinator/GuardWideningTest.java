package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.Digests;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Tally;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One partition's guard asks for a round, a second has just returned, and a third is down. */
final class GuardWideningTest {
  private static final long EPOCH = 2;
  private static final long NOW = 60_000_000;
  private static final Position PRESENT = Position.before(NOW);
  private static final Position LONG_AGO = Position.before(1_000_000);
  private static final int ASKING = 1;
  private static final int RETURNED = 2;
  private static final int DOWN = 3;

  private final Reports reports =
      new Reports(
          new Staging(new MemoryStore(), 1, 16),
          new Catalog().add(Service.named("shop").build(), 3));
  private final GuardWidening widening = new GuardWidening(reports, EPOCH);

  @Test
  void aPartitionThatHasYetToCatchUpIsLeftOut() {
    observe(LONG_AGO);

    assertThat(widening.behind()).containsExactly(RETURNED);
  }

  /** It would be left out of the next round for the same reason, and so never publish. */
  @Test
  void oneThatOnlyWaitsForTheAbsentTakesPart() {
    observe(PRESENT);

    assertThat(widening.behind()).isEmpty();
  }

  private void observe(Position draftedWithoutTheAbsent) {
    reports.take(ASKING, report(PRESENT, PRESENT), NOW);
    reports.take(RETURNED, report(LONG_AGO, draftedWithoutTheAbsent), NOW);
    widening.observe(Set.of(RETURNED), Set.of(DOWN), true, NOW);
  }

  private static Report report(Position lowMark, Position surveyed) {
    var progress =
        new Report.Progress(
            EPOCH,
            1,
            true,
            lowMark,
            Map.of(),
            Map.of(),
            Tally.EMPTY,
            false,
            Directive.Drive.UNSEALED,
            Set.of(),
            Outage.Stage.WANTS_SEAL,
            Digests.NONE);
    var part = new ReviewStatus.Part(true, Version.NONE);
    return new Report(
        new Version(1, 1),
        NOW,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(progress),
        List.of(),
        0,
        List.of(),
        List.of(),
        new ReviewStatus(0, part, part, 0, 0),
        null,
        new Outage.Survey(1, surveyed, Flows.NONE),
        Map.of(),
        false,
        Map.of(),
        MovePage.NONE,
        false,
        List.of(),
        false);
  }
}
