package dev.unpick.lab.bench;

import dev.unpick.lab.faults.NodeApi;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.OptionalDouble;

/** Reads the metrics of a testbed's nodes. */
final class NodeMetrics implements AutoCloseable {
  private final Testbed bed;
  private final NodeApi api;

  /** One node's metrics at one moment. */
  record Page(String text) {
    OptionalDouble find(String name) {
      return text.lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
          .findFirst();
    }

    double get(String name) {
      return find(name)
          .orElseThrow(() -> new CommandFailure("A node's metrics lack " + name + "."));
    }
  }

  NodeMetrics(Testbed bed) {
    this.bed = bed;
    try {
      api = new NodeApi(bed.cluster());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether any node is still warming its repair code up, as none is after a few minutes. */
  static boolean anyDrills(Testbed bed) {
    try (var metrics = new NodeMetrics(bed)) {
      return bed.cluster().nodes().stream()
          .anyMatch(node -> metrics.of(node).find("unpick_drilling").orElse(0) > 0);
    }
  }

  Page of(NodeSpec node) {
    long deadline = Span.starting(Span.nowMicros(), Access.CONNECT_PATIENCE).toMicros();
    while (Span.nowMicros() < deadline) {
      String text = api.text(node, "/metrics", bed.operatorToken());
      if (text != null) {
        return new Page(text);
      }
      LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), Duration.ofMillis(100)).toMicros());
    }
    throw new CommandFailure(node.name() + " does not give its metrics.");
  }

  @Override
  public void close() {
    api.close();
  }
}
