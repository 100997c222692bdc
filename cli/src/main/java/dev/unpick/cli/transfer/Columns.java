package dev.unpick.cli.transfer;

import dev.unpick.cli.data.FieldTypes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.terminal.Words;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each column of a file is for. Names match whatever their case, spaces, _ and -. */
final class Columns {
  private static final Pattern FILLER = Pattern.compile("[\\h\\v_-]");

  private final FieldTypes types;
  private final List<String> keyColumns;
  private final Map<String, String> fields = new HashMap<>();
  private final Set<String> withoutField = new HashSet<>();

  Columns(FieldTypes types, ImportOptions options) {
    this.types = types;
    keyColumns =
        options.keyColumns.isEmpty() ? List.of(FileFormat.keyColumn(types)) : options.keyColumns;
    // A name that fits two fields fits neither, unless it is spelt exactly.
    types.names().stream()
        .collect(Collectors.groupingBy(Columns::plain))
        .forEach(
            (name, matches) ->
                matches.forEach(field -> fields.put(matches.size() == 1 ? name : field, field)));
    options.renamed.forEach(
        (column, field) -> {
          var _ = types.of(field);
          fields.put(plain(column), field);
        });
    options.ignored.forEach(column -> fields.remove(plain(column)));
    Stream.concat(keyColumns.stream(), options.ignored.stream())
        .map(Columns::plain)
        .forEach(withoutField::add);
  }

  /** Throws unless the key's columns are among these, and each of the others has one use. */
  void check(List<String> names) {
    for (String column : keyColumns) {
      if (names.stream().map(Columns::plain).filter(plain(column)::equals).count() != 1) {
        throw new IllegalArgumentException(
            "exactly one column must be named %s, or be given with --key. The columns are %s"
                .formatted(column, Words.shorten(Json.write(names))));
      }
    }
    var filled = new HashSet<String>();
    for (String name : names) {
      String field = fieldOf(name);
      if (field == null && !name.isBlank() && !withoutField.contains(plain(name))) {
        throw new IllegalArgumentException(
            "the column \"%s\" is none of the fields %s. Use --column 'COLUMN=FIELD' or --ignore COLUMN"
                .formatted(Words.shorten(name), types.names()));
      }
      if (field != null && !filled.add(field)) {
        throw new IllegalArgumentException("two columns are for the field " + field);
      }
    }
  }

  /** Whether cells could be a header: each of the key's columns is named by one of them. */
  boolean nameTheKey(List<String> cells) {
    return !keyPlaces(cells).contains(-1);
  }

  /** Whether a cell of an export would make its row look like a header. */
  static boolean namesAnExportsKey(String cell) {
    return Set.of("key", "$key").contains(plain(cell));
  }

  /** Whether one of the cells has the name of one of the columns. */
  static boolean shareAName(List<String> names, List<String> cells) {
    List<String> known = names.stream().map(Columns::plain).filter(it -> !it.isEmpty()).toList();
    return cells.stream().map(Columns::plain).anyMatch(known::contains);
  }

  static boolean areSame(List<String> names, List<String> others) {
    return spelling(names).equals(spelling(others));
  }

  private static String spelling(List<String> names) {
    return String.join("\n", names.stream().map(Columns::plain).toList()).stripTrailing();
  }

  /** The field that a column fills, if it fills one. */
  @Nullable String fieldOf(String column) {
    return fields.getOrDefault(column, fields.get(plain(column)));
  }

  /** Where the key's parts stand among columns that have been checked. */
  List<Integer> keyPlaces(List<String> names) {
    List<String> plainNames = names.stream().map(Columns::plain).toList();
    return keyColumns.stream().map(column -> plainNames.indexOf(plain(column))).toList();
  }

  /**
   * Joins a key's parts. A wrong key would load without complaint, so the usual ones are caught.
   */
  static String key(List<String> parts) {
    String key = String.join("/", parts);
    if (parts.stream().anyMatch(String::isEmpty) || key.length() > Limits.KEY_CHARS) {
      throw new IllegalArgumentException(
          "the key must have from 1 to " + Limits.KEY_CHARS + " characters");
    }
    return Limits.checkRowKey(key);
  }

  private static String plain(String name) {
    return FILLER.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
