package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Network;
import org.junit.jupiter.api.Test;

/** Damage that travels by look-ups between keys of one partition. */
final class OwnLookUpsTest extends ThreeDepots {
  @Test
  void noHopWaitsForAMessageThatTheSenderSendsToItself() {
    int hops = 100;
    bot.set(north.value, "a", 1000L);
    for (int hop = 0; hop < hops; hop++) {
      ann.call(north.leapfrog, hop % 2 == 0 ? B : A);
    }
    Network.Hold ownMessages = cut(group(north), group(north));

    RepairView repair = unpick.startRevoking("bot");
    pass(5000);

    RepairView.State state = stateOf(repair);
    ownMessages.release();
    assertThat(state).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.get(north.value, "a")).isEqualTo(1 + hops);
  }
}
