package dev.unpick.node.replica;

import dev.unpick.node.replica.Admin.Order;
import dev.unpick.node.replica.Admin.Verb;
import dev.unpick.replication.Fork;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Resumption;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Keeps one side's history in every group that has several. They are settled together, since a
 * winner takes what another group's losers tell it for work that it has lost, and does that again.
 */
final class HistoryChoice {
  private final IntFunction<CompletableFuture<Fork>> survey;
  private final BiConsumer<List<String>, Order> tell;
  private final InstantSource clock;

  private record Choice(int group, Fork fork, String winner, List<String> losers) {
    List<String> losersAtWork() {
      return fork.census().logs().stream()
          .filter(log -> losers.contains(log.node()) && log.disk() != LogStatus.Disk.SUPERSEDED)
          .map(LogStatus::node)
          .toList();
    }
  }

  /**
   * @param tell waits for each node to obey, and throws if one does not
   */
  HistoryChoice(
      IntFunction<CompletableFuture<Fork>> survey,
      BiConsumer<List<String>, Order> tell,
      InstantSource clock) {
    this.survey = survey;
    this.tell = tell;
    this.clock = clock;
  }

  /**
   * Returns the groups that it has settled. It changes nothing unless each has a winner.
   *
   * @param groups their names, by number
   * @param winners in each group, the first of these that has a log wins
   */
  List<Integer> choose(List<String> groups, List<String> winners) {
    List<CompletableFuture<Fork>> forks =
        IntStream.range(0, groups.size()).mapToObj(survey).toList();
    var choices = new ArrayList<Choice>();
    for (int group = 0; group < forks.size(); group++) {
      Fork fork = forks.get(group).join();
      if (fork.sides().size() > 1) {
        String winner =
            winners.stream()
                .filter(fork.holders()::contains)
                .findFirst()
                .orElse(winners.getFirst());
        try {
          choices.add(new Choice(group, fork, winner, fork.losersTo(winner)));
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(groups.get(group) + ": " + e.getMessage(), e);
        }
      }
    }
    choices.forEach(it -> tell.accept(it.losersAtWork(), new Order(it.group, Verb.HALT)));
    // Those go last that keep the others' replicas from giving way by themselves.
    choices.stream()
        .sorted(Comparator.comparing(it -> it.fork.needsChoice()))
        .forEachOrdered(it -> settle(it.group, it.winner));
    return choices.stream().map(Choice::group).toList();
  }

  /** The losers give way last, so that an order which is cut short leaves the choice open. */
  private void settle(int group, String winner) {
    Fork fork = survey.apply(group).join();
    long lineage = fork.census().latestLineage();
    // A winner that serves must learn of this loss too: the losers may have run until now.
    if (!fork.outranksLosers(winner) || fork.needsChoice()) {
      tell.accept(fork.holders(), new Order(group, Verb.HALT));
      fork = survey.apply(group).join();
      List<String> losers = fork.losersTo(winner);
      Resumption resumption = fork.resumptionWithout(losers, clock.millis());
      tell.accept(fork.without(losers).survivors(), new Order(group, resumption));
      lineage = resumption.lineage();
    }
    tell.accept(fork.losersTo(winner), new Order(group, Verb.GIVE_WAY, null, null, lineage));
  }
}
