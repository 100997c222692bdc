package dev.unpick.core.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Query.Mention;
import dev.unpick.model.api.Query.RowAt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Blanks;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes erased rows out of the records of other keys' actions, which have looked them up or cited
 * them. Only a row's own partition knows whether it is erased, so that one is asked.
 */
record ErasedReads(Catalog catalog, Leaders leaders) {
  /** Every partition's reply passes through here. */
  List<Reply> hideIn(List<Reply> replies) {
    Set<RowAt> erased =
        among(
            replies.stream()
                .flatMap(
                    it -> it instanceof Query.Mentioning some ? some.mentions().stream() : null)
                .map(Mention::row)
                .toList());
    return replies.stream()
        .map(it -> it instanceof Query.Mentioning some ? hide(some, erased) : it)
        .toList();
  }

  /** A row whose partition is silent counts as erased, unless no order concerns that partition. */
  Set<RowAt> among(Collection<RowAt> rows) {
    if (rows.isEmpty()) {
      return Set.of();
    }
    Map<Integer, List<RowAt>> byOwner =
        rows.stream()
            .distinct()
            .collect(Collectors.groupingBy(RowAt::partition, TreeMap::new, Collectors.toList()));
    List<Leaders.Ask> asks =
        byOwner.entrySet().stream()
            .map(it -> new Leaders.Ask(it.getKey(), new Query.FindErased(it.getValue())))
            .toList();
    var erased = new HashSet<RowAt>();
    var replies = leaders.ask(asks).iterator();
    byOwner.forEach(
        (owner, asked) -> {
          if (replies.next() instanceof Query.ErasedRows found) {
            erased.addAll(found.rows());
          } else if (mayHaveErased(owner)) {
            erased.addAll(asked);
          }
        });
    return erased;
  }

  private boolean mayHaveErased(int partition) {
    var list = new ErasureCommand.ListErasures(Long.MAX_VALUE, Integer.MAX_VALUE);
    Reply reply = leaders.ask(List.of(new Leaders.Ask(Catalog.COORDINATOR, list))).getFirst();
    return !(reply instanceof Reply.Erasures known)
        || known.orders().stream()
            .anyMatch(it -> it.retiredMicros() == null && it.partitions().contains(partition));
  }

  private Reply hide(Query.Mentioning answer, Set<RowAt> erased) {
    List<Mention> hidden =
        answer.mentions().stream().filter(it -> erased.contains(it.row())).toList();
    if (hidden.isEmpty()) {
      return answer.reply();
    }
    JsonNode tree = Json.MAPPER.valueToTree(answer.reply());
    for (Mention each : hidden) {
      String service = catalog.ofPartition(each.row().partition()).name();
      hide(tree.at(each.item()), service + ".", each.key());
    }
    return Json.MAPPER.convertValue(tree, Reply.class);
  }

  private static void hide(JsonNode node, String tablePrefix, String key) {
    if (node instanceof ObjectNode item && item.path("table").isTextual()) {
      if (item.path("table").asText().startsWith(tablePrefix)
          && item.path("key").asText().equals(key)) {
        Blanks.blank(item, _ -> true);
      }
      return;
    }
    if (node instanceof ObjectNode item) {
      Blanks.blankSentencesWith(key, item);
    }
    node.forEach(member -> hide(member, tablePrefix, key));
  }
}
