package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Settings;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.testkit.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader that is about to hand over. */
final class RetirementTest extends ThreeDepots {
  @Test
  void itRefusesAWriteThatStillWaitsForALookUp() {
    Group group = group(north);
    long now = group.wallClock();
    Machine leader =
        Machines.open(
            group.number(), cluster.catalog(), Settings.defaults("test"), group.store(), 99, now);
    leader.submit(7, invocation(north.fetch, via(south)), now);
    now += 1_000_000;
    leader.tick(now);
    assertThat(repliesOf(leader, now)).isEmpty();

    leader.retire();

    assertThat(repliesOf(leader, now))
        .containsExactly(
            Reply.refuse(
                Problem.UNAVAILABLE, "A partition that this request reads has not answered"));
  }

  private static List<Reply> repliesOf(Machine leader, long now) {
    return leader.drain(now).outputs().stream()
        .filter(Output.Respond.class::isInstance)
        .map(it -> ((Output.Respond) it).reply())
        .toList();
  }
}
