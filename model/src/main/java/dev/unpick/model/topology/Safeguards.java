package dev.unpick.model.topology;

import dev.unpick.model.api.ApprovalPolicy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the coordinator enforces. Each node has a cluster file of its own, and any node
 * may come to lead, so the strictest of them all hold.
 */
public record Safeguards(ApprovalPolicy approvals, long retentionMicros) {
  public static Safeguards of(ApprovalPolicy approvals, Duration retention) {
    return new Safeguards(approvals, TimeUnit.MICROSECONDS.convert(retention));
  }

  public Safeguards stricterOf(@Nullable Safeguards other) {
    return other == null
        ? this
        : new Safeguards(
            approvals.lowerOf(other.approvals), Math.max(retentionMicros, other.retentionMicros));
  }
}
