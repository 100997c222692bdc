package dev.unpick.core.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Endpoint;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the child action that took a receiver's answer in step with what the receiver holds. */
final class Results {
  private final Kinds kinds;
  private final OutboxHost host;
  private final Map<Class<?>, List<RecordComponent>> components = new HashMap<>();

  Results(Kinds kinds, OutboxHost host) {
    this.kinds = kinds;
    this.host = host;
  }

  /** Whether the effect has a result, or is on its way to one. */
  boolean concerns(Entry entry) {
    return entry.linkedTo == null
        && (entry.result != null
            || kinds.resultOfHeld(entry) != null
            || kinds.resultOfWanted(entry) != null);
  }

  /** Whether {@link #align} would change or run a child. */
  boolean isOutOfStep(Entry entry) {
    return concerns(entry)
        && (entry.result == null
            ? kinds.resultOfHeld(entry) != null
            : entry.result.operation() != (entry.held == null ? Entry.NONE : entry.heldOperation));
  }

  /**
   * Whether an entry keeps the receiver's answer: for its result, or for a twin's that may take
   * over.
   */
  boolean keepsAnswer(Entry entry) {
    return (!entry.listings.isEmpty()
            && (kinds.resultOfHeld(entry) != null || kinds.lacksReleaseOfHeld(entry)))
        || isYetToRun(entry)
        || awaitsCode(entry);
  }

  static boolean isYetToRun(Entry entry) {
    return entry.held != null
        && entry.result != null
        && entry.result.position() == null
        && entry.result.operation() == entry.heldOperation;
  }

  /** Whether only a release that this node lacks can say who is to take an answer. */
  boolean awaitsCode(Entry entry) {
    return !entry.answer.isEmpty()
        && entry.linkedTo == null
        && (entry.result == null || entry.result.operation() != entry.heldOperation)
        && kinds.lacksReleaseOfHeld(entry);
  }

  /** The input of a result that is yet to run, for the code that is active by now. Or else null. */
  @Nullable String inputNow(Entry entry) {
    if (!isYetToRun(entry)) {
      return null;
    }
    Endpoint<?> handler = kinds.activeVersionOf(Objects.requireNonNull(entry.result).handler());
    return handler == null ? null : input(handler, entry, Objects.requireNonNull(entry.held));
  }

  /** The answer to what an entry holds. Of a live effect's, only the child's input is left. */
  String answer(Entry entry) {
    Position child = child(entry);
    return entry.answer.isEmpty() && child != null ? host.inputOf(child) : entry.answer;
  }

  /** The answer to the first send of an effect that has lost it in its only repair, or else "". */
  String firstAnswer(Entry entry) {
    Entry.Result result = entry.result;
    Position undone = result != null && result.operation() == Entry.NONE ? result.position() : null;
    return undone != null && entry.listings.size() == 1 ? host.inputOf(undone) : "";
  }

  /** Whether one's child can stand as the other's: it has the same key, and runs after it. */
  static boolean servesBoth(Entry giver, Entry taker) {
    Position child = child(giver);
    return child != null
        && taker.result == null
        && taker.key.equals(giver.key)
        && taker.position().isBefore(child);
  }

  /** Where the answer to what is held was taken, if it has been. */
  private static @Nullable Position child(Entry entry) {
    return entry.held != null
            && entry.result != null
            && entry.result.operation() == entry.heldOperation
        ? entry.result.position()
        : null;
  }

  /** Undoes the child that came with a holding, if its taker has no use for it. */
  void disown(Entry holding) {
    if (holding.result != null) {
      undo(holding, Objects.requireNonNull(holding.result.position()));
    }
  }

  /** Runs a handler with some news of an effect, under a name that no result has. */
  void notify(Endpoint<?> handler, Entry entry, Run.Effect about, String name, JsonNode news) {
    host.runResult(
        new Origin.Result(entry.position(), name),
        entry.key,
        handler.name(),
        input(kinds.asTakenAt(Position.END, handler), entry, about, news),
        false,
        entry.payer());
  }

  private void undo(Entry entry, Position child) {
    var action = new ActionId(entry.id.action().partition(), child);
    host.requestVerdict(new Ruling.Verdict(action, Ruling.Choice.UNDO, "", entry.payer()));
  }

  /** Returns false if the child must change but has not run yet, so that it has no name. */
  boolean align(Entry entry) {
    Run.Effect held = entry.held;
    Endpoint<?> handler = kinds.resultOfHeld(entry);
    Entry.Result result = entry.result;
    int operation = held == null ? Entry.NONE : entry.heldOperation;
    if (result != null && result.operation() != operation) {
      if (result.position() == null) {
        return false;
      }
      var child = new ActionId(entry.id.action().partition(), result.position());
      if (held != null && handler != null && handler.name().equals(result.handler())) {
        // It is replayed by the code of its own time.
        String input = input(kinds.asTakenAt(result.position(), handler), entry, held);
        host.requestVerdict(new Ruling.Verdict(child, Ruling.Choice.REPLACE, input, entry.payer()));
      } else if (result.operation() != Entry.NONE) {
        undo(entry, result.position());
      }
      boolean isOrphan =
          held != null && (handler == null || !handler.name().equals(result.handler()));
      result = isOrphan ? null : result.of(operation);
    }
    entry.result = result;
    if (result == null && held != null && handler != null) {
      entry.result = new Entry.Result(null, handler.name(), operation);
      var origin = new Origin.Result(entry.position(), entry.id.name());
      host.runResult(
          origin,
          entry.key,
          handler.name(),
          input(kinds.asTakenAt(Position.END, handler), entry, held),
          entry.doubts.isUnsure() || entry.doubts.leftInLoss(),
          entry.payer());
    }
    return true;
  }

  /** Takes only the members that the handler declares, since receivers add to their answers. */
  private String input(Endpoint<?> handler, Entry entry, Run.Effect held) {
    return input(handler, entry, held, parse(entry.answer));
  }

  private String input(Endpoint<?> handler, Entry entry, Run.Effect held, JsonNode answer) {
    ObjectNode input = Json.MAPPER.createObjectNode();
    for (RecordComponent part :
        components.computeIfAbsent(handler.input(), type -> List.of(type.getRecordComponents()))) {
      String name = part.getName();
      if (name.equals(handler.keyField())) {
        input.set(
            name, part.getType() == String.class ? input.textNode(entry.key) : parse(entry.key));
      } else if (name.equals("reference")) {
        input.put(name, held.reference());
      } else if (answer.has(name) && isWithinLimits(answer.get(name))) {
        input.set(name, answer.get(name));
      }
    }
    return Json.write(input);
  }

  private static boolean isWithinLimits(JsonNode member) {
    try {
      Json.admit(Json.write(member));
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** What is not JSON leaves members missing. The child action then fails, on record. */
  static JsonNode parse(String json) {
    try {
      return Json.read(json, JsonNode.class);
    } catch (IllegalArgumentException _) {
      return Json.MAPPER.nullNode();
    }
  }
}
