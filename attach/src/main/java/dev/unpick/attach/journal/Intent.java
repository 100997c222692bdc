package dev.unpick.attach.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What an update's statement shows and its images cannot. Whatever is not plainly one {@code
 * UPDATE} of the table shows nothing: its changes are then sets, which rest on the whole row.
 *
 * @param named the slots that it assigned, perhaps the values that they had
 * @param added those of them that it gave their own value, plus or minus a constant
 * @param blind it chose the row by its key alone, and returned nothing
 */
public record Intent(List<Integer> named, List<Integer> added, boolean blind) {
  static final Intent NONE = new Intent(List.of(), List.of(), false);

  /** The trigger cuts a statement off here. */
  private static final int MOST_CHARS = 4096;

  /** In the letters of {@link Tokens#sketch}. */
  private static final Pattern ADD = Pattern.compile("(c|zc,k)[-+]+k");

  private static final Pattern EQUALITY = Pattern.compile("c=-?k");

  static Intent of(String statement, Layout table) {
    Tokens all = statement.length() < MOST_CHARS ? Tokens.ofOnlyStatement(statement) : null;
    if (all == null || !all.startsWith("update")) {
      return NONE;
    }
    String target = all.after("update").before("set").tableName();
    if (!table.body().aliases().contains(target)) {
      return NONE;
    }
    Tokens rest = all.after("set");
    Tokens clause = rest.before("returning").before("where");
    var named = new ArrayList<Integer>();
    var added = new ArrayList<Integer>();
    for (Tokens assignment : clause.before("from").split(",")) {
      Tokens left = assignment.before("=");
      for (Layout.Column column : table.columns()) {
        if (left.lists(column.name())) {
          named.add(column.slot());
          if (column.scale() != null
              && ADD.matcher(assignment.after("=").sketch(column.name())).matches()
              && !clause.has("from")) {
            added.add(column.slot());
          }
        }
      }
    }
    boolean blind =
        !table.body().reacts() && !rest.has("returning") && isByKey(rest.after("where"), table);
    return new Intent(named, added, blind);
  }

  private static boolean isByKey(Tokens condition, Layout table) {
    List<Tokens> terms = condition.split("and");
    List<Layout.Column> key = table.keyColumns();
    return terms.size() == key.size()
        && key.stream()
            .allMatch(
                column ->
                    terms.stream()
                        .anyMatch(term -> EQUALITY.matcher(term.sketch(column.name())).matches()));
  }
}
