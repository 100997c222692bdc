package dev.unpick.core.outbox;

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
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * The moves of which the coordinator has no copy yet. None leaves before it has, so that it can
 * name what this partition has sent and then lost.
 */
public final class MoveNotes {
  private static final int NOTES_PER_REPORT = 512;
  private static final int BYTES_PER_REPORT = 64 << 10;

  /** One move, in words for a person. */
  public record Note(long repair, String text) {
    static final Codec<Note> CODEC =
        new Codec<>(
            (out, it) -> out.number(it.repair).text(it.text),
            in -> new Note(in.number(), in.text()));
  }

  /**
   * The oldest of them.
   *
   * @param end how many the partition had noted up to the last of these
   */
  public record Page(List<Note> notes, long end, boolean hasMore) {
    public static final Page NONE = new Page(List.of(), 0, false);

    public static final Codec<Page> CODEC =
        new Codec<>(
            (out, it) -> out.list(it.notes, Note.CODEC.writer()).number(it.end).flag(it.hasMore),
            in -> new Page(in.list(Note.CODEC.reader()), in.number(), in.flag()));
  }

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

  public Page page() {
    if (areCopied()) {
      return Page.NONE;
    }
    var page = new ArrayList<Note>();
    var room = new Quota(NOTES_PER_REPORT, BYTES_PER_REPORT);
    long next = copied.get();
    while (next < noted.get() && !room.isSpent()) {
      page.add(Objects.requireNonNull(notes.get(next++)));
      room.spend(page.getLast().text.length());
    }
    return new Page(page, next, next < noted.get());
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
