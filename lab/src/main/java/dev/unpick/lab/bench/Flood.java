package dev.unpick.lab.bench;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;

/**
 * A runaway agent with a client of its own. It writes to the rows that everybody uses, as fast as
 * it is answered, and repeats what is refused.
 */
final class Flood implements AutoCloseable {
  private static final String PRINCIPAL = "runaway-agent";
  private static final int MOST_RATE = 1_000_000;
  private static final int OPEN_REQUESTS = 32_768;
  private static final int CORES_PER_THREAD = 8;

  private final ClientGateway gateway;
  private final LoadGenerator sender;

  Flood(Testbed bed, Firm firm, Acknowledgements acknowledgements) {
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD);
    gateway = bed.gateway(threads);
    long now = Span.nowMicros();
    Schedule writes = new Everyday(firm, "flood").plainWrites(MOST_RATE, now);
    Schedule own =
        (from, to, sink) ->
            writes.between(
                from,
                to,
                (due, task) -> sink.accept(due, new Task(PRINCIPAL, null, task.write(), false)));
    sender = new LoadGenerator(gateway, acknowledgements, OPEN_REQUESTS).start(own, now, threads);
  }

  /** Of those that were saved. */
  long writesPerSecond(Span span) {
    return sender.latencies().writesPerSecond(span);
  }

  /** Waits for the answers to what it has sent. */
  @Override
  public void close() {
    try (gateway) {
      sender.abandon();
      sender.close();
    }
  }
}
