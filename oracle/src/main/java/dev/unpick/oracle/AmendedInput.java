package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Changes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an amendment makes of an input. */
final class AmendedInput {
  private AmendedInput() {}

  /** The changes to one list's items add up, whichever of them are in force. */
  static String of(String offered, List<String> edits) {
    JsonNode input = Json.read(offered, JsonNode.class);
    var byModel = Changes.Changed.of(offered);
    for (String edit : edits) {
      JsonNode changes = Json.read(edit, JsonNode.class);
      boolean meetsOthers = changes.findValue("bare") != null || !input.equals(byModel.bare());
      byModel = byModel.with(edit);
      input = changed(input, changes);
      // Only the model's own rule says which item it is that other amendments have changed.
      input = meetsOthers && hasLostAnItem(input) ? byModel.value().deepCopy() : input;
    }
    return Json.write(input);
  }

  private static boolean hasLostAnItem(JsonNode input) {
    return isNoList(input) || input.valueStream().anyMatch(AmendedInput::hasLostAnItem);
  }

  private static boolean isNoList(JsonNode node) {
    return node.path("was").isArray() && node.path("is").isArray();
  }

  /**
   * Whether an input is the right one, but that each change whose item is uncertain has gone to
   * some item of its list. Releases up to 0.7.0 did not ask about those.
   */
  static boolean mayHaveBeenGuessed(JsonNode right, JsonNode given) {
    if (isNoList(right)) {
      JsonNode is = right.get("is");
      List<JsonNode> changes =
          IntStream.range(0, right.get("was").size())
              .mapToObj(place -> right.get(Integer.toString(place)))
              .filter(Objects::nonNull)
              .toList();
      return given.isArray()
          && given.size() == is.size()
          && changes.stream().allMatch(it -> anyPlace(is, at -> took(is, given, at, it)))
          && !anyPlace(
              is,
              at ->
                  !is.get(at).equals(given.get(at))
                      && changes.stream().noneMatch(it -> took(is, given, at, it)));
    }
    if (right.isObject()) {
      return right.size() == given.size()
          && right.properties().stream()
              .allMatch(it -> mayHaveBeenGuessed(it.getValue(), given.path(it.getKey())));
    }
    return right.isArray()
        ? right.size() == given.size()
            && !anyPlace(right, at -> !mayHaveBeenGuessed(right.get(at), given.path(at)))
        : right.equals(given);
  }

  private static boolean took(JsonNode is, JsonNode given, int place, JsonNode change) {
    return mayHaveBeenGuessed(changed(is.get(place).deepCopy(), change), given.get(place));
  }

  private static boolean anyPlace(JsonNode list, IntPredicate test) {
    return IntStream.range(0, list.size()).anyMatch(test);
  }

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
    return !moved.isEmpty() && moved.size() == withoutLists(changes).size() ? moved : null;
  }

  private static JsonNode withoutLists(JsonNode changes) {
    return ((ObjectNode) changes.deepCopy()).without(List.of("was", "bare"));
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

  /** Whether an amended item has gone: none has only its values and those of the change. */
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
      return item.equals(other)
          || (!change.isMissingNode() && change.equals(other))
          || (item.isArray() && other.isArray() && change.isObject());
    }
    return Stream.concat(item.properties().stream(), other.properties().stream())
        .map(Map.Entry::getKey)
        .allMatch(name -> agree(item.path(name), other.path(name), change.path(name)));
  }

  private static JsonNode changed(JsonNode old, JsonNode changes) {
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
      return changed(old, withoutLists(changes));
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
