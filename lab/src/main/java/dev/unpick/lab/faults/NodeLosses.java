package dev.unpick.lab.faults;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Enums;
import dev.unpick.model.Json;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Takes one node away after another, until the cluster moves its replicas by itself, and has a
 * second fault hit that move. The node then returns, often in mid-move, with its own disk, an empty
 * one or an old one. Only one disk is lost at a time, so no write may be.
 */
final class NodeLosses {
  static final int SPARE_NODES = 3;
  static final int GRACE_SECONDS = 3;

  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String REASON = "A fault run";

  private enum Loss {
    KILL,
    POWER_CUT,
    PAUSE,
    PARTITION,
    DRAIN,
    WIPED_DISK,
    OLD_DISK
  }

  private final Testbed bed;
  private final NodeApi api;
  private final Machines machines;
  private final Health health;
  private final Logbook logbook;
  private final BiConsumer<String, String> counter;
  private final SplittableRandom random;
  private final Map<NodeSpec, Path> oldDisks = new HashMap<>();
  private final Set<NodeSpec> cutOff = new HashSet<>();
  private long movesHit;

  /** The counter takes each fault's kind and description. */
  NodeLosses(
      Testbed bed,
      NodeApi api,
      Machines machines,
      Health health,
      Logbook logbook,
      BiConsumer<String, String> counter,
      SplittableRandom random) {
    this.bed = bed;
    this.api = api;
    this.machines = machines;
    this.health = health;
    this.logbook = logbook;
    this.counter = counter;
    this.random = random;
  }

  /** In the end it holds each group where it is, so that the checks find the stores at rest. */
  void run(Span span, Figures figures) throws IOException {
    while (Span.nowMicros() < span.toMicros()) {
      loseOne();
      if (logbook.count(Violation.HANGS) > 0) {
        return;
      }
    }
    figures.put("moves_hit", movesHit);
    List<GroupSpec> groups =
        status().groups().stream()
            .map(
                it ->
                    new GroupSpec(
                        it.number(),
                        it.name(),
                        it.replicas().stream()
                            .limit(replicasEach())
                            .map(bed.cluster()::nodeOrThrow)
                            .toList()))
            .toList();
    machines.topology().place(groups);
  }

  private void loseOne() throws IOException {
    NodeSpec victim =
        bed.cluster()
            .nodeOrThrow(Loops.pick(Loops.pick(status().groups(), random).replicas(), random));
    Loss loss = draw(victim, true);
    Loops.Step comeBack = begin(loss, victim, "lasting-");
    await(
        "No replica has left " + victim.name(),
        () -> isEmpty(victim) || !movesOff(victim).isEmpty());
    List<NodeList.Move> moves = movesOff(victim);
    boolean awaitsHealing = random.nextBoolean();
    if (!moves.isEmpty() && random.nextInt(3) > 0) {
      Loss second = hit(Loops.pick(moves, random), victim, !losesDisk(loss));
      movesHit += moves.size();
      // A replica without its disk may need the victim's word.
      awaitsHealing &= !losesDisk(second);
    }
    if (awaitsHealing) {
      await(victim.name() + " has not been replaced", () -> isEmpty(victim));
    }
    logbook.note(victim.name() + " returns");
    comeBack.run();
    if (await("The cluster has not recovered", this::isWhole)) {
      health.endOutage(bed.cluster().groups());
    }
  }

  /** Hits the move's newcomer, or one of the replicas that stay. */
  private Loss hit(NodeList.Move move, NodeSpec victim, boolean mayLoseDisk) throws IOException {
    List<String> staying =
        status().groups().stream()
            .filter(it -> it.name().equals(move.group()))
            .flatMap(it -> it.replicas().stream())
            .filter(it -> !it.equals(victim.name()))
            .toList();
    NodeSpec node =
        bed.cluster().nodeOrThrow(Loops.pick(random.nextBoolean() ? move.to() : staying, random));
    Loss loss = draw(node, mayLoseDisk);
    health.beginOutage(bed.cluster().groups());
    Loops.sleep(Duration.ofMillis(random.nextInt(1000)));
    Loops.Step end = begin(loss, node, "mid-move-");
    Loops.sleep(Duration.ofMillis(random.nextInt(200, 2000 * GRACE_SECONDS)));
    end.run();
    return loss;
  }

  private Loss draw(NodeSpec node, boolean mayLoseDisk) {
    return mayLoseDisk && oldDisks.containsKey(node) && random.nextBoolean()
        ? Loss.OLD_DISK
        : Loops.pick(
            Stream.of(Loss.values())
                .filter(it -> it != Loss.OLD_DISK && (mayLoseDisk || !losesDisk(it)))
                .toList(),
            random);
  }

  /** After a power cut a disk is whole, but cannot prove that. */
  private static boolean losesDisk(Loss loss) {
    return loss == Loss.WIPED_DISK || loss == Loss.OLD_DISK || loss == Loss.POWER_CUT;
  }

  /** Returns what ends it. */
  private Loops.Step begin(Loss loss, NodeSpec node, String prefix) throws IOException {
    String kind = prefix + Enums.word(loss);
    counter.accept(kind, kind + " at " + node.name());
    switch (loss) {
      case PAUSE -> {
        machines.process(node).pause();
        return machines.process(node)::resume;
      }
      case PARTITION -> {
        cut(node, true);
        return () -> cut(node, false);
      }
      case DRAIN -> {
        order("drain", node);
        return () -> order("undrain", node);
      }
      case KILL -> {
        machines.kill(node);
        if (!oldDisks.containsKey(node)) {
          oldDisks.put(node, Disks.copy(node.data()));
        }
      }
      case POWER_CUT -> machines.cutPower(List.of(node), random);
      case WIPED_DISK -> {
        machines.forget(node);
        PathUtils.deleteDirectory(node.data());
      }
      case OLD_DISK -> {
        machines.kill(node);
        Disks.restore(node.data(), requireNonNull(oldDisks.remove(node)));
      }
    }
    return () -> machines.start(node);
  }

  private void cut(NodeSpec node, boolean isCut) {
    for (NodeSpec other : bed.cluster().nodes()) {
      boolean stays = isCut || cutOff.contains(other);
      machines.network().wire(node, other).setCut(stays);
      machines.network().wire(other, node).setCut(stays);
    }
    var _ = isCut ? cutOff.add(node) : cutOff.remove(node);
  }

  private void order(String verb, NodeSpec node) {
    JsonNode body = Json.MAPPER.valueToTree(new Orders.Move(REASON));
    await(
        "The order to " + verb + " was never taken",
        () ->
            api.post(
                    reachable(), "/v1/nodes/" + node.name() + "/" + verb, bed.operatorToken(), body)
                .isOk());
  }

  private boolean isWhole() {
    ClusterStatus status = status();
    return status.allLed()
        && status.nodes().stream().allMatch(node -> node.traffic() != null)
        && status.groups().stream()
            .allMatch(it -> it.troubles().isEmpty() && it.replicas().size() == replicasEach());
  }

  private boolean isEmpty(NodeSpec node) {
    return nodes().node(node.name()).orElseThrow().replicas() == 0;
  }

  private List<NodeList.Move> movesOff(NodeSpec node) {
    return nodes().moves().stream().filter(it -> it.from().contains(node.name())).toList();
  }

  private boolean await(String otherwise, BooleanSupplier condition) {
    boolean met = Loops.await(condition, PATIENCE);
    if (!met) {
      logbook.violation(Violation.HANGS, otherwise + ": " + nodes() + " " + status().groups());
    }
    return met;
  }

  private int replicasEach() {
    return bed.cluster().groups().getFirst().replicas().size();
  }

  private ClusterStatus status() {
    return ask("/v1/status", ClusterStatus.class);
  }

  private NodeList nodes() {
    return ask("/v1/nodes", NodeList.class);
  }

  private <T> T ask(String path, Class<T> type) {
    var answers = new ArrayList<NodeApi.Answer>();
    if (!Loops.await(
        () ->
            answers.add(api.get(reachable(), path, bed.operatorToken()))
                && answers.getLast().isOk(),
        PATIENCE)) {
      throw new CommandFailure("No node answers " + path);
    }
    return Json.MAPPER.convertValue(answers.getLast().body(), type);
  }

  /** A node that is cut off still answers, with what it last knew. */
  private NodeSpec reachable() {
    return Loops.pick(
        bed.cluster().nodes().stream().filter(node -> !cutOff.contains(node)).toList(),
        ThreadLocalRandom.current());
  }
}
