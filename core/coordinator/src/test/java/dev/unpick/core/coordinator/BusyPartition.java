package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Digests;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Position;
import dev.unpick.model.api.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a partition that a repair keeps busy, so that thousands fit into a test. It drafts
 * for a fixed time, finding nothing in the first half, writes to its peers meanwhile, rests under
 * the seal, and then switches.
 */
final class BusyPartition {
  static final long DRAFTING_MICROS = 1_000_000;
  private static final long SWITCHING_MICROS = 200_000;

  /** One in a hundred takes this long, so that the end has a tail. */
  private static final long SLOW_SWITCHING_MICROS = 1_000_000;

  private static final ReviewStatus.Part NO_REVIEW = new ReviewStatus.Part(false, Version.NONE);
  private static final byte[] FOOTING =
      Lineage.Footing.CODEC.encode(
          new Lineage.Footing(
              Lineage.Stamp.NONE,
              Directive.Standing.NONE,
              0,
              0,
              HistoryLost.NONE,
              Directive.Standing.NONE,
              0,
              0,
              0));

  final int number;
  final List<BusyPartition> peers = new ArrayList<>();
  private final Map<Integer, Report.Sent> sent = new TreeMap<>();
  private final Map<Integer, Long> received = new TreeMap<>();
  private Directive.Standing standing = Directive.Standing.NONE;
  private Directive.@Nullable Drive drive;
  private int rulings;
  private long gapMicros;
  private long reports;
  private long reportedAt;
  private long begunAt;
  private boolean hasNews;

  // When it first refused writes for a seal, and when its keys had switched.
  long sealedAt;
  long switchedAt = Long.MAX_VALUE;

  BusyPartition(int number) {
    this.number = number;
  }

  void obey(Directive directive, long now) {
    hasNews |= !standing.equals(directive.standing());
    standing = directive.standing();
    gapMicros = directive.reportGapMicros();
    drive = directive.drafts().isEmpty() ? null : directive.drafts().getFirst();
    if (drive == null) {
      return;
    }
    if (drive.brief() != null && rulings == 0) {
      rulings = drive.brief().rulings();
      begunAt = now;
      hasNews = true;
    }
    drive
        .reported()
        .forEach(
            (peer, count) ->
                sent.computeIfPresent(
                    peer, (_, it) -> count < it.last() ? it : new Report.Sent(count, List.of())));
    if (drive.seal() > Directive.Drive.UNSEALED && sealedAt == 0) {
      sealedAt = now;
    }
    if (drive.seal() == Directive.Drive.FINAL) {
      switchedAt =
          Math.min(
              switchedAt, now + (number % 100 == 0 ? SLOW_SWITCHING_MICROS : SWITCHING_MICROS));
    }
  }

  /** Its next message, if one is due. */
  byte @Nullable [] report(long now) {
    boolean idle = drive == null || (now >= switchedAt && reportedAt >= switchedAt);
    long pause = drive == null ? 500_000 : idle ? 100_000 : 10_000;
    boolean awaited = hasNews || (now >= switchedAt && !idle);
    if (!awaited && now - reportedAt < Math.max(pause, gapMicros)) {
      return null;
    }
    reportedAt = now;
    Frame frame =
        idle && !hasNews && reports > 0
            ? new Frame.Unchanged(new Version(1, reports), now, now)
            : new Frame.Control(ControlCodec.REPORT.encode(whole(now)), FOOTING);
    hasNews = false;
    return Envelope.CODEC.encode(new Envelope(number, List.of(frame)));
  }

  private Report whole(long now) {
    return new Report(
        new Version(1, ++reports),
        now,
        standing.blockVersion(),
        standing.lastDone(),
        standing.released(),
        1,
        now,
        0,
        0,
        0,
        List.of(),
        drive == null ? List.of() : List.of(progress(drive, now)),
        List.of(),
        0,
        List.of(),
        List.of(),
        new ReviewStatus(0, NO_REVIEW, NO_REVIEW, 0, 0),
        null,
        null,
        Map.of(),
        false,
        Map.of(),
        MovePage.NONE,
        false,
        List.of(),
        false);
  }

  private Report.Progress progress(Directive.Drive drive, long now) {
    boolean drafting = now - begunAt < DRAFTING_MICROS;
    Position mark = Position.before(drafting ? now - 10 * DRAFTING_MICROS : now);
    if (drafting) {
      peers.forEach(peer -> writeTo(peer, mark));
    }
    Map<String, Tally.Actions> actions =
        now - begunAt < DRAFTING_MICROS / 2
            ? Map.of()
            : Map.of("buy", new Tally.Actions(0, reports, 0, 0L));
    return new Report.Progress(
        drive.epoch(),
        rulings,
        drive.applying(),
        now >= switchedAt ? Position.END : mark,
        sent,
        received,
        new Tally(actions, Map.of(), Map.of(), 0, 0, 0, 0L, null, null),
        false,
        drafting ? Directive.Drive.UNSEALED : drive.seal(),
        Set.of(),
        Outage.Stage.UNDECIDED,
        Digests.NONE);
  }

  private void writeTo(BusyPartition peer, Position mark) {
    Report.Sent last = sent.getOrDefault(peer.number, new Report.Sent(0, List.of()));
    Position least = last.spans().isEmpty() ? mark : last.spans().getFirst().least();
    var span = new Report.Span(last.last() + 1, least);
    sent.put(peer.number, new Report.Sent(last.forgotten(), List.of(span)));
    peer.received.put(number, span.through());
  }
}
