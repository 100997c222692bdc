package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Network;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two rows that feed each other, so that each hop needs the one before. */
final class ChainTest extends ThreeDepots {
  private static final int RALLIES = 1000;
  private static final int HOPS = 3 * RALLIES;

  @BeforeEach
  void playOnFromASpoiledValue() {
    bot.set(north.value, "a", 9L);
    for (int rally = 0; rally < RALLIES; rally++) {
      ann.call(north.rally, amount(rally));
    }
  }

  private long published(RepairView repair) {
    return unpick.show(repair).partitions().stream().mapToLong(p -> p.tally().published()).sum();
  }

  private RepairView startAndGetUnderWay() {
    RepairView repair = unpick.startRevoking("bot");
    while (published(repair) < HOPS / 10) {
      pass(1);
    }
    assertThat(published(repair)).isLessThan(HOPS);
    return repair;
  }

  @Test
  void aChainTakesFarFewerCommitsThanHops_andFewExecutionsForEach() {
    long batchBefore = group(south).store().lastBatch();

    RepairView done = unpick.await(unpick.startRevoking("bot"), RepairView.State.DONE);

    assertThat(published(done)).isEqualTo(HOPS + 1);
    assertThat(group(south).store().lastBatch() - batchBefore).isLessThan(RALLIES / 2);
    assertThat(executions(done)).isLessThan(4 * HOPS);
  }

  @Test
  void guessesThatANewLeaderInheritsAreWithdrawn() {
    RepairView repair = startAndGetUnderWay();

    group(north).stop(0);
    group(south).stop(0);
    group(north).start();
    group(south).start();

    unpick.finish(repair);
    assertThat(published(repair)).isEqualTo(HOPS + 1);
  }

  @Test
  void aScoutThatIsCutOffIsReplaced() {
    RepairView repair = startAndGetUnderWay();

    Network.Hold there = cut(group(north), group(south));
    Network.Hold back = cut(group(south), group(north));
    pass(1000);
    there.release();
    back.release();

    unpick.finish(repair);
    assertThat(executions(repair)).isLessThan(6 * HOPS);
  }
}
