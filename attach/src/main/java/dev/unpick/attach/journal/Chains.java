package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Orders one part's changes of a row by their values. Entries of earlier formats have no tuples for
 * {@link EarlyChanges} to go by.
 */
final class Chains {
  private static final int MOST_REORDERED = 64;

  private Chains() {}

  static List<Edit> ordered(List<Edit> edits) {
    var places = new HashMap<RowName, List<Integer>>();
    for (int at = 0; at < edits.size(); at++) {
      if (edits.get(at).layout().hasKey()) {
        places.computeIfAbsent(edits.get(at).row(), _ -> new ArrayList<>()).add(at);
      }
    }
    for (List<Integer> own : places.values()) {
      if (own.size() > 1 && own.size() <= MOST_REORDERED) {
        List<Edit> chain = chained(own.stream().map(edits::get).toList());
        for (int index = 0; index < own.size(); index++) {
          edits.set(own.get(index), chain.get(index));
        }
      }
    }
    return edits;
  }

  /** As they are, if no order is found. An undo of that row is then refused. */
  private static List<Edit> chained(List<Edit> edits) {
    for (int start = 0; start < edits.size(); start++) {
      var rest = new ArrayList<>(edits);
      var chain = new ArrayList<Edit>();
      for (int next = start; next < rest.size(); next = successor(chain.getLast(), rest)) {
        chain.add(rest.remove(next));
      }
      if (rest.isEmpty()) {
        return chain;
      }
    }
    return edits;
  }

  private static int successor(Edit edit, List<Edit> others) {
    int at = 0;
    while (at < others.size() && !edit.layout().agree(edit.after(), others.get(at).before())) {
      at++;
    }
    return at;
  }
}
