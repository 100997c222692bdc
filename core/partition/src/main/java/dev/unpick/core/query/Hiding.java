package dev.unpick.core.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.decision.CitedAnswers;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes what erased keys had out of an answer. Their actions are still listed, with who did what
 * when, so that counts add up and decisions can be answered.
 */
final class Hiding {
  static final String ERASED = "(erased)";

  /** The members of the views that can have an application's data. */
  private static final Set<String> TEXTS =
      Set.of("key", "reference", "answer", "detail", "note", "because");

  private static final Set<String> VALUES =
      Set.of("input", "before", "after", "fields", "payload", "sent", "right");

  private final Evidence evidence;
  private final ErasedKeys erased;
  private boolean changed;

  Hiding(Evidence evidence) {
    this.evidence = evidence;
    erased = evidence.parts.erased();
  }

  Reply apply(Query query, Reply reply) {
    boolean showsRows =
        reply instanceof Query.Rows
            || reply instanceof Query.ChangesUnder
            || reply instanceof Query.Versions
            || reply instanceof Query.Records;
    if (showsRows && evidence.parts.loss().awaitsBlocks()) {
      return Reply.refuse(
          Problem.UNAVAILABLE, "It has lost history, and has yet to hear what was erased");
    }
    if (!erased.any()) {
      return reply;
    }
    return switch (reply) {
      case Query.Rows rows ->
          new Query.Rows(
              rows.items().stream().filter(it -> !erased.isQueued(it.key())).toList(), rows.next());
      case Query.Said _
          when query instanceof Query.ListAnswers it && keysAt(it.position()) != null ->
          new Query.Said(List.of());
      case Query.Effects _,
          Query.Outside _,
          Query.Costs _,
          Query.Decisions _,
          Query.Trail _,
          Query.Writers _,
          Query.Versions _,
          Query.Records _,
          Query.Items _ -> {
        JsonNode tree = Json.MAPPER.valueToTree(reply);
        search(tree);
        yield changed ? Json.MAPPER.convertValue(tree, Reply.class) : reply;
      }
      default -> reply;
    };
  }

  private void search(JsonNode node) {
    ActionId id = subjectOf(node);
    Predicate<String> keys =
        id == null || id.partition() != evidence.parts.id() ? null : keysAt(id.position());
    if (keys != null) {
      changed = true;
      blank(node, keys);
    } else if (id == null) {
      node.forEach(this::search);
    }
  }

  /** The action that an item is about. */
  private static @Nullable ActionId subjectOf(JsonNode item) {
    for (String path : List.of("/action", "/action/id", "/affected/action/id", "/effect/action")) {
      if (item.at(path).isTextual()) {
        return ActionId.parse(item.at(path).textValue());
      }
    }
    return item.has("currency") && item.has("id")
        ? EffectId.parse(item.path("id").asText()).action()
        : null;
  }

  /** Null if nothing of an action is erased. A transaction's other rows are still shown. */
  private @Nullable Predicate<String> keysAt(Position position) {
    Revised revised = evidence.anywhere(position);
    if (revised == null || erased.hides(revised.action().key(), position)) {
      return revised == null ? null : _ -> true;
    }
    Set<String> keys =
        Stream.of(revised.action().run(), revised.current())
            .flatMap(Hiding::rowsOf)
            .filter(row -> evidence.words.isAttached(evidence.parts.id(), row))
            .filter(row -> erased.hides(erased.nameOf(row), position))
            .map(row -> CellTable.Page.parse(row.key()).row().key())
            .collect(Collectors.toSet());
    return keys.isEmpty() ? null : keys::contains;
  }

  private static Stream<RowRef> rowsOf(Run run) {
    return Stream.concat(
        run.writes().stream().map(Write::row), run.reads().rows().stream().map(Reads.Local::row));
  }

  private static void blank(JsonNode node, Predicate<String> keys) {
    if (!(node instanceof ObjectNode item)) {
      node.forEach(each -> blank(each, keys));
      return;
    }
    if (item.path("table").isTextual() && !keys.test(item.path("key").asText())) {
      return;
    }
    for (var member : item.properties()) {
      String name = member.getKey();
      JsonNode value = member.getValue();
      if (name.equals("key") && item.path("table").asText().endsWith(CitedAnswers.TABLE)) {
        continue; // It is an action's id.
      }
      if (name.equals("note") && value.asText().startsWith("Waits for ")) {
        continue; // The outbox's own words, with nothing but ids.
      }
      if (TEXTS.contains(name) && value.isTextual() && !value.textValue().isEmpty()) {
        member.setValue(item.textNode(ERASED));
      } else if (VALUES.contains(name) && !value.isNull() && holdsData(item, name)) {
        member.setValue(item.objectNode().put("erased", true));
      } else if (!name.equals("clue")) { // That only leads a search on, and is not shown.
        blank(value, keys);
      }
    }
  }

  /** A cost's sums stay, and a diff's input is a list of members. */
  private static boolean holdsData(ObjectNode item, String name) {
    return !item.has("currency") && !(name.equals("input") && item.has("cells"));
  }
}
