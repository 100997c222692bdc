package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Guards are skipped by their margins, so the edges of those margins get tests of their own. */
class GuardTest extends ThreeDepots {

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 1023, 1024, 1025, (1 << 20) - 1, 1 << 20, 1L << 40})
  void exactlyTheGuardsWithinReachOfABadAddFlip(long bad) {
    ann.call(north.restock, amount(10));
    bot.call(north.restock, amount(bad));
    Reply.Done covered = ann.call(north.take, amount(10));
    Reply.Done uncovered = ann.call(north.take, amount(1));

    unpick.revoke("bot");

    assertThat(revisions(covered)).isEmpty();
    assertThat(revisions(uncovered).getLast().status()).isEqualTo(Status.AWAITING_DECISION);
  }

  @Test
  void smallChangesInSeparateRepairsAddUp() {
    ann.call(north.restock, amount(1));
    List<String> agents = new ArrayList<>();
    for (int agent = 0; agent < 9; agent++) {
      agents.add("bot" + agent);
      unpick.as(agents.getLast()).call(north.restock, amount(1));
    }
    Reply.Done taken = ann.call(north.take, amount(2));

    agents.subList(0, 8).forEach(unpick::revoke);
    assertThat(revisions(taken)).isEmpty();
    unpick.revoke(agents.getLast());
    assertThat(revisions(taken).getLast().status()).isEqualTo(Status.AWAITING_DECISION);
  }
}
