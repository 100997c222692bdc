package dev.unpick.cli.access;

import dev.unpick.client.wire.Orders;
import dev.unpick.model.view.TimeRange;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A range of time, open at either end. */
public final class RangeOptions {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "From this time (2027-01-05T02:00Z), or this long ago (6h).")
  private @Nullable Instant since;

  @Option(names = "--until", paramLabel = "TIME", description = "Before this time.")
  private @Nullable Instant until;

  public TimeRange range() {
    return new TimeRange(
        since == null
            ? TimeRange.ALL.sinceMicros()
            : ChronoUnit.MICROS.between(Instant.EPOCH, since),
        until == null
            ? TimeRange.ALL.untilMicros()
            : ChronoUnit.MICROS.between(Instant.EPOCH, until));
  }

  public Orders.Patch patch(QualifiedName handler, int from, int to, String reason) {
    return new Orders.Patch(
        handler.service(),
        handler.name(),
        from,
        to,
        Objects.toString(since, null),
        Objects.toString(until, null),
        reason);
  }

  public Orders.Target target(String principal) {
    return new Orders.Target(
        principal, Objects.toString(since, null), Objects.toString(until, null));
  }
}
