package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Changes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an amendment makes of an input. */
final class AmendedInput {
  private AmendedInput() {}

  /**
   * An input under some amendments.
   *
   * @param bare without the plain values that they have set, since those may be taken back
   */
  private record Input(JsonNode value, JsonNode bare) {
    Input at(String name) {
      return new Input(value.path(name), bare.path(name));
    }

    Input at(int place) {
      return new Input(value.path(place), bare.path(place));
    }
  }

  /** The changes to one list's items add up, whichever of them are in force. */
  static String of(String offered, List<String> edits) {
    var byEngine = new ArrayList<JsonNode>();
    var changed = Changes.Changed.of(offered);
    for (String edit : edits) {
      changed = changed.with(edit);
      byEngine.add(changed.value().deepCopy());
    }
    return of(offered, edits, byEngine);
  }

  /**
   * @param claims what the engine makes of it after each edit. They only choose among the results
   *     that {@link ListItems} allows
   */
  static String of(String offered, List<String> edits, List<JsonNode> claims) {
    JsonNode first = Json.read(offered, JsonNode.class);
    var input = new Input(first, first);
    for (int at = 0; at < edits.size(); at++) {
      input = changed(input, Json.read(edits.get(at), JsonNode.class), claims.get(at));
    }
    return Json.write(input.value);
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
    return mayHaveBeenGuessed(
        changed(new Input(is.get(place), is.get(place)), change, given.get(place)).value,
        given.get(place));
  }

  private static boolean anyPlace(JsonNode list, IntPredicate test) {
    return IntStream.range(0, list.size()).anyMatch(test);
  }

  /** It alters none of its arguments. */
  private static Input changed(Input old, JsonNode changes, JsonNode claim) {
    if (old.value.isObject() && changes.isObject()) {
      ObjectNode value = old.value.deepCopy();
      ObjectNode bare = old.bare.deepCopy();
      for (var change : changes.properties()) {
        String name = change.getKey();
        Input member = changed(old.at(name), change.getValue(), claim.path(name));
        value.set(name, member.value);
        if (!member.bare.isMissingNode()) {
          bare.set(name, member.bare);
        }
      }
      return new Input(value, bare);
    }
    if (old.value.isArray() && (changes.path("was").isArray() || namesItems(changes, old.value))) {
      return changedItems(old, changes, claim);
    }
    return new Input(
        changes, changes.isContainerNode() || old.bare.isContainerNode() ? changes : old.bare);
  }

  private static boolean namesItems(JsonNode changes, JsonNode list) {
    return !changes.properties().isEmpty() && changes.size() == placesIn(changes, list).size();
  }

  private static List<Integer> placesIn(JsonNode changes, JsonNode list) {
    return IntStream.range(0, list.size())
        .filter(place -> changes.has(Integer.toString(place)))
        .boxed()
        .toList();
  }

  private static Input changedItems(Input old, JsonNode changes, JsonNode claim) {
    JsonNode was = changes.has("was") ? changes.get("was") : old.value;
    List<Integer> places = placesIn(changes, was);
    List<ListItems> views =
        List.of(
            new ListItems(was, old.value),
            new ListItems(changes.has("bare") ? changes.get("bare") : was, old.bare));
    // That is no list, so no handler takes it and a person is asked.
    JsonNode noList = ((ObjectNode) changes.deepCopy()).set("is", old.value);
    var asked = new Input(noList, noList);
    if (isNoList(claim)
        && views.stream().noneMatch(it -> places.stream().allMatch(it::isCertain))) {
      return asked;
    }
    List<Input> allowed =
        views.stream()
            .map(view -> changedItems(old, changes, view, claim))
            .filter(Objects::nonNull)
            .toList();
    return allowed.stream()
        .filter(it -> it.value.equals(claim))
        .findFirst()
        .orElse(allowed.isEmpty() ? asked : allowed.getFirst());
  }

  /** Null unless each change has one item of its own to go to. */
  private static @Nullable Input changedItems(
      Input old, JsonNode changes, ListItems items, JsonNode claim) {
    ArrayNode value = old.value.deepCopy();
    ArrayNode bare = old.bare.deepCopy();
    var taken = new HashSet<Integer>();
    for (int place : placesIn(changes, items.was())) {
      JsonNode change = changes.get(Integer.toString(place));
      Integer now = items.placeOf(place, change);
      if (now == null || !taken.add(now)) {
        return null;
      }
      Input item = changed(old.at(now), change, claim.path(now));
      value.set(now, item.value);
      bare.set(now, item.bare);
    }
    return new Input(value, bare);
  }
}
