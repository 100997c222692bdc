package dev.unpick.node.mcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.client.RefusedException;
import dev.unpick.core.state.ReadSets;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Reply;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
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
    assertThat(readAtOnce(16, _ -> "bot", 1)).isInstanceOf(Reply.Done.class);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> readAtOnce(17, _ -> "bot", 1));
  }

  @Test
  void manyPrincipalsTogetherHoldFewLargeReplies() {
    assertThat(readAtOnce(30, count -> "p" + count, 100)).isInstanceOf(Reply.Done.class);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> readAtOnce(30, count -> "p" + count, 250_000))
        .matches(it -> it.problem() == Problem.OVERLOADED);
    assertThat(readAtOnce(1, _ -> "p", 12 << 20)).isInstanceOf(Reply.Done.class);
  }

  private Reply readAtOnce(int count, IntFunction<String> principal, int chars) {
    var reply = new Reply.Done(ActionId.parse("1-1"), "x".repeat(count == 0 ? 0 : chars), null);
    return count == 0
        ? memory.reading(
            "bos", 2, () -> reply, _ -> memory.reading("bot", 2, () -> reply, same -> same))
        : memory.reading(
            principal.apply(count), 1, () -> reply, _ -> readAtOnce(count - 1, principal, chars));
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
