package dev.unpick.core.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.exec.Code;
import dev.unpick.core.exec.Edits;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.exec.Program;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Changes;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Snapshot;
import dev.unpick.sdk.Handler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks changes to inputs. A bad one is refused here, before any is on record. */
final class Replacements {
  private static final List<String> EDITABLE = List.of("fields", "clear");

  private final Parts parts;
  private final boolean byOperator;

  Replacements(Parts parts, boolean byOperator) {
    this.byOperator = byOperator;
    this.parts = parts;
  }

  /** Throws an {@link IllegalArgumentException} unless the action could run with the result. */
  void check(Touch touch, ObjectNode patch) {
    Action action = touch.action();
    if (patch.isEmpty()) {
      requireOpenToDecider(action);
    } else {
      check(touch.revised(), touch.after().input(), input -> Changes.merge(input, patch));
    }
  }

  void check(Revised revised, String original, Consumer<ObjectNode> change) {
    Action action = revised.action();
    requireOpenToDecider(action);
    if (original.isEmpty() || !(Words.parse(original) instanceof ObjectNode input)) {
      throw refusal(action, "It has no input");
    }
    ObjectNode fixed =
        action.handler().equals(Action.EDIT) ? input.deepCopy().remove(EDITABLE) : null;
    try {
      change.accept(input);
    } catch (IllegalArgumentException e) {
      throw refusal(action, String.valueOf(e.getMessage()));
    }
    String patched = Json.write(input);
    if (patched.length() > Limits.INPUT_CHARS) {
      throw refusal(action, "An input has at most " + Limits.INPUT_CHARS + " characters");
    }
    switch (parts
        .code()
        .forReplay(action, revised.verdicts().sum().codeClock(), patched, _ -> true)) {
      case Program.Missing missing -> throw refusal(action, missing.reason());
      case Program.Broken broken -> throw refusal(action, broken.reason());
      case Program.Cite _, Program.Erase _ -> throw refusal(action, "It has no handler");
      case Program.Edit edit -> {
        try {
          Edits.checkDecimals(edit);
          if (!byOperator) {
            Edits.checkAllowed(edit);
          }
        } catch (Refusal e) {
          throw refusal(action, e.refusal().detail());
        }
        if (!input.remove(EDITABLE).equals(fixed)) {
          throw refusal(action, "Only an edit's \"fields\" and \"clear\" can be replaced");
        }
      }
      case Program.Handled<?> handled -> {
        if (!parts.executor().keyOf(handled).equals(action.key())) {
          throw refusal(action, "Its key must stay " + action.key());
        }
      }
    }
  }

  /**
   * What an order to run an action again stores. Null unless it is a fact.
   *
   * @param codeClock the clock value whose code the order gives it, or 0
   */
  @Nullable Snapshot snapshot(Action action, Revision shown, String input, long codeClock) {
    long decided = codeClock != 0 ? codeClock : shown.verdicts().sum().codeClock();
    Code code = parts.code();
    // A plan may have patched it, with code that is not in force yet.
    boolean isFact =
        (shown.doubt() != null && shown.doubt().cause() == Doubt.Cause.FACT_CHANGED)
            || code.forReplay(action, decided, input, _ -> true).isFact()
            || code.with(Patches.NONE).forReplay(action, 0, input, _ -> true).isFact();
    return isFact ? Snapshot.of(action, shown) : null;
  }

  /** An agent runs by a decision only what it could call today. */
  private void requireOpenToDecider(Action action) {
    if (byOperator || action.handler().equals(Action.EDIT)) {
      return;
    }
    Catalog active = parts.code().active();
    Handler<?> handler =
        active == null ? null : active.ofPartition(parts.id()).latest(action.handler());
    if (handler == null || handler.isInternal()) {
      throw refusal(action, "Clients can no longer call " + action.handler() + ". Ask an operator");
    }
  }

  private IllegalArgumentException refusal(Action action, String reason) {
    return new IllegalArgumentException(
        "The input of %s cannot be replaced so. %s"
            .formatted(new ActionId(parts.id(), action.position()), reason));
  }
}
