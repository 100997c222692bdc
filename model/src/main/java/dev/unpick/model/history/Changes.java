package dev.unpick.model.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes to some members of an input, as an object that is merged into it. An object whose names
 * are all places in a list changes those items, so {@code {"lines":{"0":{"price":4}}}} leaves the
 * other lines alone. Its member {@code was} has the list that the places are in, since an item may
 * move. Anything else replaces what is there.
 */
public final class Changes {
  private static final String WAS = "was";

  private Changes() {}

  public static String apply(String input, String changes) {
    return Json.write(merge(Json.read(input, JsonNode.class), Json.read(changes, JsonNode.class)));
  }

  /** It may change the old value, and shares nothing with the changes. */
  public static JsonNode merge(@Nullable JsonNode old, JsonNode changes) {
    if (old instanceof ObjectNode members && changes.isObject()) {
      for (var change : changes.properties()) {
        members.set(change.getKey(), merge(members.get(change.getKey()), change.getValue()));
      }
      return members;
    }
    if (old instanceof ArrayNode items && changes.get(WAS) instanceof ArrayNode was) {
      return mergeItems(items, was, changes);
    }
    if (old instanceof ArrayNode items && namesPlaces(changes, items.size())) {
      return mergeItems(items, items, changes);
    }
    return changes.deepCopy();
  }

  /** If an item is not to be found, the result is no list, and so fits no handler. */
  private static JsonNode mergeItems(ArrayNode items, ArrayNode was, JsonNode changes) {
    var found = new TreeMap<Integer, JsonNode>();
    for (var change : changes.properties()) {
      if (!change.getKey().equals(WAS)) {
        int place =
            isPlace(change.getKey(), was.size())
                ? Places.find(was, Integer.parseInt(change.getKey()), items, change.getValue())
                : Places.NONE;
        if (place == Places.NONE || found.put(place, change.getValue()) != null) {
          return ((ObjectNode) changes.deepCopy()).set("is", items);
        }
      }
    }
    found.forEach((place, change) -> items.set(place, merge(items.get(place), change)));
    return items;
  }

  /** The changes, with each list whose items they name as their author saw it in an input. */
  public static String withListsOf(String input, JsonNode changes) {
    JsonNode anchored = changes.deepCopy();
    anchor(Json.read(input, JsonNode.class), anchored);
    return Json.write(anchored);
  }

  /** The reverse, since a retry may see other lists. */
  public static String withoutLists(String changes) {
    if (!changes.contains(WAS)) {
      return changes;
    }
    JsonNode plain = Json.read(changes, JsonNode.class);
    unanchor(plain);
    return Json.write(plain);
  }

  private static void unanchor(JsonNode changes) {
    if (changes instanceof ObjectNode members) {
      if (members.properties().stream()
          .anyMatch(each -> isPlace(each.getKey(), Integer.MAX_VALUE))) {
        members.remove(WAS);
      }
      members.forEach(Changes::unanchor);
    }
  }

  private static void anchor(JsonNode old, JsonNode changes) {
    if (old.isObject()) {
      changes.properties().forEach(each -> anchor(old.path(each.getKey()), each.getValue()));
    } else if (old.isArray() && namesPlaces(changes, old.size())) {
      changes
          .properties()
          .forEach(each -> anchor(old.get(Integer.parseInt(each.getKey())), each.getValue()));
      ((ObjectNode) changes).set(WAS, old);
    }
  }

  private static boolean namesPlaces(JsonNode changes, int size) {
    return !changes.properties().isEmpty()
        && changes.properties().stream().allMatch(each -> isPlace(each.getKey(), size));
  }

  private static boolean isPlace(String name, int size) {
    return name.matches("[0-9]{1,9}") && Integer.parseInt(name) < size;
  }
}
