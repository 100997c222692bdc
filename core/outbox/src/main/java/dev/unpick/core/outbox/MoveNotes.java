package dev.unpick.core.outbox;

import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.MovePage.Note;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Amount;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * The moves of which the coordinator has no copy yet. None leaves before it has, so that it can
 * name what this partition has sent and then lost.
 */
public final class MoveNotes {
  private static final int NOTES_PER_REPORT = 512;
  private static final int BYTES_PER_REPORT = 64 << 10;

  private final Kinds kinds;
  private final StateTable<Long, Note> notes;
  private final Register<Long> noted;
  private final Register<Long> copied;

  MoveNotes(Staging staging, Kinds kinds) {
    this.kinds = kinds;
    notes =
        staging.table(
            OutboxStore.HOLDS,
            Tables.OutboxHolds.MOVES_TO_COPY,
            (Long number) -> Keys.of(number),
            Note.CODEC);
    noted = staging.register(OutboxStore.HOLDS, Tables.OutboxHolds.MOVES_NOTED, Codec.NUMBER, 0L);
    copied = staging.register(OutboxStore.HOLDS, Tables.OutboxHolds.MOVES_COPIED, Codec.NUMBER, 0L);
  }

  void add(Entry entry) {
    var steps = new StringJoiner(" and ").setEmptyValue("repeated a step");
    if (entry.held != null) {
      steps.add("taken back " + name(entry, entry.held));
    }
    if (entry.wanted != null) {
      steps.add("sent " + name(entry, entry.wanted));
    }
    String text = "Repair %d may have %s, as %s".formatted(entry.payer(), steps, entry.id);
    notes.create(noted.get(), new Note(entry.payer(), text));
    noted.set(noted.get() + 1);
  }

  private String name(Entry entry, Run.Effect effect) {
    Amount worth = kinds.amountOf(entry.position(), effect);
    return Questions.name(effect)
        + (worth == null ? "" : " (" + worth.currency() + " " + worth.value() + ")");
  }

  boolean areCopied() {
    return copied.get() >= noted.get();
  }

  /** It rises whenever a move is noted or copied. */
  public long changes() {
    return noted.get() + copied.get();
  }

  public MovePage page() {
    if (areCopied()) {
      return MovePage.NONE;
    }
    var page = new ArrayList<Note>();
    var room = new Quota(NOTES_PER_REPORT, BYTES_PER_REPORT);
    long next = copied.get();
    while (next < noted.get() && !room.isSpent()) {
      page.add(Objects.requireNonNull(notes.get(next++)));
      room.spend(page.getLast().text().length());
    }
    return new MovePage(page, next, next < noted.get());
  }

  /** Takes the end of a page that the coordinator has stored. Returns whether that was the last. */
  boolean confirm(long end) {
    boolean wereCopied = areCopied();
    while (copied.get() < Math.min(end, noted.get())) {
      notes.put(copied.get(), null);
      copied.set(copied.get() + 1);
    }
    return areCopied() && !wereCopied;
  }
}
