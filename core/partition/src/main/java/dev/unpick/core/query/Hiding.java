package dev.unpick.core.query;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.Blanks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes what erased keys had out of an answer. Their actions are still listed, with who did what
 * when, so that counts add up and decisions can be answered.
 */
final class Hiding {
  static final String ERASED = Blanks.ERASED;

  /** A partition that is slow to hear of an order shows its rows until then. */
  private static final long HEARING_MICROS = TimeUnit.DAYS.toMicros(1);

  private static final long RECEIPT_MICROS = TimeUnit.MICROSECONDS.convert(Limits.RECEIPT_LIFETIME);

  private final Evidence evidence;
  private final ErasedKeys erased;
  private final List<Query.Mention> mentions = new ArrayList<>();

  /** Whether any row of an attached database may have been erased in a history that is lost. */
  private final boolean awaitsNames;

  private boolean changed;

  Hiding(Evidence evidence) {
    this.evidence = evidence;
    erased = evidence.parts.erased();
    awaitsNames = erased.any() && erased.unnamed().hasAnyBefore(evidence.parts.loss().foundAt());
  }

  Reply apply(Query query, Reply reply) {
    boolean showsRows =
        reply instanceof Query.Rows
            || reply instanceof Query.ChangesUnder
            || reply instanceof Query.ErasedRows
            || reply instanceof Query.Versions
            || reply instanceof Query.Records;
    if (showsRows && evidence.parts.loss().awaitsBlocks()) {
      return Reply.refuse(
          Problem.UNAVAILABLE, "It has lost history, and has yet to hear what was erased");
    }
    if (awaitsNames && (reply instanceof Query.Versions || reply instanceof Query.Records)) {
      return Reply.refuse(
          Problem.UNAVAILABLE,
          "It has lost history, and shows no rows until its adapter has said which were erased");
    }
    if (!erased.any() && !mayBeErased(evidence.horizon() - RECEIPT_MICROS)) {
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
        search(tree, "");
        Reply shown = changed ? Json.MAPPER.convertValue(tree, Reply.class) : reply;
        yield mentions.isEmpty() ? shown : new Query.Mentioning(shown, mentions);
      }
      default -> reply;
    };
  }

  /** Whether any partition may have erased what was read at a clock value. */
  private boolean mayBeErased(long readAt) {
    return erased.eras().witnessed() != 0 && readAt < erased.eras().witnessed() + HEARING_MICROS;
  }

  /** Those of this partition's rows that are erased. An answer's row stands for its action. */
  Query.ErasedRows find(List<Query.RowAt> rows) {
    return new Query.ErasedRows(
        erased.any() ? rows.stream().filter(this::isErased).toList() : List.of());
  }

  private boolean isErased(Query.RowAt read) {
    // Nothing tells whose an action was that a resume or a restore has lost.
    return read.row().table() == RowRef.ANSWERS
        ? keysAt(read.point()) != null
            || (evidence.parts.loss().foundAt() != 0 && evidence.anywhere(read.point()) == null)
        : awaitsNames || erased.hides(erased.nameOf(read.row()), read.point());
  }

  private void search(JsonNode node, String pointer) {
    ActionId id = subjectOf(node);
    if (id == null) {
      node.properties()
          .forEach(
              it ->
                  search(it.getValue(), pointer + JsonPointer.empty().appendProperty(it.getKey())));
      for (int index = 0; node.isArray() && index < node.size(); index++) {
        search(node.get(index), pointer + "/" + index);
      }
    } else if (id.partition() == evidence.parts.id()) {
      Predicate<String> keys = keysAt(id.position());
      if (keys != null) {
        changed = true;
        Blanks.blank(node, keys);
      }
      mentionReads(id.position(), pointer);
      mentionLender(node, pointer);
    }
  }

  /** Notes the rows of other keys that an item's action has looked up or cited. */
  private void mentionReads(Position position, String pointer) {
    Revised revised = evidence.anywhere(position);
    if (revised == null) {
      return;
    }
    Stream.concat(
            Stream.of(revised.action().run()), revised.revisions().stream().map(Revision::run))
        .flatMap(run -> run.reads().remotes().stream())
        .filter(read -> read.row().table() != RowRef.ANSWERS && mayBeErased(read.point().clock()))
        .map(
            read ->
                new Query.Mention(
                    pointer,
                    new Query.RowAt(read.partition(), read.row(), read.point()),
                    shownKey(read.partition(), read.row())))
        .distinct()
        .forEach(mentions::add);
  }

  /** An effect shows as sent what it has taken over from another key's action. */
  private void mentionLender(JsonNode item, String pointer) {
    ActionId lender =
        item.hasNonNull("sent") && item.path("id").asText().contains(":")
            ? evidence.outbox.balances().lenderOf(EffectId.parse(item.path("id").asText()))
            : null;
    if (lender != null) {
      mentions.add(new Query.Mention(pointer, Query.RowAt.of(lender), null));
    }
  }

  private String shownKey(int partition, RowRef row) {
    return evidence.words.isAttached(partition, row)
        ? CellTable.Page.parse(row.key()).row().key()
        : row.key();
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
    if (revised == null || awaitsNames || erased.hides(revised.action())) {
      return revised == null ? null : _ -> true;
    }
    Set<String> keys =
        Stream.of(revised.action().run(), revised.current())
            .flatMap(Hiding::rowsOf)
            .filter(row -> evidence.words.isAttached(evidence.parts.id(), row))
            .filter(row -> erased.hides(erased.nameOf(row), position))
            .map(row -> shownKey(evidence.parts.id(), row))
            .collect(Collectors.toSet());
    return keys.isEmpty() ? null : keys::contains;
  }

  private static Stream<RowRef> rowsOf(Run run) {
    return Stream.concat(
        run.writes().stream().map(Write::row), run.reads().rows().stream().map(Reads.Local::row));
  }
}
