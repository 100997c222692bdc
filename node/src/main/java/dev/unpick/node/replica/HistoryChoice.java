package dev.unpick.node.replica;

import dev.unpick.model.Catalog;
import dev.unpick.node.replica.AdminMessages.Order;
import dev.unpick.node.replica.AdminMessages.Verb;
import dev.unpick.replication.Fork;
import dev.unpick.replication.Resumption;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps one side's history in every group that has several. They are settled together, since a
 * winner takes what another group's losers tell it for work that it has lost, and does that again.
 */
final class HistoryChoice {
  private final IntFunction<CompletableFuture<Fork>> survey;
  private final BiFunction<List<String>, Order, List<AdminMessages.Result>> nodes;
  private final InstantSource clock;

  private record Forked(int group, Fork fork, String winner, List<String> losers) {}

  /**
   * @param nodes waits for each node to obey, and throws if one does not
   */
  HistoryChoice(
      IntFunction<CompletableFuture<Fork>> survey,
      BiFunction<List<String>, Order, List<AdminMessages.Result>> nodes,
      InstantSource clock) {
    this.survey = survey;
    this.nodes = nodes;
    this.clock = clock;
  }

  /**
   * It changes nothing unless each group has a winner, and drops no action that is not written out.
   *
   * @param groups their names, by number
   * @param winners in each group, the first of these that has a log wins
   */
  Choice choose(List<String> groups, List<String> winners, boolean dryRun) {
    List<CompletableFuture<Fork>> forks =
        IntStream.range(0, groups.size()).mapToObj(survey).toList();
    var choices = new ArrayList<Forked>();
    for (int group = 0; group < forks.size(); group++) {
      Fork fork = forks.get(group).join();
      if (fork.sides().size() > 1) {
        String winner =
            winners.stream()
                .filter(fork.holders()::contains)
                .findFirst()
                .orElse(winners.getFirst());
        try {
          choices.add(new Forked(group, fork, winner, fork.losersTo(winner)));
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(groups.get(group) + ": " + e.getMessage(), e);
        }
      }
    }
    if (!dryRun) {
      choices.forEach(it -> tell(it.losers, new Order(it.group, Verb.LOSE)));
    }
    List<Choice.Dropped> dropped = choices.stream().flatMap(this::writeOut).toList();
    if (!dryRun) {
      // Those go last that keep the others' replicas from giving way by themselves.
      choices.stream()
          .sorted(Comparator.comparing(it -> it.fork.needsChoice()))
          .forEachOrdered(it -> settle(it.group, it.winner, partedMicros(it.group, dropped)));
    }
    return new Choice(choices.stream().map(Forked::group).toList(), dropped);
  }

  /** The winning side's best log has all that it will go on with. */
  private Stream<Choice.Dropped> writeOut(Forked forked) {
    if (forked.group == Catalog.COORDINATOR) {
      return Stream.empty();
    }
    List<String> best = List.of(forked.fork.without(forked.losers).best().node());
    return nodes
        .apply(forked.losers, new Order(forked.group, Verb.WRITE_OUT, best, null, 0))
        .stream()
        .map(result -> Objects.requireNonNull(result.dropped()));
  }

  /** The losers may have sent outside effects at any time since, also while the winner served. */
  private long partedMicros(int group, List<Choice.Dropped> dropped) {
    if (group == Catalog.COORDINATOR) {
      return clock.millis() * 1000; // It has no actions, but must not take the losers' pages.
    }
    return dropped.stream()
        .filter(it -> it.group() == group)
        .mapToLong(Choice.Dropped::sinceMicros)
        .min()
        .orElse(0);
  }

  private void tell(List<String> some, Order order) {
    var _ = nodes.apply(some, order);
  }

  /** The losers give way last, so that an order which is cut short leaves the choice open. */
  private void settle(int group, String winner, long partedMicros) {
    Fork fork = survey.apply(group).join();
    long lineage = fork.census().latestLineage();
    // A winner that serves must learn of this loss too: the losers may have run until now.
    if (!fork.outranksLosers(winner) || fork.needsChoice()) {
      tell(fork.holders(), new Order(group, Verb.HALT, lineage));
      fork = survey.apply(group).join();
      List<String> losers = fork.losersTo(winner);
      Resumption resumption = fork.resumptionWithout(losers, partedMicros, clock.millis());
      tell(fork.without(losers).survivors(), new Order(group, resumption));
      lineage = resumption.lineage();
    }
    tell(fork.losersTo(winner), new Order(group, Verb.GIVE_WAY, lineage));
  }
}
