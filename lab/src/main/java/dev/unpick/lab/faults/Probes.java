package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.sdk.Field;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Register} in each partition, written without pause and read through every replica. */
final class Probes {
  private static final Duration PAUSE_PER_PARTITION = Duration.ofMillis(10);
  private static final long BLOCK_PAUSES = 5;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** Several elections, and a time-out at each replica that does not answer. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(20);

  record Probe(GroupSpec group, Field<?> field, String key, Register register) {
    ObjectNode request() {
      return Json.MAPPER
          .createObjectNode()
          .put("service", field.table().service())
          .put("table", field.table().name())
          .put("key", key);
    }
  }

  private final NodeApi api;
  private final Health health;
  private final Logbook logbook;
  private final String token;
  private final List<Probe> probes;
  private final LongAdder blockedWrites = new LongAdder();
  private final LongAdder reads = new LongAdder();
  private final LongAccumulator longestWaitMicros = new LongAccumulator(Math::max, 0);

  Probes(Testbed bed, NodeApi api, Health health, Logbook logbook) {
    this.api = api;
    this.health = health;
    this.logbook = logbook;
    this.token = bed.token("probe");
    this.probes =
        bed.cluster().groups().stream()
            .skip(1)
            .map(group -> probe(group, bed.catalog().ofPartition(group.number())))
            .toList();
  }

  List<Probe> in(String service) {
    return probes.stream()
        .filter(probe -> probe.field().table().service().equals(service))
        .toList();
  }

  /** For each of these groups, a text field that takes any value. */
  List<Field<?>> fields(Predicate<GroupSpec> wanted) {
    return probes.stream()
        .filter(probe -> wanted.test(probe.group()))
        .<Field<?>>map(Probe::field)
        .toList();
  }

  /** Stalls can be judged only by a run that knows its own outages and moves. */
  void start(Loops loops, Predicate<GroupSpec> wanted, @Nullable Topology topology) {
    Duration pause = PAUSE_PER_PARTITION.multipliedBy(probes.size());
    for (Probe probe : probes) {
      if (wanted.test(probe.group())) {
        loops.start(pause, () -> write(probe, loops, topology));
        // A node that has lost its replica to a move is still asked.
        probe.group().replicas().forEach(node -> loops.start(pause, () -> read(probe, node)));
      }
    }
  }

  /** Has a revoked agent write to each partition, a new one too, through each of its nodes. */
  void tryBlocks(Loops loops, Supplier<Optional<String>> blockedToken) {
    Duration pause = PAUSE_PER_PARTITION.multipliedBy(BLOCK_PAUSES * probes.size());
    for (Probe probe : probes) {
      loops.start(pause, () -> blockedToken.get().ifPresent(blocked -> tryBlock(probe, blocked)));
    }
  }

  void report(Figures figures) {
    figures
        .put("checked_reads", reads.sum())
        .put("checked_blocks", blockedWrites.sum())
        .put("longest_write_wait_ms", longestWaitMicros.get() / 1000);
  }

  /** Tries the replicas in turn under one key, until one acknowledges. */
  private void write(Probe probe, Loops loops, @Nullable Topology topology) {
    long value = probe.register().beginWrite();
    ObjectNode body = probe.request().put("idempotencyKey", probe.key() + "." + value);
    body.putObject("fields").put(probe.field().name(), Long.toString(value));
    long start = Span.nowMicros();
    boolean stalled = false;
    for (long turn = value; !loops.isStopping(); turn++) {
      List<NodeSpec> replicas =
          topology == null ? probe.group().replicas() : topology.replicasOf(probe.group());
      NodeSpec node = replicas.get((int) (turn % replicas.size()));
      NodeApi.Answer answer = api.post(node, value == 1 ? "/v1/insert" : "/v1/set", token, body);
      Span owed = Span.since(Math.max(start, health.availableSinceMicros(probe.group())));
      longestWaitMicros.accumulate(owed.micros());
      if (answer.isOk()) {
        probe.register().acknowledge(value);
        return;
      } else if (answer.isFinalRefusal()) {
        logbook.violation(
            Violation.WRONG_REFUSALS, node.name() + " gave " + answer + " to " + body);
      } else if (topology != null && !stalled && owed.seconds() > STALL_LIMIT.toSeconds()) {
        stalled = true;
        logbook.violation(Violation.STALLED_WRITES, probe.group().name() + " gave " + answer);
      }
      Loops.sleep(RETRY_PAUSE);
    }
  }

  private void tryBlock(Probe probe, String blocked) {
    for (NodeSpec node : probe.group().replicas()) {
      ObjectNode body = probe.request().put("key", probe.key() + "/" + UUID.randomUUID());
      body.putObject("fields");
      NodeApi.Answer answer = api.post(node, "/v1/insert", blocked, body);
      if (answer.isOk()) {
        logbook.violation(Violation.WRITES_WHILE_BLOCKED, node.name() + " saved " + body);
      } else if (answer.body().path("type").asText().endsWith(":revoked")) {
        blockedWrites.increment();
      }
    }
  }

  private void read(Probe probe, NodeSpec node) {
    long least = probe.register().beginRead();
    NodeApi.Answer answer = api.post(node, "/v1/get", token, probe.request());
    if (answer.isOk()) {
      reads.increment();
      long value = answer.body().path("fields").path(probe.field().name()).asLong();
      if (!probe.register().endRead(least, value)) {
        logbook.violation(
            Violation.NONLINEARIZABLE_READS,
            "%s read %s from %s, after %s was certain"
                .formatted(node.name(), value, probe.group().name(), least));
      }
    }
  }

  private static Probe probe(GroupSpec group, Deployment service) {
    Field<?> text =
        service.service().tables().stream()
            .flatMap(table -> table.fields().stream())
            .filter(field -> field.type() == Field.Type.TEXT)
            .findFirst()
            .orElseThrow();
    String key =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "probe-" + number)
            .filter(candidate -> service.partitionOf(candidate) == group.number())
            .findFirst()
            .orElseThrow();
    return new Probe(group, text, key, new Register());
  }
}
