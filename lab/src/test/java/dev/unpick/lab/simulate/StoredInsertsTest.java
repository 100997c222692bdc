package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Value format 2 recorded an add, a set and a zero in a new row alike. It wrote {@link
 * StoredInserts}.
 */
final class StoredInsertsTest {
  @Test
  void eachDoesToItsRestoredRowWhatItsAuthorMeant() throws IOException {
    TestCluster unpick = StoredInserts.start();
    try (var file = getClass().getResourceAsStream("/stored/c61fad5d/inserts.gz")) {
      StoredRepair.read(Objects.requireNonNull(file)).restartIn(unpick.cluster());
    }

    unpick.revoke("bot");
    unpick.decide(unpick.decisions().stream().map(Decision::keep).toArray(Ruling.Verdict[]::new));

    assertThat(unpick.get(StoredInserts.STOCK, "received")).isEqualTo(101);
    assertThat(unpick.get(StoredInserts.STOCK, "counted")).isEqualTo(1);
    assertThat(unpick.get(StoredInserts.STOCK, "emptied")).isIn(null, 0L);
  }
}
