package dev.unpick.model.codec;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ancestry;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.VerdictLog;
import java.util.List;
import java.util.function.Function;

/** The stored forms of actions and their revisions. */
public final class HistoryCodec {
  /** An action of releases up to 0.7.0, which recorded no era. */
  private static final int WITHOUT_ERA = 1;

  /** An action of {@link Era#FIRST}, which takes no more bytes. */
  private static final int OF_FIRST_ERA = 2;

  /** Its era follows, and whether it is erased. */
  private static final int WITH_ERA = 3;

  /** A log begins with this, where the single verdict of value format 2 has its partition. */
  private static final int LOG = 0;

  /** In place of the tag of a trigger, release 0.4.0 put this and a revision that nothing reads. */
  private static final int REWORKED = 3;

  /** In place of its cause, release 0.4.0 marked a guess at a fix by hand with this. */
  private static final int DEBT = 127;

  /** Added to the tag of a verdict's choice if a snapshot follows the verdict. */
  private static final int WITH_SNAPSHOT = 64;

  private static final int WOULD_SUCCEED = 1;
  private static final int REPLACES_WITHHELD = 2;

  private static final int KEPT = 1;

  /** Release 0.5.0 marked a relapse that it had published with 2. */
  private static final int HELD = 4;

  private static final int OVER_ANOTHER = 8;

  public static final Codec<Ancestry> ANCESTRY =
      new Codec<>(
          (out, it) -> out.fixed(it.parentSeed()).list(it.aliases(), Encoder::position),
          in -> new Ancestry(in.fixed(), in.list(Decoder::position)));

  private static final List<Doubt.Cause> CAUSES = List.of(Doubt.Cause.values());
  private static final List<Ruling.Choice> CHOICES = List.of(Ruling.Choice.values());

  public static final Codec<Action> ACTION =
      new Codec<>(HistoryCodec::writeAction, HistoryCodec::readAction);
  public static final Codec<Revision> REVISION =
      revisionWith(new Codec<>(RunCodec::write, RunCodec::read));
  public static final Codec<Ruling.Verdict> VERDICT =
      new Codec<>(HistoryCodec::writeVerdict, HistoryCodec::readVerdict);
  public static final Codec<VerdictLog> VERDICTS =
      new Codec<>(HistoryCodec::writeLog, HistoryCodec::readLog);
  public static final Codec<Origin> ORIGIN =
      new Codec<>(HistoryCodec::writeOrigin, HistoryCodec::readOrigin);

  /** It repeats the action, so that one read gives all that is known about it. */
  public static final Codec<Revised> REVISED =
      new Codec<>(
          (out, revised) -> {
            writeAction(out, revised.action());
            out.list(revised.revisions(), REVISION.writer())
                .optional(revised.writes(), (o, writes) -> o.list(writes, RunCodec::writeWrite));
          },
          in ->
              new Revised(
                  readAction(in),
                  in.list(REVISION.reader()),
                  in.optional(i -> i.list(RunCodec::readWrite))));

  private HistoryCodec() {}

  private static void writeAction(Encoder out, Action action) {
    if (action.erased() || (action.era().isRecorded() && !action.era().equals(Era.FIRST))) {
      Era.CODEC.writer().accept(out.number(WITH_ERA).flag(action.erased()), action.era());
    } else {
      out.number(action.era().isRecorded() ? OF_FIRST_ERA : WITHOUT_ERA);
    }
    out.position(action.position()).signed(action.position().clock() - action.wallMicros());
    writeOrigin(out, action.origin());
    out.text(action.key()).text(action.handler()).number(action.version());
    RunCodec.write(out, action.run());
  }

  /** A record's action without its run, which is most of it. */
  public static Action header(byte[] record) {
    return readAction(new Decoder(record), _ -> Run.CANCELLED);
  }

  private static Action readAction(Decoder in) {
    return readAction(in, RunCodec::read);
  }

  private static Action readAction(Decoder in, Function<Decoder, Run> run) {
    int format = in.format("action", WITHOUT_ERA, WITH_ERA);
    boolean erased = format == WITH_ERA && in.flag();
    Era era =
        switch (format) {
          case WITHOUT_ERA -> Era.UNRECORDED;
          case OF_FIRST_ERA -> Era.FIRST;
          default -> Era.CODEC.reader().apply(in);
        };
    Position position = in.position();
    return new Action(
        position,
        position.clock() - in.signed(),
        readOrigin(in),
        in.text(),
        in.text(),
        in.count(),
        run.apply(in),
        era,
        erased);
  }

  private static void writeOrigin(Encoder out, Origin origin) {
    switch (origin) {
      case Origin.Request r -> {
        ActionId sender = r.sender();
        out.number(sender != null ? 5 : r.digest().isEmpty() ? 0 : 4)
            .text(r.principal())
            .list(r.via(), Encoder::text)
            .text(r.idempotencyKey())
            .signed(r.fingerprint());
        if (sender != null) {
          out.number(sender.partition()).position(sender.position());
        } else if (!r.digest().isEmpty()) {
          out.text(r.digest());
        }
      }
      case Origin.Called c -> {
        Ancestry ancestry = c.ancestry();
        out.number(ancestry != null ? 7 : c.posted() ? 6 : 3)
            .number(c.source())
            .position(c.parent())
            .text(c.name())
            .number(c.index())
            .number(c.depth())
            .number(c.target())
            .optional(c.home(), (o, home) -> o.position(home.position()).fixed(home.seed()));
        if (ancestry != null) {
          ANCESTRY.writer().accept(out.flag(c.posted()), ancestry);
        }
      }
      case Origin.Result r -> out.number(2).position(r.action()).text(r.effect());
    }
  }

  private static Origin readOrigin(Decoder in) {
    return readOrigin(in.count(), in);
  }

  /** For a record that has tags of its own, from 64 on, in the same place. */
  public static Origin readOrigin(int tag, Decoder in) {
    return switch (tag) {
      case 0, 4, 5 ->
          new Origin.Request(
              in.text(),
              in.list(Decoder::text),
              in.text(),
              (int) in.signed(),
              tag == 4 ? in.text() : "",
              tag == 5 ? new ActionId(in.count(), in.position()) : null);
      case 1, 3, 6, 7 ->
          new Origin.Called(
              in.count(),
              in.position(),
              in.text(),
              in.count(),
              in.count(),
              tag == 1 ? 0 : in.count(),
              tag == 1 ? null : in.optional(i -> new Origin.Home(i.position(), i.fixed())),
              tag == 7 ? in.flag() : tag == 6,
              tag == 7 ? ANCESTRY.reader().apply(in) : null);
      case 2 -> new Origin.Result(in.position(), in.text());
      default -> throw Decoder.unknown("origin", tag);
    };
  }

  public static Codec<Revision> revisionWith(Codec<Run> runs) {
    return new Codec<>((out, it) -> writeRevision(out, it, runs), in -> readRevision(in, runs));
  }

  private static void writeRevision(Encoder out, Revision revision, Codec<Run> runs) {
    boolean ruled = !revision.verdicts().entries().isEmpty();
    out.number(revision.repair()).optional(revision.offered(), Encoder::text).flag(ruled);
    if (ruled) {
      writeLog(out, revision.verdicts());
      out.number(0); // Release 0.4.0 had a list of repairs here.
    }
    runs.writer().accept(out, revision.run());
    out.optional(revision.doubt(), HistoryCodec::writeDoubt)
        .number(
            (revision.wouldSucceed() ? WOULD_SUCCEED : 0)
                | (revision.replacesWithheld() ? REPLACES_WITHHELD : 0));
    switch (revision.trigger()) {
      case Trigger.Ruled _ -> out.number(0);
      case Trigger.Amended _ -> out.number(1);
      case Trigger.Read r ->
          out.number(2).number(r.partition()).row(r.row()).number(r.cell()).position(r.point());
    }
  }

  private static Revision readRevision(Decoder in, Codec<Run> runs) {
    long repair = in.number();
    String offered = in.optional(Decoder::text);
    VerdictLog verdicts = VerdictLog.NONE;
    if (in.flag()) {
      int head = in.count();
      verdicts = readLog(in, head);
      if (head == LOG) {
        in.list(Decoder::number);
      }
    }
    Run run = runs.reader().apply(in);
    Doubt doubt = in.optional(HistoryCodec::readDoubt);
    int flags = in.count();
    int tag = in.count();
    if (tag == REWORKED) {
      readRevision(in, runs);
      tag = in.count();
    }
    return new Revision(
        repair,
        offered,
        verdicts,
        run,
        doubt,
        (flags & WOULD_SUCCEED) != 0,
        readTrigger(in, tag),
        (flags & REPLACES_WITHHELD) != 0);
  }

  private static void writeDoubt(Encoder out, Doubt doubt) {
    out.number(CAUSES.indexOf(doubt.cause()))
        .text(doubt.subject())
        .text(doubt.detail())
        .fixed(doubt.seen())
        .number(
            (doubt.kept() ? KEPT : 0)
                | (doubt.held() ? HELD : 0)
                | (doubt.beneath() == null ? 0 : OVER_ANOTHER));
    if (doubt.beneath() != null) {
      writeDoubt(out, doubt.beneath());
    }
  }

  private static Doubt readDoubt(Decoder in) {
    int tag = in.count();
    if (tag != DEBT && (tag < 0 || tag >= CAUSES.size())) {
      throw Decoder.unknown("cause", tag);
    }
    String subject = in.text();
    String detail = in.text();
    long seen = in.fixed();
    int state = in.count();
    if (tag == DEBT) {
      // What the guess rested on, which nothing reads.
      in.row();
      in.count();
      in.position();
      in.flag();
    }
    Doubt.Cause cause = tag == DEBT ? Doubt.Cause.FIXED_BY_HAND : CAUSES.get(tag);
    var doubt = new Doubt(cause, subject, detail, seen, (state & KEPT) != 0, (state & HELD) != 0);
    return (state & OVER_ANOTHER) == 0 ? doubt : doubt.over(readDoubt(in));
  }

  private static Trigger readTrigger(Decoder in, int tag) {
    return switch (tag) {
      case 0 -> new Trigger.Ruled();
      case 1 -> new Trigger.Amended();
      case 2 -> new Trigger.Read(in.count(), in.row(), in.count(), in.position());
      default -> throw Decoder.unknown("trigger", tag);
    };
  }

  private static void writeVerdict(Encoder out, Ruling.Verdict verdict) {
    out.number(verdict.action().partition())
        .position(verdict.action().position())
        .number(CHOICES.indexOf(verdict.choice()) | (verdict.saw() == null ? 0 : WITH_SNAPSHOT))
        .text(verdict.input())
        .fixed(verdict.seen());
    if (verdict.saw() != null) {
      Snapshot.CODEC.writer().accept(out, verdict.saw());
    }
  }

  private static void writeLog(Encoder out, VerdictLog log) {
    out.number(LOG)
        .list(
            log.entries(),
            (o, entry) -> {
              o.number(entry.repair()).signed(entry.order());
              writeVerdict(o, entry.verdict());
              o.flag(entry.takenBack()).flag(entry.revoked());
            });
  }

  private static VerdictLog readLog(Decoder in) {
    return readLog(in, in.count());
  }

  private static VerdictLog readLog(Decoder in, int head) {
    return new VerdictLog(
        head == LOG
            ? in.list(
                i ->
                    new VerdictLog.Entry(
                        i.number(), (int) i.signed(), readVerdict(i), i.flag(), i.flag()))
            : List.of(new VerdictLog.Entry(0, VerdictLog.Entry.WHOLE, readVerdict(in, head))));
  }

  private static Ruling.Verdict readVerdict(Decoder in) {
    return readVerdict(in, in.count());
  }

  private static Ruling.Verdict readVerdict(Decoder in, int partition) {
    var action = new ActionId(partition, in.position());
    int tag = in.count();
    int choice = tag & ~WITH_SNAPSHOT;
    if (choice < 0 || choice >= CHOICES.size()) {
      throw Decoder.unknown("choice", tag);
    }
    return new Ruling.Verdict(
        action,
        CHOICES.get(choice),
        in.text(),
        in.fixed(),
        tag == choice ? null : Snapshot.CODEC.reader().apply(in));
  }
}
