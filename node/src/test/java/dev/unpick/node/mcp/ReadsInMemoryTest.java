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
  private final ReadsInMemory memory = new ReadsInMemory(2L * ReadsInMemory.LARGEST);

  @Test
  void manySmallSetsFitAtOnce_butFewLargeOnes() {
    List<Read> large = Collections.nCopies(ReadSets.MAX_BYTES / Read.GAP.bytes(), Read.GAP);
    assertThat(holdAtOnce(100, List.of(Read.GAP))).isEqualTo(100);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> holdAtOnce(3, large))
        .matches(it -> it.problem() == Problem.OVERLOADED);
    assertThat(holdAtOnce(2, large)).isEqualTo(2);
  }

  private int holdAtOnce(int count, List<Read> reads) {
    return count == 0 ? 0 : memory.using(() -> reads, _ -> 1 + holdAtOnce(count - 1, reads));
  }
}
