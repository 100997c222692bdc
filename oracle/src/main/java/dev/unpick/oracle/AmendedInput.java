package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.history.Changes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an amendment makes of an input. */
final class AmendedInput {
  private AmendedInput() {}

  /** The changes by their items' present places. Null unless each is unique, and as it was. */
  private static @Nullable JsonNode following(JsonNode changes, JsonNode is) {
    List<JsonNode> before = changes.get("was").valueStream().toList();
    List<JsonNode> now = is.valueStream().toList();
    ObjectNode moved = ((ObjectNode) changes).objectNode();
    for (int place = 0; place < before.size(); place++) {
      JsonNode change = changes.get(Integer.toString(place));
      JsonNode item = before.get(place);
      if (change != null
          && Collections.frequency(before, item) == 1
          && Collections.frequency(now, item) == 1) {
        moved.set(Integer.toString(now.indexOf(item)), change);
      }
    }
    return !moved.isEmpty() && moved.size() == changes.size() - 1 ? moved : null;
  }

  private static boolean mayHaveMoved(JsonNode was, JsonNode is) {
    return was.size() != is.size()
        || IntStream.range(0, was.size())
            .anyMatch(
                place ->
                    !was.get(place).equals(is.get(place))
                        && is.valueStream().anyMatch(was.get(place)::equals));
  }

  /** Another item may have taken the place of one that is amended. */
  private static boolean anyItemDiffers(JsonNode changes, JsonNode is) {
    return IntStream.range(0, is.size())
        .filter(place -> changes.has(Integer.toString(place)))
        .anyMatch(place -> !is.get(place).equals(changes.get("was").get(place)));
  }

  /** Whether an amended item has gone: no item agrees with it where the change is silent. */
  private static boolean anyItemHasGone(JsonNode changes, JsonNode is) {
    JsonNode was = changes.get("was");
    for (int place = 0; place < was.size(); place++) {
      JsonNode item = was.get(place);
      JsonNode change = changes.get(Integer.toString(place));
      if (change != null && is.valueStream().noneMatch(other -> agree(item, other, change))) {
        return true;
      }
    }
    return false;
  }

  private static boolean agree(JsonNode item, JsonNode other, JsonNode change) {
    if (!item.isObject() || !other.isObject()) {
      return !change.isMissingNode() || item.equals(other);
    }
    return Stream.concat(item.properties().stream(), other.properties().stream())
        .map(Map.Entry::getKey)
        .allMatch(name -> agree(item.path(name), other.path(name), change.path(name)));
  }

  static JsonNode changed(JsonNode old, JsonNode changes) {
    if (!changes.isObject() || !old.isContainerNode() || (old.isArray() && changes.isEmpty())) {
      return changes;
    }
    if (old.isArray() && changes.has("was")) {
      if (anyItemHasGone(changes, old)) {
        // That is no list, so no handler takes it and a person is asked.
        return ((ObjectNode) changes.deepCopy()).set("is", old);
      }
      if (mayHaveMoved(changes.get("was"), old) || anyItemDiffers(changes, old)) {
        // Only the model's own rule says where an item is that has also changed.
        JsonNode moved = following(changes, old);
        return moved == null ? Changes.merge(old, changes) : changed(old, moved);
      }
      return changed(old, ((ObjectNode) changes.deepCopy()).without("was"));
    }
    for (var change : changes.properties()) {
      if (old instanceof ObjectNode members) {
        members.set(change.getKey(), changed(old.path(change.getKey()), change.getValue()));
      } else if (change.getKey().matches("[0-9]{1,9}")
          && old.has(Integer.parseInt(change.getKey()))) {
        int place = Integer.parseInt(change.getKey());
        ((ArrayNode) old).set(place, changed(old.get(place), change.getValue()));
      } else {
        return changes;
      }
    }
    return old;
  }
}
