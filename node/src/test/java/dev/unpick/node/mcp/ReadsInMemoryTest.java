package dev.unpick.node.mcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.client.RefusedException;
import dev.unpick.core.live.ReadSets;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand.Read;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadsInMemoryTest {
  private final ReadsInMemory memory = new ReadsInMemory(4L * ReadsInMemory.LARGEST);

  @Test
  void manySmallSetsFitAtOnce_butFewLargeOnes() {
    List<Read> large = Collections.nCopies(ReadSets.MAX_BYTES / Read.GAP.bytes(), Read.GAP);
    assertThat(holdAtOnce(100, List.of(Read.GAP))).isEqualTo(100);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> holdAtOnce(3, large))
        .matches(it -> it.problem() == Problem.OVERLOADED);
    assertThat(holdAtOnce(2, large)).isEqualTo(2);
  }

  @Test
  void onePrincipalLeavesRoomForAnother_butNotForAThird() {
    List<Read> large = Collections.nCopies(ReadSets.MAX_BYTES / Read.GAP.bytes(), Read.GAP);

    int others =
        memory.using(
            "ann", () -> large, _ -> memory.using("ann", () -> large, _ -> holdAtOnce(2, large)));

    assertThat(others).isEqualTo(2);
    assertThatExceptionOfType(RefusedException.class).isThrownBy(() -> holdOneEach(5, large));
  }

  @Test
  void onePrincipalHasOnlySoManyReadsOfAGroupUnderWay() {
    assertThat(readAtOnce(16)).isEqualTo(16);
    assertThatExceptionOfType(RefusedException.class).isThrownBy(() -> readAtOnce(17));
  }

  private int readAtOnce(int count) {
    return count == 0
        ? memory.reading("bot", 2, () -> 0)
        : memory.reading("bot", 1, () -> 1 + readAtOnce(count - 1));
  }

  private int holdOneEach(int count, List<Read> reads) {
    return count == 0
        ? 0
        : memory.using("p" + count, () -> reads, _ -> holdOneEach(count - 1, reads));
  }

  private int holdAtOnce(int count, List<Read> reads) {
    return count == 0
        ? 0
        : memory.using("bot~" + count, () -> reads, _ -> 1 + holdAtOnce(count - 1, reads));
  }
}
