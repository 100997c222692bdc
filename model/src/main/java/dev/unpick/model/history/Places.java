package dev.unpick.model.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds an item again in a list that may have changed. Items have no identity but their values. */
final class Places {
  static final int NONE = -1;

  private Places() {}

  /**
   * Where the item of a place is now, or {@link #NONE} if that is not certain.
   *
   * @param change what is to be merged into it
   */
  static int find(ArrayNode was, int place, ArrayNode now, JsonNode change) {
    JsonNode item = was.get(place);
    if (was.size() == now.size()
        && isSameItem(item, now.get(place), change)
        && !mayHaveMoved(was, place, now)
        && !mayHaveMoved(now, place, was)) {
      return place;
    }
    int same = only(was, item, now, UnaryOperator.identity());
    if (same != NONE || !item.isObject()) {
      return same;
    }
    int alike = only(was, item, now, each -> without(each, change));
    return alike != NONE && isSameItem(item, now.get(alike), change) ? alike : NONE;
  }

  /**
   * Whether each value of an item is as it was, or as the change would make it. Any value may be
   * what says which item it is: a number that the change replaces can be an id as well as a price.
   */
  private static boolean isSameItem(JsonNode one, JsonNode other, JsonNode change) {
    if (one.isObject() && other.isObject() && (change.isObject() || change.isMissingNode())) {
      return Stream.concat(one.properties().stream(), other.properties().stream())
          .map(Map.Entry::getKey)
          .allMatch(name -> isSameItem(one.path(name), other.path(name), change.path(name)));
    }
    // The items of a list within it are sought in their turn.
    return (one.isArray() && other.isArray() && change.isObject())
        || other.equals(one)
        || (!change.isMissingNode() && other.equals(change));
  }

  /** Whether the other list has changed elsewhere, to something more like the item of a place. */
  private static boolean mayHaveMoved(ArrayNode one, int place, ArrayNode other) {
    JsonNode item = one.get(place);
    long own = likeness(item, other.get(place));
    return IntStream.range(0, other.size())
        .anyMatch(at -> likeness(item, other.get(at)) > own && !other.get(at).equals(one.get(at)));
  }

  private static long likeness(JsonNode one, JsonNode other) {
    return one.equals(other)
        ? Long.MAX_VALUE
        : one.properties().stream()
            .filter(member -> member.getValue().equals(other.get(member.getKey())))
            .count();
  }

  /** The place of the one item that looks like it, if it had no twin either. */
  private static int only(
      ArrayNode was, JsonNode item, ArrayNode now, UnaryOperator<JsonNode> look) {
    JsonNode sought = look.apply(item);
    int[] places =
        IntStream.range(0, now.size())
            .filter(at -> look.apply(now.get(at)).equals(sought))
            .toArray();
    long twins =
        IntStream.range(0, was.size()).filter(at -> look.apply(was.get(at)).equals(sought)).count();
    return places.length == 1 && twins == 1 ? places[0] : NONE;
  }

  private static JsonNode without(JsonNode item, JsonNode change) {
    JsonNode rest = item.deepCopy();
    if (rest instanceof ObjectNode members) {
      change.properties().forEach(member -> members.remove(member.getKey()));
    }
    return rest;
  }
}
