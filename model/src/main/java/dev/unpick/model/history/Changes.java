package dev.unpick.model.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes to some members of an input, as an object that is merged into it. An object whose names
 * are all places in a list changes those items, so {@code {"lines":{"0":{"price":4}}}} leaves the
 * other lines alone. Its member {@code was} has the list that the places are in, since an item may
 * move. If earlier changes had set values in that list, {@code bare} has it without those, since
 * they may be taken back. Anything else replaces what is there.
 */
public final class Changes {
  private static final String WAS = "was";
  private static final String BARE = "bare";

  private Changes() {}

  /**
   * An input under some changes.
   *
   * @param bare has the same lists and objects, but none of the plain values that those have set
   */
  public record Changed(JsonNode value, JsonNode bare) {
    public static Changed of(String input) {
      JsonNode value = Json.read(input, JsonNode.class);
      return new Changed(value, value.deepCopy());
    }

    /** It uses this one up. */
    public Changed with(String changes) {
      return merge(this, Json.read(changes, JsonNode.class));
    }

    /** Further changes, with each list whose items they name as their author sees it here. */
    public String withLists(JsonNode changes) {
      JsonNode anchored = changes.deepCopy();
      anchor(this, anchored);
      return Json.write(anchored);
    }

    private Changed member(String name) {
      return new Changed(value.path(name), bare.path(name));
    }

    private Changed item(int place) {
      return new Changed(value.path(place), bare.path(place));
    }
  }

  public static String apply(String input, String changes) {
    return Json.write(Changed.of(input).with(changes).value);
  }

  /** It may change the old value, and shares nothing with the changes. */
  public static JsonNode merge(JsonNode old, JsonNode changes) {
    return merge(new Changed(old, old.deepCopy()), changes).value;
  }

  private static Changed merge(Changed old, JsonNode changes) {
    if (old.value instanceof ObjectNode members && changes.isObject()) {
      for (var change : changes.properties()) {
        Changed merged = merge(old.member(change.getKey()), change.getValue());
        members.set(change.getKey(), merged.value);
        if (!merged.bare.isMissingNode()) {
          ((ObjectNode) old.bare).set(change.getKey(), merged.bare);
        }
      }
      return old;
    }
    if (old.value instanceof ArrayNode items
        && (changes.path(WAS).isArray() || namesPlaces(changes, items.size()))) {
      return mergeItems(old, changes);
    }
    boolean isPlain = !changes.isContainerNode() && !old.bare.isContainerNode();
    return new Changed(changes.deepCopy(), isPlain ? old.bare : changes.deepCopy());
  }

  /** If an item is not to be found, the result is no list, and so fits no handler. */
  private static Changed mergeItems(Changed old, JsonNode changes) {
    var items = (ArrayNode) old.value;
    var bare = (ArrayNode) old.bare;
    ArrayNode was = changes.get(WAS) instanceof ArrayNode seen ? seen : items;
    Map<Integer, JsonNode> found = find(was, items, changes);
    if (found == null) {
      found = find(changes.get(BARE) instanceof ArrayNode seen ? seen : was, bare, changes);
    }
    if (found == null) {
      JsonNode noList = ((ObjectNode) changes.deepCopy()).set("is", items);
      return new Changed(noList, noList.deepCopy());
    }
    found.forEach(
        (place, change) -> {
          Changed merged = merge(old.item(place), change);
          items.set(place, merged.value);
          bare.set(place, merged.bare);
        });
    return old;
  }

  /** The changes by their items' present places. Null unless each is certain. */
  private static @Nullable Map<Integer, JsonNode> find(
      ArrayNode was, ArrayNode now, JsonNode changes) {
    var found = new TreeMap<Integer, JsonNode>();
    for (var change : changes.properties()) {
      if (!change.getKey().equals(WAS) && !change.getKey().equals(BARE)) {
        int place =
            isPlace(change.getKey(), was.size())
                ? Places.find(was, Integer.parseInt(change.getKey()), now, change.getValue())
                : Places.NONE;
        if (place == Places.NONE || found.put(place, change.getValue()) != null) {
          return null;
        }
      }
    }
    return found;
  }

  /** The reverse of {@link Changed#withLists}, since a retry may see other lists. */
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
        members.remove(List.of(WAS, BARE));
      }
      members.forEach(Changes::unanchor);
    }
  }

  private static void anchor(Changed old, JsonNode changes) {
    if (old.value.isObject()) {
      changes.properties().forEach(each -> anchor(old.member(each.getKey()), each.getValue()));
    } else if (old.value.isArray() && namesPlaces(changes, old.value.size())) {
      changes
          .properties()
          .forEach(each -> anchor(old.item(Integer.parseInt(each.getKey())), each.getValue()));
      ((ObjectNode) changes).set(WAS, old.value);
      if (!old.bare.equals(old.value)) {
        ((ObjectNode) changes).set(BARE, old.bare);
      }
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
