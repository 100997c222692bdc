package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns at one time. A row's image is an array of their text, by slot.
 *
 * @param generation shared by the layouts between which values keep their meaning
 * @param firstWidth that of the generation's first layout
 * @param renames by slot, those in which an enum's value has been renamed in this generation
 * @param widened by slot, the numbers whose scale has grown in this generation
 * @param filled what all rows got in the columns that were added in it, where that is known
 */
public record Layout(
    long id,
    long rel,
    long generation,
    Body body,
    int firstWidth,
    Map<Integer, Renames> renames,
    Map<Integer, Widening> widened,
    Image filled) {
  /** In an image, a slot that its layout lacks. No text of PostgreSQL's has this character. */
  public static final String UNKNOWN = "\0";

  /**
   * As {@code unpick.describe} gives it.
   *
   * @param aliases the names by which a statement reaches its rows
   * @param key slots. Empty if it has no primary key
   * @param reacts whether a rule or a trigger of the application's sees its updates
   */
  @JsonIgnoreProperties("referenced")
  public record Body(
      String name,
      List<String> aliases,
      List<Column> columns,
      List<Integer> key,
      List<Parent> parents,
      boolean reacts,
      @Nullable TableRules rules,
      @Nullable List<Ancestor> ancestors) {}

  /**
   * A table of which it is a partition.
   *
   * @param slots its own, by that table's
   */
  public record Ancestor(String name, Map<Integer, Integer> slots) {
    List<Integer> own(List<Integer> theirs) {
      return theirs.stream().map(slot -> slots.getOrDefault(slot, -1)).toList();
    }
  }

  /**
   * See {@link CellChange} for the scale. Only the database needs a type's attributes and modifier.
   *
   * @param touched true if an undo sets it to the present. It then counts as generated
   * @param places its fixed decimal places, if they are too many for a scale
   */
  @JsonIgnoreProperties({"attributes", "modifier"})
  public record Column(
      int slot,
      String name,
      boolean generated,
      long type,
      @Nullable Integer scale,
      @Nullable Integer places,
      @Nullable List<String> labels,
      Renames.@Nullable Form form,
      @Nullable Boolean touched) {
    /** Release 0.6.0 gave no form, and followed only the renaming of a column's own values. */
    private Renames.Form enums() {
      return form != null ? form : new Renames.Form(labels, null, null);
    }
  }

  /**
   * A foreign key, with its slots in the order of the other table's primary key. Format 1 gave a
   * partitioned table no name.
   *
   * @param sought if its values need not spell that key: the other table's slots that they equal,
   *     in their order
   * @param partitioned true if it stands for a key to each partition of that table
   */
  public record Parent(
      @Nullable String name,
      List<Integer> slots,
      @Nullable List<Integer> sought,
      @Nullable Boolean partitioned) {}

  /** A column's scale at first, and now. */
  public record Widening(int first, int now) {}

  /** The earlier one is the table's last, if it has any. The fillings are by slot. */
  static Layout following(
      @Nullable Layout earlier,
      long id,
      long rel,
      long generation,
      Body body,
      Map<Integer, @Nullable String> fillings) {
    if (earlier == null || earlier.generation != generation) {
      return new Layout(
          id, rel, generation, body, widthOf(body), Map.of(), Map.of(), Image.unknown(0));
    }
    var renames = new HashMap<>(earlier.renames);
    var widened = new HashMap<>(earlier.widened);
    for (Column now : body.columns) {
      Column was = earlier.column(now.slot);
      if (was == null) {
        continue;
      }
      Renames names = renames.getOrDefault(now.slot, Renames.NONE).then(was.enums(), now.enums());
      if (!names.equals(Renames.NONE)) {
        renames.put(now.slot, names);
      }
      if (was.scale != null && now.scale != null && !was.scale.equals(now.scale)) {
        widened.put(now.slot, new Widening(requireNonNull(earlier.firstScale(was)), now.scale));
      }
    }
    Image filled = earlier.filled.copy();
    fillings.forEach(filled::set);
    return new Layout(id, rel, generation, body, earlier.firstWidth, renames, widened, filled);
  }

  public @Nullable Column column(int slot) {
    return body.columns.stream().filter(it -> it.slot == slot).findFirst().orElse(null);
  }

  /** A value of this generation, with the names that its enums' values had at first. */
  private @Nullable String first(int slot, @Nullable String value) {
    Renames names = renames.get(slot);
    return names == null ? value : names.spell(value, List::getFirst);
  }

  /** The same for a row. It may be the given one. */
  public Image first(Image row) {
    if (renames.isEmpty()) {
      return row;
    }
    Image spelled = row.copy();
    renames.keySet().stream()
        .filter(row::knows)
        .forEach(slot -> spelled.set(slot, first(slot, row.get(slot))));
    return spelled;
  }

  /** The scale in which Unpick holds a column throughout the generation. */
  public @Nullable Integer firstScale(Column column) {
    Widening widening = widened.get(column.slot);
    return widening == null ? column.scale : Integer.valueOf(widening.first);
  }

  /** A value of this generation, as it is now written. */
  public @Nullable String current(int slot, @Nullable String value) {
    Widening widening = widened.get(slot);
    if (widening != null && widening.now >= 0) {
      return CellChange.withPlaces(value, widening.now);
    }
    Renames names = renames.get(slot);
    return names == null ? value : names.spell(value, List::getLast);
  }

  /** A value as Unpick is told it. */
  public @Nullable String reported(Image row, int slot) {
    Widening widening = widened.get(slot);
    if (widening != null) {
      return Values.reported(CellChange.withPlaces(row.get(slot), widening.first));
    }
    String first = first(slot, row.get(slot));
    String now = current(slot, first);
    return first == null || now == null || now.equals(first) || Values.isLong(first)
        ? Values.reported(first)
        : CellChange.renamed(now, first);
  }

  /** The recorded columns with some names, or null if one is missing. */
  public @Nullable List<Shape.Column> cells(List<String> names) {
    List<Shape.Column> found =
        names.stream()
            .flatMap(
                name -> body.columns.stream().filter(it -> it.name.equals(name) && !it.generated))
            .map(it -> new Shape.Column(it.slot, it.name, firstScale(it)))
            .toList();
    return found.size() == names.size() ? found : null;
  }

  public String name() {
    return body.name;
  }

  public List<Column> columns() {
    return body.columns;
  }

  List<Ancestor> ancestors() {
    return Objects.requireNonNullElse(body.ancestors, List.of());
  }

  boolean isSent() {
    return body.rules != null && body.rules.send() != null;
  }

  public boolean hasKey() {
    return !body.key.isEmpty();
  }

  public List<Column> keyColumns() {
    return body.columns.stream().filter(column -> body.key.contains(column.slot)).toList();
  }

  public int width() {
    return widthOf(body);
  }

  private static int widthOf(Body body) {
    return body.columns.isEmpty() ? 0 : body.columns.getLast().slot + 1;
  }

  /** Null if the text of a row has other columns. */
  public @Nullable Image parse(String row) {
    List<@Nullable String> fields = body.columns.isEmpty() ? List.of() : Values.fields(row);
    if (fields.size() != body.columns.size()) {
      return null;
    }
    Image image = Image.unknown(width());
    for (int index = 0; index < fields.size(); index++) {
      image.set(body.columns.get(index).slot, fields.get(index));
    }
    return image;
  }

  /** The reverse. */
  public String text(Image row) {
    List<@Nullable String> fields = new ArrayList<>();
    body.columns.forEach(it -> fields.add(row.knows(it.slot) ? row.get(it.slot) : null));
    return Values.row(fields);
  }

  /**
   * Without a primary key, a row goes by all of its values, but for nulls in the newest columns.
   */
  public RowName nameOf(Image row) {
    if (hasKey()) {
      return new RowName(generation, Values.key(first(row), body.key));
    }
    Image whole = widened(first(row));
    var slots =
        new ArrayList<>(
            body.columns.stream().filter(each -> !each.generated).map(Column::slot).toList());
    long first = slots.stream().filter(slot -> slot < firstWidth).count();
    while (slots.size() > first && whole.get(slots.getLast()) == null) {
      slots.removeLast();
    }
    // A single value is not quoted, and could read like several.
    return new RowName(
        generation, (first < 2 && slots.size() > 1 ? "\"\"" : "") + Values.key(whole, slots));
  }

  /** A row with no key, with null in the columns that have been added since. */
  public Image widened(Image row) {
    Image whole = row.copy();
    for (int slot = row.width(); slot < width(); slot++) {
      whole.set(slot, null);
    }
    return whole;
  }

  /** Another name of a row, by the values to which a foreign key refers. No key starts like it. */
  public RowName aliasOf(Image row, List<Integer> slots) {
    return new RowName(generation, UNKNOWN + slots + Values.key(first(row), slots));
  }

  /** The first of its stored columns in which two images are known to differ. */
  public @Nullable Column difference(Image one, Image other) {
    for (Column column : body.columns) {
      if (!column.generated
          && one.knows(column.slot)
          && other.knows(column.slot)
          && !Values.areSame(
              first(column.slot, current(column.slot, one.get(column.slot))),
              first(column.slot, current(column.slot, other.get(column.slot))))) {
        return column;
      }
    }
    return null;
  }

  /** The same for rows that may be absent. */
  public boolean agree(@Nullable Image one, @Nullable Image other) {
    return (one == null || other == null)
        ? one == null && other == null
        : difference(one, other) == null;
  }
}
