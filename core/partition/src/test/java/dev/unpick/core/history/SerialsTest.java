package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Workers;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SerialsTest {
  private static final String INVOICES = "invoices";

  private final Catalog catalog = new Catalog().add(Service.named("shop").build(), 1);
  private final MemoryStore store = new MemoryStore();
  private long term;
  private Parts parts;
  private Serials serials;

  SerialsTest() {
    elect();
    assertThat(draw(1)).isNull();
    assertThat(serials.forReplay(action(1), INVOICES, "it")).isNull();
    reserve(9);
    assertThat(serials.forReplay(action(1), INVOICES, "it")).isEqualTo(1);
  }

  @Test
  void jobsAndLiveActionsTakeTurnsWithNoGap() {
    assertThat(draw(2)).isEqualTo(2);
    assertThat(issueLive()).isEqualTo(3);
    assertThat(draw(3)).isEqualTo(4);
  }

  @Test
  void noJobTakesTheNumberThatALiveRunWasShown() {
    assertThat(serials.peek(INVOICES, 0)).isEqualTo(2);
    assertThat(draw(2)).isNull();
    assertThat(issueLive()).isEqualTo(2);
  }

  @Test
  void aRedraftGetsItsNumberAgainBeforeAndAfterItIsCommitted() {
    assertThat(draw(2)).isEqualTo(2);
    assertThat(draw(2)).isEqualTo(2);
    serials.storeDrawn();
    assertThat(draw(2)).isEqualTo(2);
    commit();
    serials.storeDrawn();
    assertThat(draw(2)).isEqualTo(2);
  }

  @Test
  void aJobThatIsLostWithItsLeaderKeepsANumberBeforeALiveOne_andTheNextGoesOnPastTheReserve() {
    assertThat(draw(2)).isEqualTo(2);
    assertThat(issueLive()).isEqualTo(3);
    commit();

    elect();

    assertThat(draw(2)).isEqualTo(2);
    reserve(1);
    assertThat(issueLive()).isEqualTo(11);
  }

  @Test
  void nobodyIssuesPastWhatIsCommitted() {
    for (long number = 2; number <= 10; number++) {
      assertThat(draw(number)).isEqualTo(number);
    }
    assertThat(draw(11)).isNull();
    assertThat(serials.forReplay(action(11), INVOICES, "it")).isNull();
    assertThat(serials.mayIssue(shown(1), false)).isFalse();
  }

  @Test
  void aBusySequenceSoonWaitsForNoCommit() {
    int waits = 0;
    for (int batch = 0; batch < 100; batch++) {
      for (int action = 0; action < 50; action++) {
        serials.peek(INVOICES, 0);
        if (serials.mayIssue(shown(1), false)) {
          issueLive();
        } else {
          waits++;
        }
      }
      commit();
    }
    assertThat(waits).isLessThan(100);
  }

  @Test
  void aQuietSequenceHasNoGapAfterAFailover() {
    for (int second = 1; second <= 2; second++) {
      serials.tick(second * 1_000_000L);
    }
    commit();

    elect();

    reserve(1);
    assertThat(issueLive()).isEqualTo(2);
  }

  @Test
  void theJobsOfAClosedAttemptDrawNothing() {
    serials.stopSharing();
    assertThat(draw(2)).isNull();
  }

  private void reserve(int numbers) {
    assertThat(serials.mayIssue(shown(numbers), false)).isFalse();
    commit();
  }

  private static List<Run.Serial> shown(int numbers) {
    return Collections.nCopies(numbers, new Run.Serial(INVOICES, "it", 0));
  }

  private Long draw(long clock) {
    return serials.drawOnWorker(action(clock), INVOICES, "it", store);
  }

  private long issueLive() {
    long number = serials.issue(INVOICES);
    serials.endPeeking();
    return number;
  }

  private static Action action(long clock) {
    var origin = new Origin.Request("ann", List.of(), "", 0);
    return new Action(Position.live(clock, 1), clock, origin, "key", "sell", 1, Run.CANCELLED);
  }

  private void elect() {
    parts = Parts.open(1, ++term, catalog, Settings.defaults("test"), store, Workers.INLINE);
    serials = parts.serials();
  }

  private void commit() {
    Batch batch = parts.staging().seal();
    assertThat(store.apply(batch)).isTrue();
    parts.staging().committed(batch.id());
  }
}
