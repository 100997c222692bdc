package dev.unpick.core.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Query.Mention;
import dev.unpick.model.api.Query.RowAt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Blanks;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes erased rows out of the records of other keys' actions, which have looked them up or cited
 * them. Only a row's own partition knows whether it is erased, so that one is asked.
 */
record ErasedReads(Catalog catalog, Leaders leaders) {
  private static final Pattern MOVE =
      Pattern.compile("(Repair \\d+ may have ).*(, as (\\d+-[0-9a-f.-]+):.*)", Pattern.DOTALL);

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

  /** The coordinator's notes of lost moves name an effect's reference, and end with its id. */
  Page<QuestionItem> hideInMoves(Page<QuestionItem> page) {
    Set<RowAt> erased =
        among(page.items().stream().map(ErasedReads::moveOf).filter(Objects::nonNull).toList());
    return new Page<>(
        page.items().stream()
            .map(it -> moveOf(it) != null && erased.contains(moveOf(it)) ? withoutNames(it) : it)
            .toList(),
        page.next());
  }

  private static @Nullable RowAt moveOf(QuestionItem item) {
    Matcher move = MOVE.matcher(item.note());
    return item.action() == null && move.matches() ? RowAt.of(ActionId.parse(move.group(3))) : null;
  }

  private static QuestionItem withoutNames(QuestionItem item) {
    String note = MOVE.matcher(item.note()).replaceFirst("$1taken a step for an erased key$2");
    return new QuestionItem(null, null, note, item.likely(), item.undone(), item.wrong());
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
      if (each.key() != null) {
        hide(tree.at(each.item()), service + ".", each.key());
      } else if (tree.at(each.item()) instanceof ObjectNode effect) {
        effect.put("note", Blanks.ERASED).set("sent", Json.treeOrText(Blanks.VALUE));
      }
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
