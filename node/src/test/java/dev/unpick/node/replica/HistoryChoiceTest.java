package dev.unpick.node.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.replication.Census;
import dev.unpick.replication.Fork;
import dev.unpick.replication.LogHistory;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two groups were resumed on c. The first one's old history is on a, and the second's on b. */
class HistoryChoiceTest {
  private static final List<String> GROUPS = List.of("coordinator", "shop/0");
  private static final List<String> RETURNED = List.of("a", "b");

  private final List<String> orders = new ArrayList<>();
  private final HistoryChoice choice =
      new HistoryChoice(
          group -> completedFuture(fork(RETURNED.get(group))), this::tell, InstantSource.system());

  private boolean isDiskFull;

  private List<AdminMessages.Result> tell(List<String> nodes, AdminMessages.Order order) {
    if (isDiskFull && order.verb() == AdminMessages.Verb.WRITE_OUT) {
      throw new IllegalStateException("No space left on device");
    }
    nodes.forEach(node -> orders.add(order.verb() + " " + node + order.group()));
    return nodes.stream()
        .map(
            node ->
                new AdminMessages.Result(
                    false, new Choice.Dropped(node, order.group(), 1, "file", 1)))
        .toList();
  }

  @Test
  void aDryRunStopsNothing() {
    assertThat(choice.choose(GROUPS, RETURNED, true).dropped()).hasSize(1);
    assertThat(orders).containsExactly("WRITE_OUT c1");
  }

  @Test
  void nothingIsDroppedThatCouldNotBeWrittenOut() {
    isDiskFull = true;

    assertThatThrownBy(() -> choice.choose(GROUPS, RETURNED, false)).hasMessageContaining("space");
    assertThat(orders).containsExactly("LOSE c0", "LOSE c1");
  }

  @Test
  void everyLoserStopsBeforeAnyWinnerServes() {
    choice.choose(GROUPS, RETURNED, false);

    assertThat(orders)
        .containsSubsequence(
            "LOSE c0",
            "LOSE c1",
            "WRITE_OUT c1",
            "RESUME a0",
            "GIVE_WAY c0",
            "RESUME b1",
            "GIVE_WAY c1");
  }

  @Test
  void aWinnerThatServesIsResumedToo_sinceTheLosersWorkIsLost() {
    choice.choose(GROUPS, List.of("c"), false);

    assertThat(orders)
        .containsExactly(
            "LOSE a0",
            "LOSE b1",
            "WRITE_OUT b1",
            "HALT c0",
            "HALT a0",
            "RESUME c0",
            "GIVE_WAY a0",
            "HALT c1",
            "HALT b1",
            "RESUME c1",
            "GIVE_WAY b1");
  }

  @Test
  void nothingStopsUnlessEveryGroupHasAWinner() {
    assertThatThrownBy(() -> choice.choose(GROUPS, List.of("a"), false))
        .hasMessageContaining("shop/0: a shows no log");

    assertThat(orders).isEmpty();
  }

  private static Fork fork(String returned) {
    var census = new Census();
    var histories = new HashMap<String, LogHistory>();
    var last = new Position(1, 1);
    for (String node : List.of(returned, "c")) {
      long lineage = node.equals("c") ? 1 : 0;
      LogStatus.Disk disk = lineage == 0 ? LogStatus.Disk.SUPERSEDED : LogStatus.Disk.CURRENT;
      census.add(
          new LogStatus(
              node,
              lineage,
              1,
              "c",
              last,
              1,
              disk,
              List.of(node),
              false,
              false,
              true,
              false,
              List.of()));
      histories.put(node, new LogHistory(lineage, last, List.of()));
    }
    return new Fork(census, histories);
  }
}
