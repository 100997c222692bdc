package dev.unpick.model.codec;

import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;

/** The stored form of a replay, as its differences from the run that was recorded. */
public final class RunDelta {
  private RunDelta() {}

  public static Codec<Run> from(Run base) {
    return new Codec<>((out, run) -> write(out, run, base), in -> read(in, base));
  }

  private static void write(Encoder out, Run run, Run base) {
    out.constant(run.status()).text(run.input()).text(run.answer());
    write(out, run.reads().rows(), base.reads().rows(), RunCodec.LOCAL);
    write(out, run.reads().guards(), base.reads().guards(), RunCodec.GUARD);
    write(out, run.reads().scans(), base.reads().scans(), RunCodec.SCAN);
    write(out, run.reads().remotes(), base.reads().remotes(), RunCodec.REMOTE);
    write(out, run.writes(), asReplayed(base.writes()), RunCodec.WRITE);
    write(out, run.calls(), base.calls(), RunCodec.CALL);
    write(out, run.effects(), base.effects(), RunCodec.EFFECT);
    write(out, run.serials(), base.serials(), RunCodec.SERIAL);
  }

  /** Its size, and then in turn how many items are as in the base, and one that is not. */
  private static <T> void write(Encoder out, List<T> items, List<T> base, Codec<T> codec) {
    out.count(items.size());
    int shared = Math.min(items.size(), base.size());
    for (int index = 0; index < items.size(); index++) {
      int first = index;
      while (index < shared && items.get(index).equals(base.get(index))) {
        index++;
      }
      out.count(index - first);
      if (index < items.size()) {
        codec.writer().accept(out, items.get(index));
      }
    }
  }

  private static Run read(Decoder in, Run base) {
    return new Run(
        in.constant(RunCodec.STATUSES),
        in.text(),
        in.text(),
        new Reads(
            read(in, base.reads().rows(), RunCodec.LOCAL),
            read(in, base.reads().guards(), RunCodec.GUARD),
            read(in, base.reads().scans(), RunCodec.SCAN),
            read(in, base.reads().remotes(), RunCodec.REMOTE)),
        read(in, asReplayed(base.writes()), RunCodec.WRITE),
        read(in, base.calls(), RunCodec.CALL),
        read(in, base.effects(), RunCodec.EFFECT),
        read(in, base.serials(), RunCodec.SERIAL));
  }

  private static <T> List<T> read(Decoder in, List<T> base, Codec<T> codec) {
    int size = in.count();
    if (size == 0) {
      return List.of();
    }
    var items = new ArrayList<T>(base.size());
    while (items.size() < size) {
      for (int kept = in.count(); kept > 0; kept--) {
        items.add(base.get(items.size()));
      }
      if (items.size() < size) {
        items.add(codec.reader().apply(in));
      }
    }
    return items;
  }

  /** Only a first run notes what its adds have found. */
  private static List<Write> asReplayed(List<Write> recorded) {
    var writes = new ArrayList<>(recorded);
    writes.replaceAll(it -> it.adds() == 0 ? it : it.withBefore(it.before().only(it.setMask())));
    return writes;
  }
}
