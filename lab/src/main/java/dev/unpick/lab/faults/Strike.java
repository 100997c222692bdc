package dev.unpick.lab.faults;

import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.GroupsConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * One fault at one replica.
 *
 * @param length for how long the fault lasts
 */
record Strike(
    Machines machines,
    Health health,
    Logbook logbook,
    RandomGenerator random,
    GroupSpec group,
    NodeSpec victim,
    Duration length) {
  /** Long enough for an election, and for writes to be acknowledged after it. */
  private static final Duration ELECTION = Duration.ofSeconds(3);

  private static final Wire.Quality TERRIBLE = new Wire.Quality(Duration.ofMillis(50), 30);
  private static final int REFILL_MILLIS = 1500;
  private static final List<Duration> JUMPS =
      List.of(Duration.ofMinutes(2), Duration.ofHours(2), Duration.ofDays(40));
  private static final int MOST_SKEW_SECONDS = 20;

  void kill() {
    machines.kill(victim);
    Loops.sleep(random.nextBoolean() ? Duration.ZERO : length);
    machines.start(victim);
  }

  void pause() {
    machines.process(victim).pause();
    Loops.sleep(length);
    machines.process(victim).resume();
  }

  void restart() {
    machines.stop(victim);
    machines.start(victim);
  }

  /** One replica after another, each once the group is whole again. */
  void restartInTurn() {
    List<GroupSpec> hit = victimsGroups();
    for (NodeSpec node : group.replicas()) {
      machines.stop(node);
      machines.start(node);
      // A group that is being added cannot begin until the last of its nodes knows of it.
      if (!health.awaitWhole(
          hit.stream().filter(one -> one.equals(group) || !Topology.isLate(one)).toList())) {
        return;
      }
    }
  }

  void cutPower() throws IOException {
    machines.cutPower(List.of(victim), random);
    Loops.sleep(length);
    machines.start(victim);
  }

  void partition() {
    cut(wiresBetween(victim, others()));
  }

  void partitionOneWay() {
    boolean deaf = random.nextBoolean();
    logbook.note(victim.name() + (deaf ? " hears nobody" : " is heard by nobody"));
    Network network = machines.network();
    cut(
        others().stream()
            .map(other -> deaf ? network.wire(other, victim) : network.wire(victim, other))
            .toList());
  }

  /** Both ends still reach the third replica. */
  void breakOneLink() {
    cut(wiresBetween(victim, List.of(Loops.pick(others(), random))));
  }

  /** Half the time it loses power while it is being refilled. */
  void wipe() throws IOException {
    beginRefill();
    if (random.nextBoolean()) {
      machines.cutPower(List.of(victim), random);
      machines.start(victim);
    }
  }

  /** Wipes the victim, and refills it over links that keep breaking, so that leaders change. */
  void troubleRefill() throws IOException {
    beginRefill();
    NodeSpec leader = health.leaderOf(group);
    List<NodeSpec> rest = group.replicas().stream().filter(node -> !node.equals(leader)).toList();
    degrade(wiresBetween(leader, rest), TERRIBLE, length.plus(ELECTION));
  }

  /**
   * The worst moment for an old disk. Writes reach only a bare majority, with the victim in it. The
   * victim then forgets them, and wakes to find only the replicas that never had them. If those
   * elect a leader, the writes are lost.
   */
  void rollBack() throws IOException {
    int half = others().size() / 2;
    List<NodeSpec> behind = others().subList(0, half);
    List<NodeSpec> keepers = others().subList(half, others().size());
    machines.kill(victim);
    Path old = Disks.copy(victim.data());
    machines.start(victim);
    health.awaitWhole(List.of(group));
    List<Wire> toBehind =
        Stream.concat(Stream.of(victim), keepers.stream())
            .flatMap(node -> wiresBetween(node, behind).stream())
            .toList();
    toBehind.forEach(wire -> wire.setCut(true));
    Loops.sleep(ELECTION);
    keepers.forEach(machines::kill);
    behind.forEach(machines::kill);
    if (random.nextBoolean()) {
      machines.kill(victim);
    } else {
      machines.forget(victim);
    }
    Disks.restore(victim.data(), old);
    toBehind.forEach(wire -> wire.setCut(false));
    behind.forEach(machines::start);
    machines.start(victim);
    behind.forEach(health::awaitAnswer);
    health.awaitAnswer(victim);
    Loops.sleep(ELECTION);
    keepers.forEach(machines::start);
  }

  /**
   * Damage that nothing reads stays unnoticed, and a later fault at another replica would then go
   * beyond the promises. So after serving for a while, the replica is wiped.
   */
  void corrupt() throws IOException {
    Path replica = GroupsConfig.replicaFolder(victim.data(), group.number());
    machines.kill(victim);
    logbook.note(Disks.corrupt(replica, random));
    machines.start(victim);
    if (health.awaitWhole(List.of(group))) {
      Loops.sleep(length);
      machines.kill(victim);
      PathUtils.deleteDirectory(replica);
      machines.start(victim);
    }
  }

  /** Half the time the node gets no warning from the figure for free space. */
  void fillDisk() throws IOException {
    machines.set(victim, Shim.Setting.REPORTS_NO_SPACE, random.nextInt(2));
    hold(Shim.Setting.REFUSES_WRITES, 1);
    machines.set(victim, Shim.Setting.REPORTS_NO_SPACE, 0);
  }

  void jumpClock() throws IOException {
    long seconds = Loops.pick(JUMPS, random).toSeconds();
    hold(Shim.Setting.CLOCK_OFFSET_SECONDS, random.nextBoolean() ? seconds : -seconds);
  }

  /** Small, since a node may start meanwhile, and the runbook asks for a set clock then. */
  void skewClock() throws IOException {
    hold(Shim.Setting.CLOCK_OFFSET_SECONDS, random.nextInt(-MOST_SKEW_SECONDS, MOST_SKEW_SECONDS));
  }

  void slowDisk() throws IOException {
    hold(Shim.Setting.SYNC_DELAY_MICROS, random.nextInt(10_000, 300_000));
  }

  void takeServiceDown() {
    group.replicas().forEach(machines::kill);
    Loops.sleep(length);
    group.replicas().forEach(machines::start);
  }

  void cutAllPower() throws IOException {
    machines.cutPower(group.replicas(), random);
    group.replicas().forEach(machines::start);
  }

  /** After a blackout the victim stays away, so the rest wait until an operator says it is gone. */
  void resumeWithout() throws IOException {
    machines.cutPower(group.replicas(), random);
    PathUtils.deleteDirectory(victim.data());
    others().forEach(machines::start);
    if (health.awaitResumed(victimsGroups(), victim)) {
      Loops.sleep(length);
      machines.start(victim);
    }
  }

  void degradeLinks() {
    var quality = new Wire.Quality(Duration.ofMillis(random.nextInt(80)), random.nextInt(10));
    degrade(wiresBetween(victim, others()), quality, length);
  }

  private static void degrade(List<Wire> wires, Wire.Quality quality, Duration length) {
    wires.forEach(wire -> wire.setQuality(quality));
    Loops.sleep(length);
    wires.forEach(wire -> wire.setQuality(Wire.Quality.GOOD));
  }

  private void beginRefill() throws IOException {
    machines.kill(victim);
    PathUtils.deleteDirectory(victim.data());
    machines.start(victim);
    health.awaitAnswer(victim);
    Loops.sleep(Duration.ofMillis(random.nextInt(REFILL_MILLIS)));
  }

  private void hold(Shim.Setting setting, long value) throws IOException {
    logbook.note(victim.name() + " has " + setting + " " + value);
    machines.set(victim, setting, value);
    Loops.sleep(length);
    machines.set(victim, setting, 0);
  }

  private void cut(List<Wire> wires) {
    wires.forEach(wire -> wire.setCut(true));
    Loops.sleep(length);
    wires.forEach(wire -> wire.setCut(false));
  }

  List<GroupSpec> victimsGroups() {
    return machines.topology().groups().stream()
        .filter(one -> one.replicas().contains(victim))
        .toList();
  }

  List<NodeSpec> others() {
    return group.replicas().stream().filter(node -> !node.equals(victim)).toList();
  }

  private List<Wire> wiresBetween(NodeSpec node, List<NodeSpec> others) {
    Network network = machines.network();
    return others.stream()
        .flatMap(other -> Stream.of(network.wire(node, other), network.wire(other, node)))
        .toList();
  }
}
