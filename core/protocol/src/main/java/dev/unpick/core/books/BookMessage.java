package dev.unpick.core.books;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/** What the coordinator and a partition say about pages. It is taken whatever its stamps are. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface BookMessage {
  /** A message ends with the sheet that takes it past this. */
  int ENOUGH_BYTES = 1 << 20;

  /**
   * Has a partition keep some sheets, which follow each other.
   *
   * @param lineage the sender's
   * @param after the place before the first
   */
  record Keep(long lineage, long after, List<Sheet> sheets) implements BookMessage {}

  /** The sheets after one place are committed, up to that with another place and this id. */
  record Kept(long after, long place, long id) implements BookMessage {}

  /**
   * A resumed coordinator asks for the sheets from a key on.
   *
   * @param orders the partition is to refuse their agents until it is directed again
   */
  record Ask(long lineage, byte[] from, List<EarlyOrder> orders) implements BookMessage {}

  /**
   * The answer to an {@link Ask}.
   *
   * @param next the key to ask from for more, or empty if there are no more
   * @param orders those of other lineages, which a second resume may have lost
   */
  record Found(long lineage, byte[] from, List<Sheet> sheets, byte[] next, List<EarlyOrder> orders)
      implements BookMessage {}

  /** Has a partition refuse some agents ahead of the directive that blocks them. */
  record Bar(List<EarlyOrder> orders) implements BookMessage {}

  static void write(Encoder out, BookMessage message) {
    switch (message) {
      case Keep it ->
          out.number(0).number(it.lineage).number(it.after).list(it.sheets, Sheet.CODEC.writer());
      case Kept it -> out.number(1).number(it.after).number(it.place).fixed(it.id);
      case Ask it ->
          out.number(2)
              .number(it.lineage)
              .bytes(it.from)
              .list(it.orders, EarlyOrder.CODEC.writer());
      case Bar it -> out.number(4).list(it.orders, EarlyOrder.CODEC.writer());
      case Found it ->
          out.number(3)
              .number(it.lineage)
              .bytes(it.from)
              .list(it.sheets, Sheet.CODEC.writer())
              .bytes(it.next)
              .list(it.orders, EarlyOrder.CODEC.writer());
    }
  }

  static BookMessage read(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Keep(in.number(), in.number(), in.list(Sheet.CODEC.reader()));
      case 1 -> new Kept(in.number(), in.number(), in.fixed());
      case 2 -> new Ask(in.number(), in.bytes(), in.list(EarlyOrder.CODEC.reader()));
      case 3 ->
          new Found(
              in.number(),
              in.bytes(),
              in.list(Sheet.CODEC.reader()),
              in.bytes(),
              in.list(EarlyOrder.CODEC.reader()));
      case 4 -> new Bar(in.list(EarlyOrder.CODEC.reader()));
      default -> throw Decoder.unknown("message about pages", tag);
    };
  }
}
