package dev.unpick.core.machine;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Catalog;
import org.jspecify.annotations.Nullable;

/** Decides when a partition reports, and leaves out a report that would say nothing new. */
final class ReportSender {
  private static final long NEWS_MICROS = 3_000;
  private static final long BOUNDING_MICROS = 10_000;
  private static final long BACKLOG_MICROS = 25_000;
  private static final long BUSY_MICROS = 100_000;
  private static final long QUIET_MICROS = 500_000;

  private final Outputs post;
  private final Repairs repairs;
  private final EffectGate gate;
  private @Nullable Sent last;
  private long gapMicros;
  private long sentAt;
  private boolean news = true;
  private boolean touched;

  /** The last report waits for something of the coordinator, and so is repeated whole. */
  private boolean asks;

  private record Sent(Report report, Lineage.Footing footing) {}

  ReportSender(Outputs post, Repairs repairs, EffectGate gate) {
    this.post = post;
    this.repairs = repairs;
    this.gate = gate;
  }

  /** Has the next report leave soon and whole, if the argument is true. */
  void hurry(boolean hasNews) {
    news |= hasNews;
  }

  /** See {@link Directive#reportGapMicros}. */
  void keepGap(long micros) {
    gapMicros = micros;
  }

  boolean isDue(long now) {
    return Math.abs(now - sentAt) >= Math.max(pauseMicros(), news && isAwaited() ? 0 : gapMicros);
  }

  /**
   * Whether the next report ends this partition's part in a round trip that the whole cluster waits
   * for. Those are few, so they need not keep the gap.
   */
  private boolean isAwaited() {
    return last == null
        || !last.footing
            .standing()
            .withoutOpenRepairs()
            .equals(repairs.standing().withoutOpenRepairs())
        || repairs.isThroughWithSeal();
  }

  private long pauseMicros() {
    if (news) {
      return NEWS_MICROS;
    }
    if (repairs.hasBacklog()) {
      return BACKLOG_MICROS;
    }
    if (repairs.isBounding()) {
      return BOUNDING_MICROS;
    }
    return touched || asks || gate.awaitsAnswer() ? BUSY_MICROS : QUIET_MICROS;
  }

  void send(Report report, Lineage.Footing footing, long now) {
    post.send(Catalog.COORDINATOR, frameOf(report, footing));
    if (gate.awaitsAnswer()) {
      post.send(Catalog.COORDINATOR, new Frame.Ping());
    }
    gate.reported();
    sentAt = now;
    news = false;
    asks = report.unanswered() > 0 || !report.followUps().isEmpty() || report.survey() != null;
    touched = !report.drafts().stream().allMatch(Report.Progress::isUntouched);
  }

  private Frame frameOf(Report report, Lineage.Footing footing) {
    if (last != null
        && !(news || asks || gate.awaitsAnswer())
        && report.repeats(last.report)
        && footing.equals(last.footing)) {
      last = new Sent(last.report.at(report.clock(), report.pinClock()), footing);
      return new Frame.Unchanged(last.report.version(), report.clock(), report.pinClock());
    }
    last = new Sent(report, footing);
    return new Frame.Control(
        ControlCodec.REPORT.encode(report), Lineage.Footing.CODEC.encode(footing));
  }
}
