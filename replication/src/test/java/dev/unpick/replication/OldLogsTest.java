package dev.unpick.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logs from before reigns, with an entry for each letter. A dot has no data, and _ is dropped. */
final class OldLogsTest {
  @ParameterizedTest
  @CsvSource({
    "ab,    abc,   true",
    "ab.,   _bc,   true",
    "__.,   __..,  true",
    "_b..,  ___.,  true",
    "abc,   abx,   false",
    "ab.,   ax.,   false",
    "ab,    ___de, false",
    "_.,    ___.,  false",
  })
  void fitOnlyIfOneIsKnownToGoOnFromTheOther(String one, String other, boolean fit) {
    assertThat(LogHistory.contradict(log(one), log(other))).isNotEqualTo(fit);
    assertThat(LogHistory.contradict(log(other), log(one))).isNotEqualTo(fit);
  }

  private static List<CommittedTerm> log(String entries) {
    var samples = new ArrayList<>(List.of(CommittedTerm.unrecordedThrough(1)));
    for (int index = 1; index <= entries.length(); index++) {
      char entry = entries.charAt(index - 1);
      if (entry != '_') {
        samples.addFirst(CommittedTerm.sample(new Position(1, index), entry == '.' ? 0 : entry));
      }
    }
    return samples;
  }
}
