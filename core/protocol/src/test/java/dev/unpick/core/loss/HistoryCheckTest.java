package dev.unpick.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Staging;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryCheckTest {
  private static final int PEER = 2;

  private final MemoryStore store = new MemoryStore();
  private long term;
  private Staging staging;
  private HistoryCheck check;

  private void elect() {
    staging = new Staging(store, ++term, 4);
    var terms = new LeaderTerms(staging, Spaces.PACKETS, term, new LeaderTerms.Issued(0, 0, 0), 0);
    check =
        new HistoryCheck(staging, new Outputs(1), terms, () -> 0, new HistoryCheck.Listener() {});
  }

  private boolean admits(Stamp own, Stamp disowned) {
    var stamps = new Envelope.Stamps(own, 0, List.of(), disowned, Stamp.NONE);
    return check.admit(new Envelope(PEER, stamps, List.of()), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAPeerSentBeforeItKnewOfItsLossIsNotTakenLate(boolean underAnotherLeader) {
    var lost = new Stamp(7, 50, 0);
    var unaware = new Stamp(8, 60, 0);
    var aware = new Stamp(8, 61, 0);
    elect();
    assertThat(admits(lost, Stamp.NONE)).isTrue();
    assertThat(admits(unaware, Stamp.NONE)).isFalse();
    assertThat(admits(aware, lost)).isTrue();
    assertThat(admits(new Stamp(8, 70, 0), Stamp.NONE)).isTrue();

    if (underAnotherLeader) {
      check.stampsFor(PEER, 1);
      store.apply(staging.seal());
      elect();
    }

    assertThat(admits(unaware, Stamp.NONE)).isFalse();
    assertThat(admits(aware, lost)).isTrue();
  }
}
