package dev.unpick.connectors;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One connector, on a clock that stands still. */
final class Sender implements AutoCloseable {
  static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  private final Connectors connectors;
  private long deadlineMicros = NOW.plusSeconds(10).toEpochMilli() * 1000;

  Sender(ConnectorConfig config) {
    this(config, "s3");
  }

  Sender(ConnectorConfig config, String secret) {
    connectors =
        Connectors.open(Map.of("out", config), Map.of("SECRET", secret), InstantSource.fixed(NOW));
  }

  Sender late() {
    deadlineMicros = NOW.minusSeconds(1).toEpochMilli() * 1000;
    return this;
  }

  static Attempt of(
      Attempt.Verb verb, String reference, Object payload, long deadlineMicros, String... amends) {
    return new Attempt(
        EffectId.parse("1-5:it"),
        1,
        verb,
        new Attempt.Outside("out"),
        "thing",
        "k1",
        reference,
        Json.write(payload),
        List.of(amends),
        deadlineMicros,
        Attempt.Turn.LIVE);
  }

  Outcome attempt(Attempt.Verb verb, String reference, Object payload, String... amends) {
    Attempt attempt = of(verb, reference, payload, deadlineMicros, amends);
    var outcome = new CompletableFuture<Outcome>();
    connectors.dispatch(attempt, report -> outcome.complete(report.outcome()));
    return outcome.join();
  }

  @Override
  public void close() {
    connectors.close();
  }
}
