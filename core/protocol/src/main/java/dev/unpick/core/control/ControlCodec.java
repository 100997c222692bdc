package dev.unpick.core.control;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.question.ListSize;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Sum;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The binary forms of reports and directives, which cross the cluster every few milliseconds. */
public final class ControlCodec {
  private static final Codec<Directive.Brief> BRIEF = Codec.json(Directive.Brief.class);

  public static final Codec<Version> VERSION =
      new Codec<>(
          (out, v) -> out.signed(v.tenure()).number(v.count()),
          in -> new Version(in.signed(), in.number()));
  public static final Codec<Map<String, Sum>> SUMS =
      new Codec<>(
          (out, all) ->
              out.map(
                  all,
                  Encoder::text,
                  (o, sum) -> o.text(sum.net().toString()).text(sum.gross().toString())),
          in ->
              in.map(
                  Decoder::text, i -> new Sum(new BigDecimal(i.text()), new BigDecimal(i.text()))));
  public static final Codec<Tally> TALLY =
      new Codec<>(ControlCodec::writeTally, ControlCodec::readTally);
  public static final Codec<Directive.Standing> STANDING =
      new Codec<>(ControlCodec::writeStanding, ControlCodec::readStanding);
  public static final Codec<Report> REPORT =
      new Codec<>(ControlCodec::writeReport, ControlCodec::readReport);
  public static final Codec<Directive> DIRECTIVE =
      new Codec<>(ControlCodec::writeDirective, ControlCodec::readDirective);

  private ControlCodec() {}

  private static void writeReport(Encoder out, Report report) {
    VERSION.writer().accept(out, report.version());
    out.number(report.clock())
        .number(report.blockVersion())
        .number(report.lastDone())
        .number(report.released())
        .number(report.firstClock())
        .number(report.pinClock())
        .number(report.awaitedResults())
        .number(report.unanswered())
        .number(report.firstFollowUp())
        .list(report.followUps(), HistoryCodec.VERDICT.writer())
        .list(report.drafts(), ControlCodec::writeProgress)
        .list(report.withheld(), Encoder::number)
        .number(report.fences())
        .list(report.awaitingResults(), Encoder::number)
        .number(0)
        .list(report.questions(), ListSize.CODEC.writer());
    ReviewStatus.CODEC.writer().accept(out, report.reviews());
    out.optional(report.callees(), Callees.CODEC.writer())
        .optional(report.survey(), Outage.Survey.CODEC.writer())
        .map(report.obstacles(), Encoder::number, Encoder::constant)
        .flag(report.databaseLags())
        .map(report.claims(), Encoder::number, Claimed.CODEC.writer());
    MovePage.CODEC.writer().accept(out, report.moves());
    out.flag(report.postpones())
        .list(report.withoutSlips(), Encoder::number)
        .flag(report.lacksRoom());
  }

  private static Report readReport(Decoder in) {
    return new Report(
        VERSION.reader().apply(in),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.list(HistoryCodec.VERDICT.reader()),
        in.list(ControlCodec::readProgress),
        // A report that was stored in format 1 ends here.
        in.hasMore() ? in.list(Decoder::number) : List.of(),
        in.hasMore() ? in.number() : 0,
        in.hasMore() ? in.list(Decoder::number) : List.of(),
        readQuestions(in),
        in.hasMore() ? ReviewStatus.CODEC.reader().apply(in) : ReviewStatus.UNKNOWN,
        in.hasMore() ? in.optional(Callees.CODEC.reader()) : null,
        in.hasMore() ? in.optional(Outage.Survey.CODEC.reader()) : null,
        in.hasMore() ? in.map(Decoder::number, Overtaking.Obstacle::read) : Map.of(),
        in.hasMore() && in.flag(),
        in.hasMore() ? in.map(Decoder::number, Claimed.CODEC.reader()) : Map.of(),
        in.hasMore() ? MovePage.CODEC.reader().apply(in) : MovePage.NONE,
        in.hasMore() && in.flag(),
        in.hasMore() ? in.list(Decoder::number) : List.of(),
        in.hasMore() && in.flag());
  }

  private static List<ListSize> readQuestions(Decoder in) {
    if (in.hasMore()) {
      in.number(); // A report that was stored in format 3 ends with its leader's time.
    }
    return in.hasMore() ? in.list(ListSize.CODEC.reader()) : List.of();
  }

  /** Reports are stored. The count of rulings is complemented if the seal and digests follow. */
  private static void writeProgress(Encoder out, Report.Progress progress) {
    out.number(progress.epoch())
        .number(~progress.rulings())
        .flag(progress.applying())
        .position(progress.lowMark())
        .map(progress.sent(), Encoder::count, ControlCodec::writeSent)
        .map(progress.received(), Encoder::count, Encoder::number);
    writeTally(out, progress.tally());
    out.count(progress.unplacedFrom().size() << 1 | (progress.staging() ? 1 : 0));
    progress.unplacedFrom().forEach(out::count);
    out.number(progress.restsUnder()).constant(progress.stage());
    Digests.CODEC.writer().accept(out, progress.digests());
  }

  private static Report.Progress readProgress(Decoder in) {
    long epoch = in.number();
    int rulings = Math.toIntExact(in.number());
    boolean applying = in.flag();
    Position lowMark = in.position();
    Map<Integer, Report.Sent> sent = in.map(Decoder::count, ControlCodec::readSent);
    Map<Integer, Long> received = in.map(Decoder::count, Decoder::number);
    Tally tally = readTally(in);
    int unplacedAndStaging = rulings < 0 ? in.count() : 0;
    var unplacedFrom = new TreeSet<Integer>();
    for (int left = unplacedAndStaging >> 1; left > 0; left--) {
      unplacedFrom.add(in.count());
    }
    return new Report.Progress(
        epoch,
        rulings < 0 ? ~rulings : rulings,
        applying,
        lowMark,
        sent,
        received,
        tally,
        (unplacedAndStaging & 1) != 0,
        rulings < 0 ? in.number() : Directive.Drive.UNSEALED,
        unplacedFrom,
        rulings < 0 ? in.constant(List.of(Outage.Stage.values())) : Outage.Stage.UNDECIDED,
        rulings < 0 ? Digests.CODEC.reader().apply(in) : Digests.NONE);
  }

  public static void writeSent(Encoder out, Report.Sent sent) {
    out.number(sent.forgotten())
        .list(sent.spans(), (o, span) -> o.number(span.through()).position(span.least()));
  }

  public static Report.Sent readSent(Decoder in) {
    return new Report.Sent(in.number(), in.list(i -> new Report.Span(i.number(), i.position())));
  }

  /**
   * The count of refused requests is complemented if one of relapses follows, and that if sums do.
   */
  private static void writeTally(Encoder out, Tally tally) {
    out.map(tally.actions(), Encoder::text, ControlCodec::writeActions)
        .map(tally.outside(), Encoder::text, ControlCodec::writeOutside)
        .map(tally.messages(), Encoder::count, Encoder::number)
        .number(tally.executions())
        .number(tally.published())
        .number(~tally.wouldSucceed())
        .number(~tally.relapses());
    SUMS.writer().accept(out, tally.money());
    SUMS.writer().accept(out, tally.counters());
  }

  private static Tally readTally(Decoder in) {
    var actions = in.map(Decoder::text, ControlCodec::readActions);
    var outside = in.map(Decoder::text, ControlCodec::readOutside);
    var messages = in.map(Decoder::count, Decoder::number);
    long executions = in.number();
    long published = in.number();

    long last = in.number();
    long relapses = last < 0 ? in.number() : 0;
    var tally =
        new Tally(
            actions,
            outside,
            messages,
            executions,
            published,
            last < 0 ? ~last : last,
            relapses < 0 ? ~relapses : relapses,
            relapses < 0 ? SUMS.reader().apply(in) : null,
            relapses < 0 ? SUMS.reader().apply(in) : null);
    return tally.equals(Tally.EMPTY)
        ? Tally.EMPTY
        : tally; // Most are, and are compared with it often.
  }

  /** The first count is complemented if one of kept actions follows. */
  private static void writeActions(Encoder out, Tally.Actions counts) {
    boolean hasKept = counts.kept() != 0;
    out.number(hasKept ? ~counts.undone() : counts.undone())
        .number(counts.reExecuted())
        .number(counts.awaitingDecision());
    if (hasKept) {
      out.number(counts.kept());
    }
  }

  private static Tally.Actions readActions(Decoder in) {
    long first = in.number();
    return new Tally.Actions(
        first < 0 ? ~first : first, in.number(), in.number(), first < 0 ? in.number() : 0);
  }

  public static void writeOutside(Encoder out, Tally.Outside fate) {
    out.number(fate.dropped())
        .number(fate.sent())
        .number(fate.compensated())
        .number(fate.awaitingDecision());
  }

  public static Tally.Outside readOutside(Decoder in) {
    return new Tally.Outside(in.number(), in.number(), in.number(), in.number());
  }

  private static void writeDirective(Encoder out, Directive directive) {
    VERSION.writer().accept(out, directive.version());
    out.signed(directive.leader()).number(directive.answeredClock()).signed(directive.deployment());
    writeStanding(out, directive.standing());
    out.number(directive.furthestClock())
        .list(directive.revocations(), RevocationLog.Change.CODEC.writer())
        .number(directive.followUpsTaken())
        .map(directive.changedEffects(), Encoder::number, (o, all) -> o.list(all, Encoder::count))
        .number(directive.nettingLostThrough())
        .list(directive.withheld(), Encoder::number)
        .list(directive.awaitingResults(), Encoder::number)
        .number(directive.reviewedFrom())
        .list(directive.drafts(), ControlCodec::writeDrive)
        .list(directive.questions(), ListSize.CODEC.writer());
    Lapse.CODEC.writer().accept(out, directive.lapse());
    out.number(directive.callees())
        .number(directive.patchesDone())
        .number(directive.unfinished())
        .number(directive.reportGapMicros())
        .number(directive.movesCopied())
        .map(directive.grants(), Encoder::number, Encoder::number);
  }

  private static Directive readDirective(Decoder in) {
    return new Directive(
        VERSION.reader().apply(in),
        in.signed(),
        in.number(),
        in.signed(),
        readStanding(in),
        in.number(),
        in.list(RevocationLog.Change.CODEC.reader()),
        in.number(),
        in.map(Decoder::number, i -> i.list(Decoder::count)),
        in.number(),
        in.list(Decoder::number),
        in.list(Decoder::number),
        in.number(),
        in.list(ControlCodec::readDrive),
        in.list(ListSize.CODEC.reader()),
        Lapse.CODEC.reader().apply(in),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.map(Decoder::number, Decoder::number));
  }

  private static void writeStanding(Encoder out, Directive.Standing standing) {
    out.number(standing.blockVersion())
        .number(standing.lastEpoch())
        .number(standing.lastDone())
        .number(standing.released())
        .number(standing.horizon());
    IdRuns.CODEC.writer().accept(out, IdRuns.of(standing.openRepairs()));
    out.number(standing.lastOddEpoch());
  }

  /** Up to value format 3, all epochs were numbered in one run. */
  private static Directive.Standing readStanding(Decoder in) {
    long blockVersion = in.number();
    long lastEpoch = in.number();
    return new Directive.Standing(
        blockVersion,
        lastEpoch,
        in.number(),
        in.number(),
        in.number(),
        IdRuns.CODEC.reader().apply(in),
        in.hasMore() ? in.number() : lastEpoch);
  }

  private static void writeDrive(Encoder out, Directive.Drive drive) {
    out.number(drive.epoch())
        .optional(drive.brief(), BRIEF.writer())
        .flag(drive.applying())
        .position(drive.frontier())
        .position(drive.drafted())
        .position(drive.draftedEverywhere())
        .number(drive.clock())
        .flag(drive.wideFence())
        .map(drive.reported(), Encoder::count, Encoder::number)
        .optional(drive.outage(), Outage.CODEC.writer());
    Guarding.CODEC.writer().accept(out, drive.guarding());
    out.flag(drive.mayGuess());
    Overtaking.CODEC.writer().accept(out, drive.overtaking());
    out.number(drive.seal()).number(drive.comparedThrough());
  }

  private static Directive.Drive readDrive(Decoder in) {
    return new Directive.Drive(
        in.number(),
        in.optional(BRIEF.reader()),
        in.flag(),
        in.position(),
        in.position(),
        in.position(),
        in.number(),
        in.flag(),
        in.map(Decoder::count, Decoder::number),
        in.optional(Outage.CODEC.reader()),
        Guarding.CODEC.reader().apply(in),
        in.flag(),
        Overtaking.CODEC.reader().apply(in),
        in.number(),
        in.number());
  }
}
