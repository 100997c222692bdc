package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChoresTest {
  private final List<Integer> called = new ArrayList<>();
  private final Chores chores = new Chores(Runnable::run);

  @Test
  void fewWorkAtOnce_andTheOthersFollowInOrderUnlessTheyHaveStopped() {
    List<Runnable> replicas =
        IntStream.range(0, Chores.AT_ONCE + 3)
            .<Runnable>mapToObj(n -> () -> called.add(n))
            .toList();
    assertThat(replicas.stream().filter(chores::ask).toList()).hasSize(Chores.AT_ONCE);

    chores.end(replicas.get(Chores.AT_ONCE + 1));
    assertThat(called).isEmpty();
    chores.end(replicas.get(0));
    chores.end(replicas.get(0));
    assertThat(called).containsExactly(Chores.AT_ONCE);
    chores.end(replicas.get(Chores.AT_ONCE));

    assertThat(called).containsExactly(Chores.AT_ONCE, Chores.AT_ONCE + 2);
  }

  /** Its turn could come on another thread, and meet a group that is half made. */
  @Test
  void aReplicaAsksForNoTurnBeforeItsFirstStep() {
    Host host = new SimulatedNetwork(1).host("a", null, 1, null);

    new WriteQueue(null, null, host, Position.START).saveReigns(List.of());

    assertThat(IntStream.range(0, Chores.AT_ONCE)).allMatch(_ -> host.chores().ask(new Thread()));
  }
}
