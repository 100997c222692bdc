package dev.unpick.model.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.RunCodec;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the author of an order saw of a fact. The order lets it run on these values, and no others.
 *
 * @param offered the input from its client or parent
 * @param reads only those that its record does not have, and no citations
 */
public record Snapshot(String offered, Reads reads) {
  public static final Codec<Snapshot> CODEC =
      new Codec<>(
          (out, snapshot) -> RunCodec.writeReads(out.text(snapshot.offered), snapshot.reads),
          in -> new Snapshot(in.text(), RunCodec.readReads(in)));

  /** An action as a revision shows it. Null if its parent has withdrawn it. */
  public static @Nullable Snapshot of(Action action, Revision shown) {
    return shown.offered() == null ? null : of(action, shown.offered(), shown.run().reads());
  }

  public static Snapshot of(Action action, String offered, Reads shown) {
    Reads recorded = action.run().reads();
    return new Snapshot(
        offered,
        new Reads(
            without(shown.rows(), recorded.rows()),
            without(shown.guards(), recorded.guards()),
            without(shown.scans(), recorded.scans()),
            without(shown.uncited().remotes(), recorded.remotes())));
  }

  private static <T> List<T> without(List<T> some, List<T> others) {
    var known = new HashSet<>(others);
    return some.stream().filter(each -> !known.contains(each)).toList();
  }

  /** Its reads, and behind them the recorded ones. */
  public Reads over(Reads recorded) {
    List<Reads.Scan> scans =
        recorded.scans().stream()
            .filter(old -> reads.scans().stream().noneMatch(old::startsLike))
            .toList();
    return reads.plus(new Reads(recorded.rows(), recorded.guards(), scans, recorded.remotes()));
  }

  @JsonValue
  public byte[] toBytes() {
    return CODEC.encode(this);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Snapshot fromBytes(byte[] bytes) {
    return CODEC.decode(bytes);
  }
}
