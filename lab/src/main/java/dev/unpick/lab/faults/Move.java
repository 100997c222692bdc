package dev.unpick.lab.faults;

import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Changes which nodes hold the victim's groups, as the runbook says, and later changes it back. */
final class Move {
  /** Nodes reread the cluster file each second. */
  private static final int MOST_MILLIS_BEFORE_KILL = 3000;

  private static final int SMALL_GROUP = 3;

  private final Strike strike;
  private final Machines machines;
  private final Topology topology;
  private final NodeSpec victim;
  private final List<GroupSpec> home;

  Move(Strike strike) {
    this.strike = strike;
    machines = strike.machines();
    topology = machines.topology();
    victim = strike.victim();
    home = strike.victimsGroups();
  }

  /** To a new node. Each way, half the time, the leader or the newcomer is killed meanwhile. */
  void move() throws IOException {
    NodeSpec spare = topology.newSpare(victim);
    if (shift(swapped(spare), List.of(spare), strike.random().nextBoolean())) {
      returnHome(List.of(victim), List.of(spare), strike.random().nextBoolean());
    }
  }

  /** The victim is gone with its disk before the move. */
  void replace() throws IOException {
    NodeSpec spare = topology.newSpare(victim);
    machines.forget(victim);
    PathUtils.deleteDirectory(victim.data());
    if (shift(swapped(spare), List.of(spare), false)) {
      returnHome(List.of(victim), List.of(spare), false);
    }
  }

  /** From three replicas to five, or from five to three. */
  void resize() throws IOException {
    List<NodeSpec> all = strike.group().replicas();
    if (all.size() == SMALL_GROUP) {
      List<NodeSpec> spares = List.of(topology.newSpare(victim), topology.newSpare(victim));
      if (shift(
          changed(old -> Stream.concat(spares.stream(), old.stream()).toList()), spares, false)) {
        returnHome(List.of(), spares, false);
      }
    } else {
      List<NodeSpec> leaving = List.of(victim, Loops.pick(strike.others(), strike.random()));
      if (shift(
          changed(old -> old.stream().filter(node -> !leaving.contains(node)).toList()),
          List.of(),
          false)) {
        returnHome(leaving, List.of(), false);
      }
    }
  }

  private void returnHome(List<NodeSpec> joining, List<NodeSpec> spares, boolean troubled)
      throws IOException {
    Loops.sleep(strike.length());
    if (shift(home, joining, troubled)) {
      for (NodeSpec spare : spares) {
        machines.retire(spare);
      }
    }
  }

  /** Returns false if the groups hang. */
  private boolean shift(List<GroupSpec> groups, List<NodeSpec> joining, boolean troubled)
      throws IOException {
    strike
        .logbook()
        .note("Moving %s to %s".formatted(groups.getFirst().name(), groups.getFirst().nodeNames()));
    topology.place(groups);
    joining.forEach(machines::start);
    var killing = new Loops();
    if (troubled) {
      NodeSpec hit =
          strike.random().nextBoolean()
              ? joining.getFirst()
              : strike.health().leaderOf(strike.group());
      Duration delay = Duration.ofMillis(strike.random().nextInt(MOST_MILLIS_BEFORE_KILL));
      killing.once(() -> killDuringMove(hit, joining.getFirst(), delay));
    }
    boolean moved = strike.health().awaitMoved(groups);
    killing.stop();
    return moved && strike.health().awaitWhole(groups);
  }

  private void killDuringMove(NodeSpec hit, NodeSpec newcomer, Duration delay) {
    strike.health().awaitAnswer(newcomer);
    Loops.sleep(delay);
    strike.logbook().note("Killing " + hit.name() + " during the move");
    machines.kill(hit);
    machines.start(hit);
  }

  private List<GroupSpec> swapped(NodeSpec spare) {
    return changed(old -> old.stream().map(node -> node.equals(victim) ? spare : node).toList());
  }

  private List<GroupSpec> changed(UnaryOperator<List<NodeSpec>> change) {
    return home.stream()
        .map(one -> new GroupSpec(one.number(), one.name(), change.apply(one.replicas())))
        .toList();
  }
}
