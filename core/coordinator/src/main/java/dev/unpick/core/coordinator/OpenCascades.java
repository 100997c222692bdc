package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The groups of decisions whose members a plan has yet to finish undoing, one after another. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class OpenCascades {
  private List<String> cascades = new ArrayList<>();
  private TreeMap<String, Integer> cascadeOrders = new TreeMap<>();
  private TreeMap<String, Cascade.Bounds> cascadeBounds = new TreeMap<>();

  /**
   * @param order the place among the plan's orders of the one that asks for it
   * @param bounds the questions that are open or yet to come
   */
  void add(String group, int order, Cascade.@Nullable Bounds bounds) {
    cascades.add(group);
    cascadeOrders.put(group, order);
    if (bounds != null) {
      cascadeBounds.put(group, bounds);
    }
  }

  boolean areOver() {
    return cascades.isEmpty();
  }

  String group() {
    return cascades.getFirst();
  }

  int order() {
    return Objects.requireNonNull(cascadeOrders.get(group()));
  }

  Cascade.Bounds bounds() {
    return cascadeBounds.getOrDefault(group(), new Cascade.Bounds(Long.MAX_VALUE, List.of(), null));
  }

  void next() {
    cascadeBounds.remove(cascades.removeFirst());
  }
}
