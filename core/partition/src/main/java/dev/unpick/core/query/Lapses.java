package dev.unpick.core.query;

import dev.unpick.core.control.Lapse;
import dev.unpick.core.decision.DecisionCause;
import dev.unpick.core.partition.EarlierFailures;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Question;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A partition can go back to a decision that was answered, and whose action has since expired. No
 * order can reach that action, so it is moved to a question's list. No value changes.
 */
public record Lapses(Parts parts) {
  private static final int AT_ONCE = 128;
  private static final int MOST_CHARACTERS = 2000;
  private static final Pattern KEY_IN_NOTE = Pattern.compile("(?s)\\S+ of (.*?) was in doubt \\(");

  /** Does a part of the work. */
  public void tick(Lapse lapse) {
    if (lapse.repair() == 0) {
      return;
    }
    var question = new Question.Key(lapse.repair(), Question.Kind.LAPSED, "");

    for (int done = 0; done < AT_ONCE; done++) {
      Position position = parts.listings().nextUndecided(Position.START);
      if (position == null || position.clock() >= lapse.before()) {
        return;
      }
      String note = describe(position);
      var id = new ActionId(parts.id(), position);
      parts.questions().add(question, id, isErased(position, note) ? Hiding.ERASED : note);
      parts.listings().setUndecided(position, false);
    }
  }

  /** A note outlives its action, so only it has the key. A transaction's may name any row. */
  boolean isErased(Position action, String note) {
    Matcher key = KEY_IN_NOTE.matcher(note);
    return key.lookingAt()
        && (Attached.is(parts.service().service())
            ? parts.erased().any()
            : parts.erased().hides(key.group(1), action, parts.history()::get));
  }

  private String describe(Position position) {
    Revised stored = parts.history().get(position);
    Doubt doubt = stored == null ? null : EarlierFailures.question(stored, parts).doubt();
    if (stored == null || doubt == null) {

      return "It was in doubt. The details have expired";
    }
    return "%s of %s was in doubt (%s). %s. Its input: %s"
        .formatted(
            stored.action().handler(),
            stored.action().key(),
            DecisionCause.of(doubt.cause()),
            shortened(doubt.detail().isEmpty() ? doubt.subject() : doubt.detail()),
            shortened(stored.current().input()));
  }

  private static String shortened(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return "none";
    }
    return text.codePointCount(0, text.length()) <= MOST_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MOST_CHARACTERS)) + "...";
  }
}
