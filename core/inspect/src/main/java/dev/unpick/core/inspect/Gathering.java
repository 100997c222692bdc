package dev.unpick.core.inspect;

import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Partial;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Query.Listing;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The questions behind one listing. It passes over the groups that are silent, and in the end
 * refuses with what the others have said.
 */
final class Gathering {
  private final Partitions partitions;
  private final SequencedMap<String, Partitions.Silent> silent = new LinkedHashMap<>();

  Gathering(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Null if a group that it asks is silent. */
  <T> @Nullable T unlessSilent(Supplier<T> question) {
    try {
      return question.get();
    } catch (Partitions.Silent e) {
      silent.putIfAbsent(e.group, e);
      return null;
    }
  }

  /** Their part of a repair is missing, whether or not they are asked. */
  void lacksTheAbsent(RepairView repair) {
    if (repair.outage() != null) {
      for (String group : repair.outage().absent()) {
        silent.putIfAbsent(
            group, new Partitions.Silent(group, "Repair " + repair.id() + " waits for it"));
      }
    }
  }

  /** Side by side. A silent group's answer is null. */
  <A> List<@Nullable A> askAll(List<Leaders.Ask> asks, Class<A> type) {
    var answers = new ArrayList<@Nullable A>();
    for (Reply reply : partitions.tryAll(asks)) {
      Leaders.Ask ask = asks.get(answers.size());
      answers.add(unlessSilent(() -> partitions.answerOrThrow(ask, reply, type)));
    }
    return answers;
  }

  /** By group, in the order given, without the silent ones. */
  <A> Map<Integer, A> askEach(List<Integer> groups, Command command, Class<A> type) {
    return byGroup(Partitions.asks(groups, _ -> command), type);
  }

  private <A> Map<Integer, A> byGroup(List<Leaders.Ask> asks, Class<A> type) {
    var answers = askAll(asks, type).iterator();
    var byGroup = new LinkedHashMap<Integer, A>();
    for (Leaders.Ask ask : asks) {
      A answer = answers.next();
      if (answer != null) {
        byGroup.put(ask.group(), answer);
      }
    }
    return byGroup;
  }

  /**
   * Reads every partition's listing, side by side.
   *
   * @param rounds the most queries to put to each
   * @return false if those were too few
   */
  <T> boolean readAll(
      List<Integer> groups,
      int rounds,
      Function<@Nullable String, Query> queryAfter,
      Class<? extends Listing<T>> type,
      BiConsumer<Integer, T> visitor) {
    List<Leaders.Ask> asks = Partitions.asks(groups, _ -> queryAfter.apply(null));
    for (int round = 0; round < rounds && !asks.isEmpty(); round++) {
      var following = new ArrayList<Leaders.Ask>();
      byGroup(asks, type)
          .forEach(
              (partition, listing) -> {
                listing.items().forEach(item -> visitor.accept(partition, item));
                if (listing.next() != null) {
                  following.add(new Leaders.Ask(partition, queryAfter.apply(listing.next())));
                }
              });
      asks = following;
    }
    return asks.isEmpty();
  }

  /** Returns the listing if every group has answered, and otherwise throws it in a refusal. */
  <T> T wholeOrThrow(T known) {
    if (silent.isEmpty()) {
      return known;
    }
    var partial = new Partial(List.copyOf(silent.keySet()), Json.MAPPER.valueToTree(known));
    String detail = silent.firstEntry().getValue().getMessage();
    throw new Refusal(new Reply.Refused(Problem.UNAVAILABLE, detail, null, partial));
  }

  Set<String> silent() {
    return silent.keySet();
  }

  boolean isWhole() {
    return silent.isEmpty();
  }

  void requireAll() {
    if (!silent.isEmpty()) {
      throw silent.firstEntry().getValue();
    }
  }
}
