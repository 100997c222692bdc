package dev.unpick.core.query;

import dev.unpick.core.history.History;
import dev.unpick.core.question.ListEntry;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Revised;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.QuestionItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads this partition's part of a question's list. A cursor is a position, a space, and the name
 * of an entry.
 */
final class QuestionItems {
  /** Releases up to 0.6.0 named some rows of an attached database, which may be erased by now. */
  private static final Pattern ROWS_OF_EARLIER_RELEASES =
      Pattern.compile("(?s), in rows such as (.*(?=\\. These roles could)|.*)");

  private final Evidence evidence;
  private final Query.ListItems query;
  private final QuestionLists lists;
  private final History history;
  private final List<QuestionItem> items = new ArrayList<>();

  QuestionItems(Evidence evidence, Query.ListItems query) {
    this.evidence = evidence;
    this.query = query;
    lists = evidence.parts.questions();
    history = evidence.parts.history();
  }

  Query.Items page() {
    String[] cursor = Objects.requireNonNullElse(query.paging().cursor(), " ").split(" ", 2);
    Position after = Budget.position(cursor[0].isEmpty() ? null : cursor[0], Position.START);
    String name = cursor[cursor.length - 1];
    for (ListEntry entry; (entry = lists.from(query.question(), query.likely(), name)) != null; ) {
      if (isFull()) {
        return new Query.Items(items, " " + entry.name());
      }
      evidence.budget.spend(1);
      if (entry instanceof ListEntry.Note note) {
        show(note);
      } else if (entry instanceof ListEntry.Exposed exposed) {
        String text = textOf(exposed.note());
        items.add(new QuestionItem(null, null, text, false, false, exposed.wrong()));
      } else if (entry instanceof MovedCounter moved) {
        String rest =
            evidence.budget.walk(
                after,
                at -> nextAdd(moved, at),
                items,
                query.paging().limit(),
                at -> show(moved, at));
        if (rest != null) {
          return new Query.Items(items, rest + " " + entry.name());
        }
      }
      after = Position.START;
      name = entry.name() + '\0';
    }
    return new Query.Items(items, null);
  }

  private boolean isFull() {
    return items.size() >= query.paging().limit() || evidence.budget.isSpent();
  }

  private void show(ListEntry.Note note) {
    ActionId id = note.action();
    Revised stored =
        id == null || id.partition() != evidence.parts.id() ? null : history.get(id.position());
    items.add(
        stored == null
            ? new QuestionItem(id, null, textOf(note), false, false, null)
            : item(stored, note.text()));
  }

  /** For a note without an action's record, which {@link Hiding} goes by. */
  private String textOf(ListEntry.Note note) {
    ActionId id = note.action();
    if (id == null) {
      return ROWS_OF_EARLIER_RELEASES.matcher(note.text()).replaceFirst("");
    }
    boolean isErased =
        switch (query.question().kind()) {
          case LAPSED -> new Lapses(evidence.parts).isErased(id.position(), note.text());
          case UNSEEN_READERS -> evidence.parts.erased().any();
          default -> false;
        };
    return isErased ? Hiding.ERASED : note.text();
  }

  private @Nullable Position nextAdd(MovedCounter moved, Position after) {
    Position next =
        query.likely()
            ? moved.matches().stream().filter(after::isBefore).findFirst().orElse(null)
            : history.firstAdd(moved, after.successor());
    return next != null && next.clock() <= lists.endOf(query.question()) ? next : null;
  }

  private void show(MovedCounter moved, Position position) {
    var repair = new Query.Repair(query.question().repair(), lists.isPlanned(query.question()));
    Revised stored =
        moved.matches().contains(position) == query.likely()
            ? evidence.action(repair, position)
            : null;
    if (stored != null
        && evidence.isRepairable(position)
        && moved.standsFor(stored, query.question().repair())) {
      Change amounts =
          evidence.words.delta(
              moved.row(),
              moved.cell(),
              Value.ofCount(moved.amountOf(stored.action().run())),
              Value.ofCount(moved.shift()));
      String note =
          String.format(
              Locale.ROOT,
              "It added %s to %s, which the repair %s by %s in all%s",
              amounts.before(),
              amounts.key(),
              repair.drafts() ? "would move" : "has moved",
              amounts.after(),
              query.likely() ? ". The amount matches a correction exactly" : "");
      items.add(item(stored, note));
    }
  }

  private QuestionItem item(Revised stored, String note) {
    evidence.budget.spendOn(stored.action().run().input());
    ActionLabel label = evidence.words.label(stored.action());
    return new QuestionItem(
        label.id(), label, note, query.likely(), stored.current().isCancelled(), null);
  }
}
