package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Objects;

/**
 * What one job changed in the draft of one key. A key's segments, in order, give all of its draft.
 *
 * @param rows those whose steps changed
 * @param entries the changed entries, which only workers read
 */
@SuppressWarnings("ArrayRecordComponent")
public record Segment(String key, Status status, List<RowMark> rows, byte[] entries) {
  public static final Codec<Segment> CODEC = new Codec<>(Segment::write, Segment::read);

  /**
   * When the key can be published.
   *
   * @param first nothing before this differs
   * @param last the key can switch once the frontier has passed this
   * @param stageAt once it has passed this, there is a job's worth of final entries; or the end
   * @param counters whether the draft changes any
   */
  public record Status(Position first, Position last, Position stageAt, boolean counters) {}

  /**
   * How a row's draft differs from history.
   *
   * @param wrong the cells whose live values may be wrong
   * @param changed the cells that have differed anywhere
   */
  public record RowMark(RowRef row, long wrong, long changed) {}

  private static void write(Encoder out, Segment segment) {
    Status status = segment.status;
    out.text(segment.key)
        .position(status.first)
        .position(status.last)
        .optional(status.stageAt.equals(Position.END) ? null : status.stageAt, Encoder::position)
        .flag(status.counters)
        .list(segment.rows, (o, mark) -> o.row(mark.row).mask(mark.wrong).mask(mark.changed))
        .bytes(segment.entries);
  }

  private static Segment read(Decoder in) {
    return new Segment(
        in.text(),
        new Status(
            in.position(),
            in.position(),
            Objects.requireNonNullElse(in.optional(Decoder::position), Position.END),
            in.flag()),
        in.list(i -> new RowMark(i.row(), i.mask(), i.mask())),
        in.bytes());
  }
}
