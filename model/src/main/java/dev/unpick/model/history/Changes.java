package dev.unpick.model.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import org.jspecify.annotations.Nullable;

/**
 * Changes to some members of an input, as an object that is merged into it. An object whose names
 * are all places in a list changes those items, so {@code {"lines":{"0":{"price":4}}}} leaves the
 * other lines alone. Anything else replaces what is there.
 */
public final class Changes {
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
    if (old instanceof ArrayNode items && namesPlaces(changes, items.size())) {
      for (var change : changes.properties()) {
        int place = Integer.parseInt(change.getKey());
        items.set(place, merge(items.get(place), change.getValue()));
      }
      return items;
    }
    return changes.deepCopy();
  }

  private static boolean namesPlaces(JsonNode changes, int size) {
    return !changes.properties().isEmpty()
        && changes.properties().stream()
            .allMatch(
                each ->
                    each.getKey().matches("[0-9]{1,9}") && Integer.parseInt(each.getKey()) < size);
  }
}
