package dev.unpick.attach.journal;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.model.attach.RowName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns at one time. A row's image is an array of their text, by slot.
 *
 * @param generation shared by the layouts between which values keep their meaning
 */
public record Layout(long id, long rel, long generation, Body body) {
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
      boolean reacts) {}

  /**
   * See {@link CellChange} for the scale. Only the database needs what is inside a type.
   *
   * @param places its fixed decimal places, if they are too many for a scale
   */
  @JsonIgnoreProperties({"labels", "attributes"})
  public record Column(
      int slot,
      String name,
      boolean generated,
      long type,
      @Nullable Integer scale,
      @Nullable Integer places) {}

  /**
   * A foreign key, with its slots in the order of the other table's primary key. Format 1 gave a
   * partitioned table no name.
   *
   * @param sought if its values need not spell that key: the other table's slots that they equal,
   *     in their order
   */
  public record Parent(
      @Nullable String name, List<Integer> slots, @Nullable List<Integer> sought) {}

  public String name() {
    return body.name;
  }

  public List<Column> columns() {
    return body.columns;
  }

  public boolean hasKey() {
    return !body.key.isEmpty();
  }

  public List<Column> keyColumns() {
    return body.columns.stream().filter(column -> body.key.contains(column.slot)).toList();
  }

  public int width() {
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

  /** Without a primary key, a row goes by all of its values. */
  public RowName nameOf(Image row) {
    List<Integer> slots =
        hasKey()
            ? body.key
            : body.columns.stream().filter(each -> !each.generated).map(Column::slot).toList();
    return new RowName(generation, Values.key(row, slots));
  }

  /** Another name of a row, by the values to which a foreign key refers. No key starts like it. */
  public RowName aliasOf(Image row, List<Integer> slots) {
    return new RowName(generation, UNKNOWN + slots + Values.key(row, slots));
  }

  /** The first of its stored columns in which two images are known to differ. */
  public @Nullable Column difference(Image one, Image other) {
    for (Column column : body.columns) {
      if (!column.generated
          && one.knows(column.slot)
          && other.knows(column.slot)
          && !Values.areSame(one.get(column.slot), other.get(column.slot))) {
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
