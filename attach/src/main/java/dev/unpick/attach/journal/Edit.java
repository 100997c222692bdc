package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.attach.Addition;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change of one row. A change of its key is a delete and an insert.
 *
 * @param before null for an insert
 * @param after null for a delete
 * @param sends the transaction inserted this row in a table that is sent, and left it like this
 */
public record Edit(
    Layout layout, @Nullable Image before, @Nullable Image after, Intent intent, boolean sends) {
  public Edit(Layout layout, @Nullable Image before, @Nullable Image after, Intent intent) {
    this(layout, before, after, intent, false);
  }

  public RowName row() {
    return layout.nameOf(requireNonNull(before != null ? before : after));
  }

  /** What an update did with a column. */
  public CellChange.How how(Layout.Column column) {
    String from = requireNonNull(before).get(column.slot());
    String to = requireNonNull(after).get(column.slot());
    if (intent.added().containsKey(column.slot())) {
      if (addition(column) != null) {
        return CellChange.How.ADD;
      }
      // An unknown amount that was added to null does not make that null the writer's own.
      return Objects.equals(from, to) ? CellChange.How.SAW : CellChange.How.SET;
    }
    return intent.named().contains(column.slot()) || !Objects.equals(from, to)
        ? CellChange.How.SET
        : CellChange.How.SAW;
  }

  /** Null unless an update added a known amount to a column. */
  public @Nullable Addition addition(Layout.Column column) {
    Increment increment = intent.added().get(column.slot());
    return increment == null
        ? null
        : increment.between(
            requireNonNull(before).get(column.slot()), requireNonNull(after).get(column.slot()));
  }

  /** Whether it would have done the same to any row with its key. */
  public boolean onlyAdds() {
    return intent.blind()
        && layout.columns().stream()
            .filter(column -> !column.generated())
            .allMatch(
                column ->
                    how(column)
                        == (intent.added().containsKey(column.slot())
                            ? CellChange.How.ADD
                            : CellChange.How.SAW));
  }

  public List<Image> images() {
    return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after)).toList();
  }

  public long chars() {
    return images().stream().mapToLong(Image::chars).sum();
  }

  /** A generous guess. */
  long heapBytes() {
    return 2 * chars() + 256L * layout.width();
  }

  /** Marks the digests in an update's images. Format 1 did not list their slots. */
  Edit markDigests(@Nullable List<String> slots) {
    if (before == null || after == null || (slots != null && slots.isEmpty())) {
      return this;
    }
    for (int slot = 0; slot < before.width(); slot++) {
      String value = before.get(slot);
      if (value != null
          && value.equals(after.get(slot))
          && !layout.body().key().contains(slot)
          && (slots == null || slots.contains(Integer.toString(slot)))) {
        before.set(slot, slots == null ? Values.perhapsAbridged(value) : Values.abridged(value));
        after.set(slot, before.get(slot));
      }
    }
    return this;
  }

  /** One of an update's images, with only the key and the columns that it changed. */
  public Image changedIn(Image side) {
    Image part = Image.unknown(side.width());
    for (int slot = 0; slot < side.width(); slot++) {
      if (layout.body().key().contains(slot)
          || !Objects.equals(requireNonNull(before).get(slot), requireNonNull(after).get(slot))) {
        part.set(slot, side.get(slot));
      }
    }
    return part;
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
    intent.write(out);
    out.flag(sends);
  }

  static Edit read(Decoder in, Layouts layouts, int format) {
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
    Intent intent = Intent.read(in, format);
    // Format 4 did not follow a row through its transaction, so its insert has to stand for it.
    boolean sends = format < 5 ? before == null && intent.named().isEmpty() : in.flag();
    var edit = new Edit(layout, before, after, intent, sends);
    return format == 1 ? edit.markDigests(null) : edit;
  }
}
