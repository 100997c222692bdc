package dev.unpick.core.query;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.unpick.core.attach.TransactionParts;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.FlagWords;
import dev.unpick.model.Json;
import dev.unpick.model.NumberStyle;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Changes;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Turns amendments into verdicts. One that could not take effect is refused, and not recorded. */
final class AmendmentCheck {
  private final Evidence evidence;
  private final Parts parts;
  private final TransactionParts transactions;
  private final Replacements replacements;

  AmendmentCheck(Evidence evidence) {
    this.evidence = evidence;
    parts = evidence.parts;
    transactions = new TransactionParts(parts.id(), parts.history());
    replacements = new Replacements(parts, true);
  }

  Query.Checked check(Query.CheckAmendments query) {
    var verdicts = new ArrayList<Ruling.Verdict>();
    var together = new LinkedHashSet<ActionId>();
    for (Amendment amendment : query.amendments()) {
      verdicts.add(verdict(query.plan(), amendment));
      if (Attached.is(parts.service().service())) {
        together.addAll(partsOf(query.plan(), amendment.action()));
      }
      if (evidence.budget.isSpent()) {
        break;
      }
    }
    return new Query.Checked(verdicts, together.stream().map(Ruling.Verdict::cancel).toList());
  }

  private List<ActionId> partsOf(Query.Repair plan, ActionId id) {
    List<ActionId> all = transactions.of(find(plan, id).action());
    if (all.isEmpty()) {
      throw Transaction.incomplete(id.toString());
    }
    return all;
  }

  private Ruling.Verdict verdict(Query.Repair plan, Amendment amendment) {
    ActionId id = amendment.action();
    Revised stored = find(plan, id);
    evidence.budget.spend(1);
    if (stored.action().isPosted()) {
      throw GroupKey.notForPosting(id);
    }
    if (stored.action().handler().equals(Action.CITE)) {
      throw new IllegalArgumentException(
          id + " only cites reads for other writes, and has nothing to amend. Leave it out");
    }
    if (stored.action().isErasure()) {
      throw new IllegalArgumentException(id + " is an erasure, which nothing takes back");
    }
    if (stored.action().isReported()
        && !(Boolean.TRUE.equals(amendment.undo())
            && stored.action().handler().equals(Attached.TRANSACTION))) {
      throw new IllegalArgumentException(
          id + " is from an attached database, where an amendment can only undo a transaction");
    }
    if (Boolean.TRUE.equals(amendment.undo())) {
      return Ruling.Verdict.cancel(id);
    }
    Action action = stored.action();
    if (parts.erased().hides(action)) {
      throw new IllegalArgumentException(id + " is erased, so it can only be undone");
    }
    String offered = stored.offered();
    if (offered == null || parts.revocations().current().revokes(parts.service().name(), action)) {
      throw new IllegalArgumentException(
          id
              + " is revoked, or its caller no longer makes it, so a new input would not bring it"
              + " back");
    }
    if (action.origin() instanceof Origin.Request && !action.run().isDone()) {
      throw new IllegalArgumentException(
          id + " was refused, and its client was told so. Send a new request instead");
    }
    String input = stored.verdicts().sum().input(offered);
    evidence.budget.spendOn(input);
    String changes;
    try {
      changes = changes(stored, input, amendment, false);
    } catch (IllegalArgumentException _) {
      // Only the action's code knows whether 450.0 is for a decimal or for a whole number.
      changes = changes(stored, input, amendment, true);
    }
    // An empty one still brings an undone action back, and answers a doubt.
    if (changes.equals("{}") && stored.current().isDone() && stored.standing().doubt() == null) {
      throw new IllegalArgumentException("The amendment of " + id + " names nothing to change");
    }
    Doubt doubt = stored.standing().doubt();
    boolean vouches =
        doubt != null && !doubt.kept() && doubt.cause() == Doubt.Cause.CITED_READ_CHANGED;
    return (vouches ? Ruling.Verdict.replace(id, changes) : Ruling.Verdict.amend(id, changes))
        .having(replacements.snapshot(action, stored.standing(), Changes.apply(input, changes), 0));
  }

  private String changes(Revised stored, String input, Amendment amendment, boolean keepWhole) {
    ObjectNode changes = Json.MAPPER.createObjectNode();
    replacements.check(stored, input, members -> change(members, amendment, keepWhole, changes));
    return stored.verdicts().sum().withLists(Objects.requireNonNull(stored.offered()), changes);
  }

  /**
   * An action that the plan asks about, or has given another input, is taken as the plan shows it.
   */
  private Revised find(Query.Repair plan, ActionId id) {
    Touch drafted = plan.drafts() ? evidence.touch(plan, id.position()) : null;
    Revised stored = parts.history().get(id.position());
    if (drafted != null
        && (stored == null
            || drafted.revision().awaitsDecision()
            || isOfferedAnother(drafted.revision(), stored)
            || drafted.revision().verdicts().sum().isReplaced())) {
      return drafted.revised();
    }
    if (stored == null) {
      throw new IllegalArgumentException("There is no action " + id + " in retained history");
    }
    return stored;
  }

  private static boolean isOfferedAnother(Revision drafted, Revised stored) {
    return drafted.offered() != null && !drafted.offered().equals(stored.offered());
  }

  /** Changes an input, and notes what was changed. */
  private static void change(
      ObjectNode input, Amendment amendment, boolean keepWhole, ObjectNode changes) {
    var steps = new ArrayList<JsonNode>();
    if (amendment.input() != null) {
      steps.add(amendment.input());
      Changes.merge(input, amendment.input());
    }
    if (amendment.values() != null) {
      for (var value : amendment.values().entrySet()) {
        steps.add(toSet(input, value.getKey(), value.getValue(), keepWhole));
        Changes.merge(input, steps.getLast());
      }
    }
    steps.forEach(step -> Changes.merge(changes, step));
  }

  /** The changes that set the value at a path. */
  private static JsonNode toSet(ObjectNode input, String path, String text, boolean keepWhole) {
    var pointer = JsonPointer.compile("/" + path.replace('.', '/'));
    JsonNode old = input.at(pointer);
    if (old.isMissingNode() || old.isNull()) {
      throw new IllegalArgumentException("It has no value %s. It is %.200s".formatted(path, input));
    }
    JsonNode value =
        like(old, text, keepWhole)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "%s is now %.40s, and \"%.40s\" is not written like that"
                            .formatted(path, old, text)));
    if (!Changes.merge(old.deepCopy(), value).equals(value)) {
      throw new IllegalArgumentException(
          "%s is now %.40s. Give all of its members, or a column for each to change"
              .formatted(path, old));
    }
    for (JsonPointer at = pointer; !at.matches(); at = at.head()) {
      value = Json.MAPPER.createObjectNode().set(at.last().getMatchingProperty(), value);
    }
    return value;
  }

  /** Reads a cell as an import would for the type of the value that it replaces. */
  private static Optional<JsonNode> like(JsonNode old, String text, boolean keepWhole) {
    if (old.isTextual()) {
      return Optional.of(TextNode.valueOf(text));
    }
    if (old.isBoolean()) {
      return FlagWords.parse(text).map(BooleanNode::valueOf);
    }
    if (old.isNumber()) {
      boolean staysWhole = keepWhole && old.isIntegralNumber();
      return NumberStyle.POINT
          .parse(text.strip())
          .map(
              number ->
                  staysWhole && number.stripTrailingZeros().scale() <= 0
                      ? number.toBigInteger()
                      : number)
          .map(number -> Words.parse(number.toString()));
    }
    try {
      return Optional.of(Words.parse(Json.admit(text))).filter(JsonNode::isContainerNode);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
