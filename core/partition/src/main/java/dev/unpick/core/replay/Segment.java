package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one job changed in the draft of one key. A key's segments, in order, give all of its draft.
 *
 * @param rows those whose steps changed
 * @param spill only in a base, which stands for the segments that were spilled, and comes first
 * @param bytes all of it as it is logged. The changed entries are last, and only workers read them
 */
@SuppressWarnings("ArrayRecordComponent")
public record Segment(
    String key, Status status, List<RowMark> rows, @Nullable Spill spill, byte[] bytes) {

  /**
   * When the key can be published.
   *
   * @param first nothing before this differs
   * @param last the key can switch once the frontier has passed this
   * @param stageAt once it has passed this, there is a job's worth of final entries; or the end
   */
  public record Status(Position first, Position last, Position stageAt) {}

  /**
   * How a row's draft differs from history.
   *
   * @param wrong the cells whose live values may be wrong
   * @param changed the cells that have differed anywhere
   */
  public record RowMark(RowRef row, long wrong, long changed) {}

  static Segment of(String key, Status status, List<RowMark> rows, Encoder entries, Encoder out) {
    out.clear()
        .text(key)
        .position(status.first)
        .signed(status.last.clock() - status.first.clock())
        .number(status.last.issuer())
        .text(status.last.suffix())
        .optional(status.stageAt.equals(Position.END) ? null : status.stageAt, Encoder::position)
        .flag(false)
        .list(rows, (o, mark) -> o.row(mark.row).mask(mark.wrong).mask(mark.changed))
        .append(entries);
    return new Segment(key, status, rows, null, out.toBytes());
  }

  /** It has the end where another has the position of its first entry. */
  static Segment base(String key, Status status, Spill spill) {
    var rest = new Encoder().position(Position.END);
    Spill.CODEC.writer().accept(rest, spill);
    return read(of(key, status, List.of(), rest, new Encoder()).bytes);
  }

  public static Segment read(byte[] bytes) {
    var in = new Decoder(bytes);
    Segment head = read(bytes, in);
    return in.hasMore() && in.position().equals(Position.END)
        ? new Segment(head.key, head.status, head.rows, Spill.CODEC.reader().apply(in), bytes)
        : head;
  }

  static Status readEntries(
      byte[] bytes,
      BiConsumer<Spill, Status> base,
      BiConsumer<Position, @Nullable DraftEntry> entry) {
    var in = new Decoder(bytes);
    Status status = read(bytes, in).status;
    while (in.hasMore()) {
      Position position = in.position();
      if (position.equals(Position.END)) {
        base.accept(Spill.CODEC.reader().apply(in), status);
      } else {
        entry.accept(position, in.optional(DraftEntry.CODEC.reader()));
      }
    }
    return status;
  }

  private static Segment read(byte[] bytes, Decoder in) {
    String key = in.text();
    Position first = in.position();
    var status =
        new Status(
            first,
            new Position(first.clock() + in.signed(), in.count(), in.text()),
            Objects.requireNonNullElse(in.optional(Decoder::position), Position.END));
    var _ = in.flag(); // Releases up to 0.6.0 noted counters here.
    return new Segment(
        key, status, in.list(i -> new RowMark(i.row(), i.mask(), i.mask())), null, bytes);
  }
}
