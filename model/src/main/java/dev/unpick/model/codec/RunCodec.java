package dev.unpick.model.codec;

import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.List;

/** The stored form of a {@link Run}. */
public final class RunCodec {
  static final List<Run.Status> STATUSES = List.of(Run.Status.values());

  /** In place of a call's {@code after}: its former place comes first. */
  private static final int MOVED = -3;

  static final Codec<Reads.Local> LOCAL =
      new Codec<>(
          (o, r) -> o.row(r.row()).mask(r.mask()).cells(r.values()),
          i -> new Reads.Local(i.row(), i.mask(), i.cells()));
  static final Codec<Reads.Guard> GUARD =
      new Codec<>(
          (o, g) -> o.row(g.row()).number(g.cell()).signed(g.floor()).flag(g.held()),
          i -> new Reads.Guard(i.row(), i.count(), i.signed(), i.flag()));
  static final Codec<Reads.Scan> SCAN =
      new Codec<>(
          (o, s) -> o.number(s.table()).text(s.from()).text(s.to()).list(s.keys(), Encoder::text),
          i -> new Reads.Scan(i.count(), i.text(), i.text(), i.list(Decoder::text)));
  public static final Codec<Reads.Remote> REMOTE =
      new Codec<>(
          (o, r) ->
              o.number(r.partition())
                  .row(r.row())
                  .position(r.point())
                  .mask(r.mask())
                  .cells(r.values())
                  .flag(r.cited()),
          i -> new Reads.Remote(i.count(), i.row(), i.position(), i.mask(), i.cells(), i.flag()));
  static final Codec<Write> WRITE = new Codec<>(RunCodec::writeWrite, RunCodec::readWrite);
  static final Codec<Call> CALL = new Codec<>(RunCodec::writeCall, RunCodec::readCall);
  public static final Codec<Run.Effect> EFFECT =
      new Codec<>(
          (o, e) -> o.text(e.name()).text(e.kind()).text(e.reference()).text(e.payload()),
          i -> new Run.Effect(i.text(), i.text(), i.text(), i.text()));
  static final Codec<Run.Serial> SERIAL =
      new Codec<>(
          (o, s) -> o.text(s.sequence()).text(s.name()).number(s.number()),
          i -> new Run.Serial(i.text(), i.text(), i.number()));

  private RunCodec() {}

  public static void write(Encoder out, Run run) {
    out.constant(run.status()).text(run.input()).text(run.answer());
    writeReads(out, run.reads());
    out.list(run.writes(), WRITE.writer())
        .list(run.calls(), CALL.writer())
        .list(run.effects(), EFFECT.writer())
        .list(run.serials(), SERIAL.writer());
  }

  public static Run read(Decoder in) {
    return new Run(
        in.constant(STATUSES),
        in.text(),
        in.text(),
        readReads(in),
        in.list(WRITE.reader()),
        in.list(CALL.reader()),
        in.list(EFFECT.reader()),
        in.list(SERIAL.reader()));
  }

  public static void writeReads(Encoder out, Reads reads) {
    out.list(reads.rows(), LOCAL.writer())
        .list(reads.guards(), GUARD.writer())
        .list(reads.scans(), SCAN.writer())
        .list(reads.remotes(), REMOTE.writer());
  }

  public static Reads readReads(Decoder in) {
    return new Reads(
        in.list(LOCAL.reader()),
        in.list(GUARD.reader()),
        in.list(SCAN.reader()),
        in.list(REMOTE.reader()));
  }

  public static void writeWrite(Encoder out, Write write) {
    out.row(write.row())
        .mask(write.setMask())
        .mask(write.addMask())
        .cells(write.values())
        .cells(write.before())
        .flag(write.dormant());
  }

  public static Write readWrite(Decoder in) {
    return new Write(in.row(), in.mask(), in.mask(), in.cells(), in.cells(), in.flag());
  }

  public static void writeCall(Encoder out, Call call) {
    out.text(call.name())
        .text(call.service())
        .text(call.handler())
        .text(call.key())
        .text(call.input())
        .number(call.index());
    Call.Place former = call.former();
    if (former != null) {
      out.signed(MOVED).position(former.parent()).number(former.index()).signed(former.after());
    }
    out.signed(call.after());
  }

  public static Call readCall(Decoder in) {
    var call = new Call(in.text(), in.text(), in.text(), in.text(), in.text(), in.count());
    int after = (int) in.signed();
    if (after != MOVED) {
      return after == Call.LIVE ? call : call.placed(call.index(), after, null);
    }
    var former = new Call.Place(in.position(), in.count(), (int) in.signed());
    return call.placed(call.index(), (int) in.signed(), former);
  }
}
