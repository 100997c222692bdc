package dev.unpick.core.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Ruling;
import java.util.Collection;
import java.util.Set;

/** Verdicts are kept for ever, and may have an action's input or what it read. */
final class ErasedVerdicts {
  private static final Set<Ruling.Choice> WITH_DATA =
      Set.of(Ruling.Choice.REPLACE, Ruling.Choice.EDIT, Ruling.Choice.ANSWERED, Ruling.Choice.ASK);

  private ErasedVerdicts() {}

  static boolean hasInput(Ruling.Verdict verdict) {
    return WITH_DATA.contains(verdict.choice()) && verdict.input().length() > "{}".length();
  }

  static Ruling.Verdict blank(Ruling.Verdict verdict) {
    String input = hasInput(verdict) ? "{\"erased\":true}" : verdict.input();
    return new Ruling.Verdict(verdict.action(), verdict.choice(), input, verdict.seen());
  }

  /** The coordinator does not know an action's key, but a whole input has it. */
  static boolean names(Ruling.Verdict verdict, Collection<String> keys) {
    return names(Json.treeOrText(verdict.input()), keys);
  }

  private static boolean names(JsonNode value, Collection<String> keys) {
    return value.isContainerNode()
        ? value.valueStream().anyMatch(it -> names(it, keys))
        : keys.contains(RowRef.partitionKey(value.asText()));
  }
}
