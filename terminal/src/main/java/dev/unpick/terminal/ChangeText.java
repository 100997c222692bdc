package dev.unpick.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.api.Labels;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.OutsideEffect;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Actions, and their values before and after. */
public final class ChangeText {
  private ChangeText() {}

  public static String label(ActionLabel action) {
    return "%s.%s %s%s at %s [%s]"
        .formatted(
            action.service(),
            action.handler(),
            action.key(),
            action.principal() == null
                ? ""
                : " by " + Labels.after(action.principal(), action.labels()),
            Words.exactTime(action.atMicros()),
            action.id());
  }

  /** A draft's status is the one that it would get. */
  public static String status(Status status, @Nullable Status planned) {
    if (planned == null) {
      return status.toString();
    }
    return planned == Status.AWAITING_DECISION ? "would await a decision" : "would be " + planned;
  }

  /** An action's line, then at most so many of its differences. */
  public static String affected(AffectedAction affected, int most) {
    var lines = new ArrayList<String>();
    if (!affected.note().isEmpty()) {
      lines.add(affected.note());
    }
    if (affected.wouldSucceed()) {
      lines.add("It stays refused, but would have succeeded.");
    }
    if (affected.diff() != null) {
      lines.addAll(diff(affected.diff(), most));
    }
    return block(
        status(affected.status(), affected.planned()) + ": " + label(affected.action()), lines);
  }

  public static String outside(OutsideEffect effect) {
    var lines = new ArrayList<String>();
    lines.add("sent:  " + payload(effect.sent()));
    lines.add("right: " + payload(effect.right()));
    if (!effect.note().isEmpty()) {
      lines.add(effect.note());
    }
    return block(
        "%s: %s.%s to %s [%s]"
            .formatted(
                status(effect.status(), effect.planned()),
                effect.service(),
                effect.kind(),
                effect.reference(),
                effect.id()),
        lines);
  }

  /** Cells first, since those are what an operator knows. */
  public static List<String> diff(Diff diff, int most) {
    var lines = new ArrayList<String>();
    diff.cells().forEach(cell -> lines.add(change(cell)));
    diff.outside().forEach(effect -> lines.add(message("effect", effect)));
    diff.calls().forEach(call -> lines.add(message("call", call)));
    diff.input().forEach(member -> lines.add(member(member)));
    int hidden = Math.max(0, lines.size() - most);
    lines.subList(lines.size() - hidden, lines.size()).clear();
    if (Boolean.TRUE.equals(diff.cut())) {
      lines.add(hidden == 0 ? "and more" : "and over " + hidden + " more");
    } else if (hidden > 0) {
      lines.add("and " + hidden + " more");
    }
    return lines;
  }

  /** One run's write, which unlike a repair's change has only one amount for an add. */
  public static String write(Change write) {
    return write.delta()
        ? "%s %s %s: adds %s"
            .formatted(write.table(), write.key(), write.field(), amount(write.after()))
        : change(write);
  }

  public static String change(Change change) {
    String row = change.table() + " " + change.key();
    if (change.field().equals(Change.EXISTS)) {
      return "%s: %s -> %s".formatted(row, existence(change.before()), existence(change.after()));
    }
    if (change.delta()) {
      return "%s %s: adds %s -> %s"
          .formatted(row, change.field(), amount(change.before()), amount(change.after()));
    }
    return "%s %s: %s".formatted(row, change.field(), arrow(change.before(), change.after()));
  }

  public static String member(Diff.Member member) {
    return "input " + member.name() + ": " + arrow(member.before(), member.after());
  }

  /** A heading with indented lines under it. */
  public static String block(String heading, List<String> lines) {
    return lines.isEmpty() ? heading : heading + "\n" + Words.indent(String.join("\n", lines));
  }

  private static String message(String what, Diff.Message message) {
    String subject = what + " " + message.name() + " " + message.reference() + ": ";
    JsonNode before = message.before();
    JsonNode after = message.after();
    if (before == null || after == null) {
      return subject + (after == null ? "withdrawn" : "new, " + Words.value(after));
    }
    // Payloads are long, and what differs would often be in the part that is cut off.
    var members = new LinkedHashSet<String>();
    before.fieldNames().forEachRemaining(members::add);
    after.fieldNames().forEachRemaining(members::add);
    return subject
        + members.stream()
            .filter(name -> !Objects.equals(before.get(name), after.get(name)))
            .map(name -> name + " " + arrow(before.get(name), after.get(name)))
            .collect(Collectors.joining(", "));
  }

  private static String arrow(@Nullable JsonNode before, @Nullable JsonNode after) {
    return Words.value(before) + " -> " + Words.value(after);
  }

  private static String payload(@Nullable JsonNode payload) {
    return payload == null ? "nothing" : Words.value(payload);
  }

  private static String existence(@Nullable JsonNode exists) {
    return exists != null && exists.asBoolean() ? "exists" : "no row";
  }

  private static String amount(@Nullable JsonNode amount) {
    return amount == null ? "0" : amount.toString();
  }
}
