package dev.unpick.lab.standin;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Both stand-ins with no sockets, for loading history on a simulated clock. It writes the logs that
 * {@link StandIns} goes on from. Thread-safe.
 */
public final class DirectStandIns implements AutoCloseable {
  private final ReceiverLog mailLog;
  private final ReceiverLog carrierLog;
  private final Carrier carrier;

  public DirectStandIns(Path folder, Quirks quirks) throws IOException {
    mailLog = new ReceiverLog(folder.resolve(ReceiverLog.MAIL));
    carrierLog = new ReceiverLog(folder.resolve(ReceiverLog.CARRIER));
    carrier = new Carrier(quirks, carrierLog);
    ReceiverLog.read(folder.resolve(ReceiverLog.CARRIER), carrier::remember);
  }

  /** Answers an attempt for the connector {@code mail}, or else as the carrier. */
  public OutboxCommand.Attempted answer(Attempt attempt, long nowMicros) {
    Received request = Received.of(attempt, nowMicros);
    if (attempt.target().equals(new Attempt.Outside("mail"))) {
      mailLog.accept(request);
      return attempt.ended(Outcome.done(""));
    }
    return attempt.ended(carrier.handle(request));
  }

  @Override
  public void close() throws IOException {
    try (mailLog) {
      carrierLog.close();
    }
  }
}
