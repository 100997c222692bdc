package dev.unpick.core.inspect;

import dev.unpick.model.api.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a decider was shown of a group. A plan's groups grow with live traffic, so members that came
 * later are left out of a decision instead of voiding it.
 */
record Shown(Map<Integer, Share> shares) {
  /** A partition's members up to a clock value, with their fingerprint sealed. */
  record Share(long lastClock, long fingerprint) {}

  static Shown of(Map<Integer, Query.GroupCount> parts, Viewer viewer) {
    var shares = new TreeMap<Integer, Share>();
    parts.forEach(
        (partition, part) ->
            shares.put(
                partition,
                new Share(part.lastClock(), viewer.seal().applyAsLong(part.fingerprint()))));
    return new Shown(shares);
  }

  static Shown parse(String text) {
    var shares = new TreeMap<Integer, Share>();
    for (String share : text.split("_", -1)) {
      if (!share.matches("[0-9]{1,5}(\\.[0-9a-f]{1,16}){2}")) {
        throw new IllegalArgumentException("seen is not a value that a group came with");
      }
      String[] parts = share.split("\\.", -1);
      shares.put(
          Integer.parseInt(parts[0]),
          new Share(Long.parseUnsignedLong(parts[1], 16), Long.parseUnsignedLong(parts[2], 16)));
    }
    return new Shown(shares);
  }

  /** Those of the members that were shown, or null if they are no longer what was shown. */
  @Nullable List<Query.Open> among(Map<Integer, List<Query.Open>> members, Viewer viewer) {
    var shown = new ArrayList<Query.Open>();
    for (var entry : shares.entrySet()) {
      List<Query.Open> part = upToLast(entry.getKey(), members);
      if (viewer.seal().applyAsLong(part.stream().mapToLong(Query.Open::fingerprint).sum())
          != entry.getValue().fingerprint()) {
        return null;
      }
      shown.addAll(part);
    }
    return shown;
  }

  /** How many of the members are no later than those that were shown. */
  long countAmong(Map<Integer, List<Query.Open>> members) {
    return shares.keySet().stream().mapToLong(it -> upToLast(it, members).size()).sum();
  }

  private List<Query.Open> upToLast(int partition, Map<Integer, List<Query.Open>> members) {
    long last = Objects.requireNonNull(shares.get(partition)).lastClock();
    return members.getOrDefault(partition, List.of()).stream()
        .filter(open -> open.clock() <= last)
        .toList();
  }

  @Override
  public String toString() {
    var text = new StringJoiner("_");
    shares.forEach(
        (partition, share) ->
            text.add("%s.%x.%x".formatted(partition, share.lastClock, share.fingerprint)));
    return text.toString();
  }
}
