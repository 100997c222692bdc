package dev.unpick.replication;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The histories that a group's replicas hold. There is more than one if nodes that a resume left
 * out have come back, or folders that a restore has forgotten. Those two cases can look the same
 * and need opposite outcomes, so rank only decides which side stops first. An operator names the
 * winner.
 *
 * @param histories one for each log of the census, by node
 */
public record Fork(Census census, Map<String, LogHistory> histories) {

  /**
   * Replicas whose logs fit together.
   *
   * @param ownEntries those that no other side is known to have
   */
  public record Side(List<String> nodes, long lineage, boolean serves, long ownEntries) {}

  /** The highest rank comes first. */
  public List<Side> sides() {
    List<List<String>> sides = new ArrayList<>();
    for (String node : holders()) {
      sides.stream()
          .filter(side -> fitsAll(node, side))
          .findFirst()
          .ifPresentOrElse(side -> side.add(node), () -> sides.add(new ArrayList<>(List.of(node))));
    }
    return sides.stream().map(this::describe).toList();
  }

  /** Whether both have shown logs, and those do not fit together. */
  public boolean divides(String node, String other) {
    return holders().containsAll(List.of(node, other)) && !fitsAll(node, List.of(other));
  }

  /** Whether a resume would have the best log overwrite one of another history. */
  public boolean dividesSurvivors() {
    List<String> survivors = census.survivors();
    return survivors.stream().anyMatch(one -> survivors.stream().anyMatch(it -> divides(one, it)));
  }

  /** Whether a side that does not rule may have writes of its own. */
  public boolean needsChoice() {
    return holders().stream().anyMatch(node -> divides(node, ruler()) && needsChoiceFor(node));
  }

  /**
   * Whether a side that does not rule is known to have committed entries of its own. Then either
   * choice drops acknowledged writes, and the ruling side must take no more.
   */
  public boolean isContested() {
    List<LogStatus> rivals =
        census.logs().stream()
            .filter(log -> divides(log.node(), ruler()) && needsChoiceFor(log.node()))
            .toList();
    return rivals.stream().anyMatch(log -> hasCommittedItsOwn(log, rivals));
  }

  private boolean hasCommittedItsOwn(LogStatus log, List<LogStatus> rivals) {
    LogHistory own = history(log.node());
    long shared = own.last().index() - own.entriesBeyond(history(ruler()));
    long holders =
        rivals.stream()
            .filter(it -> log.members().contains(it.node()) && !divides(it.node(), log.node()))
            .count();
    return (log.appliedIndex() > shared && !LogHistory.predatesReigns(own.reigns()))
        || own.reigns().stream().anyMatch(it -> it.start().index() > shared)
        || holders > log.members().size() / 2;
  }

  /** Whether there are several sides, and emptying that replica could lose a write. */
  public boolean needsChoiceFor(String node) {
    List<String> holders = holders();
    if (!holders.contains(node) || fitsAll(node, holders)) {
      return false;
    }
    LogHistory ruling = history(ruler());
    return history(node).fits(ruling) || history(node).entriesBeyond(ruling) > 0;
  }

  /**
   * The replicas that have to give up their logs if that node's history is kept.
   *
   * @throws IllegalArgumentException if naming that node settles nothing
   */
  public List<String> losersTo(String winner) {
    List<String> holders = holders();
    if (!holders.contains(winner)) {
      throw new IllegalArgumentException(
          "%s shows no log of this group. These do: %s".formatted(winner, holders));
    }
    List<String> kin = holders.stream().filter(it -> !divides(it, winner)).toList();
    if (kin.size() == holders.size()) {
      throw new IllegalArgumentException(
          "The replicas that answer have one history, so there is nothing to choose");
    }
    if (!kin.stream().allMatch(it -> fitsAll(it, kin))) {
      throw new IllegalArgumentException(
          winner + " has only what came before the fork. Name another node");
    }
    return holders.stream().filter(it -> !kin.contains(it)).toList();
  }

  /**
   * Whether the winner's side serves, and outranks the losers. If not, every replica has to {@link
   * ReplicatedLog#halt halt}, and the group to be resumed {@link #without} the losers.
   */
  public boolean outranksLosers(String winner) {
    List<String> losers = losersTo(winner);
    return leader().isPresent()
        && census.logs().stream()
            .allMatch(
                log ->
                    losers.contains(log.node())
                        ? log.lineage() < census.latestLineage()
                        : log.disk() != LogStatus.Disk.SUPERSEDED);
  }

  public Census without(List<String> losers) {
    var rest = new Census();
    census.logs().stream().filter(log -> !losers.contains(log.node())).forEach(rest::add);
    return rest;
  }

  /** Goes on from the best of the other logs, in a lineage and a term above the losers' too. */
  public Resumption resumptionWithout(List<String> losers, long partedMicros, long nowMillis) {
    Resumption order = without(losers).resumption(Math.max(nowMillis, census.latestLineage() + 1));
    return new Resumption(
        order.from(),
        order.lineage(),
        census.latestTerm(),
        order.last(),
        order.members(),
        order.survivors(),
        true,
        partedMicros);
  }

  /** The nodes whose logs are not blank, the best first. */
  public List<String> holders() {
    return census.logs().stream()
        .filter(log -> !log.blank())
        .sorted(Census.BY_WORTH.reversed())
        .map(LogStatus::node)
        .toList();
  }

  private Side describe(List<String> nodes) {
    LogHistory longest =
        nodes.stream().map(this::history).max(Comparator.comparing(LogHistory::last)).orElseThrow();
    return new Side(
        nodes.stream().sorted().toList(),
        longest.lineage(),
        census.logs().stream().anyMatch(log -> log.leads() && nodes.contains(log.node())),
        holders().stream()
            .filter(other -> !nodes.contains(other))
            .mapToLong(other -> longest.entriesBeyond(history(other)))
            .min()
            .orElse(longest.last().index()));
  }

  private String ruler() {
    return leader().orElseGet(census::best).node();
  }

  private Optional<LogStatus> leader() {
    return census.logs().stream()
        .filter(log -> log.leads() && log.lineage() == census.latestLineage())
        .findFirst();
  }

  private boolean fitsAll(String node, List<String> others) {
    return others.stream().allMatch(other -> history(node).fits(history(other)));
  }

  private LogHistory history(String node) {
    return requireNonNull(histories.get(node));
  }
}
