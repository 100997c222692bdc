package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.protocol.Depot.Via;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Network;
import org.junit.jupiter.api.Test;

/** A reservation is cancelled in the draft, and then comes back by a late message. */
final class PairingTest extends ThreeDepots {
  @Test
  void aNewLeaderDropsTheQuestionAboutADeliveryOfItsSize() {
    bot.call(north.restock, amount(10));
    bot.set(east.value, "b", 7L);
    ann.call(east.forward, new Via("b", north.name));
    ann.set(south.value, "a", 0L);
    bot.set(south.value, "a", 5L);
    bot.set(east.value, "a", 0L);
    ann.call(east.forward, via(south));
    ann.call(south.reserve, via(north));
    ActionId delivery = ann.call(north.restock, amount(3)).action();
    Network.Hold otherKey = cut(group(east), group(north));
    Network.Hold comeback = cut(group(east), group(south));
    RepairView repair = unpick.startRevoking("bot");
    pass(50);

    // One job reads the message. Pairing waits for the next, which has an earlier visit.
    cluster.setConditions(
        new Conditions() {
          private int jobs;

          @Override
          public long jobDelay(int group) {
            return ++jobs == 2 ? 5_000_000 : 50;
          }
        });
    otherKey.release();
    pass(20);
    comeback.release();
    pass(200);
    group(north).restart();
    unpick.finish(repair);

    // The reservation is the first take after the bot's restock, and so has the counter's question.
    assertThat(unpick.decisions())
        .singleElement()
        .matches(
            it -> !it.action().equals(delivery) && it.doubt().detail().startsWith("It added -3"));
  }
}
