package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One change of one row. A change of its key is a delete and an insert.
 *
 * @param before null for an insert
 * @param after null for a delete
 */
public record Edit(Layout layout, @Nullable Image before, @Nullable Image after, Intent intent) {
  public RowName row() {
    return layout.nameOf(requireNonNull(before != null ? before : after));
  }

  /** What an update did with a column. */
  public CellChange.How how(Layout.Column column) {
    String from = requireNonNull(before).get(column.slot());
    String to = requireNonNull(after).get(column.slot());
    if (intent.added().contains(column.slot()) && CellChange.difference(from, to) != null) {
      return CellChange.How.ADD;
    }
    return intent.named().contains(column.slot()) || !Objects.equals(from, to)
        ? CellChange.How.SET
        : CellChange.How.SAW;
  }

  public boolean isUpdate() {
    return before != null && after != null;
  }

  void write(Encoder out) {
    out.number(layout.id()).flag(before != null).flag(after != null);
    for (Layout.Column column : layout.columns()) {
      String from = before == null ? Layout.UNKNOWN : before.get(column.slot());
      if (before != null) {
        out.optional(from, Encoder::text);
      }
      if (after != null) {
        boolean differs = !Objects.equals(from, after.get(column.slot()));
        out.flag(differs);
        if (differs) {
          out.optional(after.get(column.slot()), Encoder::text);
        }
      }
    }
    out.list(intent.named(), Encoder::count)
        .list(intent.added(), Encoder::count)
        .flag(intent.blind());
  }

  static Edit read(Decoder in, Layouts layouts) {
    Layout layout = layouts.byId(in.number());
    Image before = in.flag() ? Image.unknown(layout.width()) : null;
    Image after = in.flag() ? Image.unknown(layout.width()) : null;
    for (Layout.Column column : layout.columns()) {
      String from = before == null ? null : in.optional(Decoder::text);
      if (before != null) {
        before.set(column.slot(), from);
      }
      if (after != null) {
        after.set(column.slot(), in.flag() ? in.optional(Decoder::text) : from);
      }
    }
    var intent = new Intent(in.list(Decoder::count), in.list(Decoder::count), in.flag());
    return new Edit(layout, before, after, intent);
  }
}
