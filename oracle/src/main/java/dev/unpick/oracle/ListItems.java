package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which item of a list an amendment may go to.
 *
 * @param was the list as the amendment's author saw it
 * @param is the list as it is now
 */
record ListItems(JsonNode was, JsonNode is) {
  /** Whether an item is beyond doubt still there, so that nobody may be asked about it. */
  boolean isCertain(int place) {
    return was.equals(is) || (hasNoTwin(place) && equalTo(place).size() == 1);
  }

  /**
   * Where the item of a place may be now, if anywhere. It has only its old values and those of the
   * change, and it has stayed in its place or is the only such item.
   */
  @Nullable Integer placeOf(int place, JsonNode change) {
    if (isCertain(place)) {
      return was.equals(is) ? Integer.valueOf(place) : equalTo(place).getFirst();
    }
    List<Integer> alike =
        IntStream.range(0, is.size())
            .filter(at -> agree(was.path(place), is.get(at), change))
            .boxed()
            .toList();
    if (was.size() == is.size() && alike.contains(place)) {
      return place;
    }
    return alike.size() == 1 && hasNoTwin(place) ? alike.getFirst() : null;
  }

  private boolean hasNoTwin(int place) {
    return was.valueStream().filter(was.path(place)::equals).count() == 1;
  }

  private List<Integer> equalTo(int place) {
    return IntStream.range(0, is.size())
        .filter(at -> is.get(at).equals(was.path(place)))
        .boxed()
        .toList();
  }

  private static boolean agree(JsonNode item, JsonNode other, JsonNode change) {
    if (!item.isObject() || !other.isObject() || !(change.isObject() || change.isMissingNode())) {
      return item.equals(other)
          || (!change.isMissingNode() && change.equals(other))
          || (item.isArray() && other.isArray() && change.isObject());
    }
    return Stream.concat(item.properties().stream(), other.properties().stream())
        .map(Map.Entry::getKey)
        .allMatch(name -> agree(item.path(name), other.path(name), change.path(name)));
  }
}
