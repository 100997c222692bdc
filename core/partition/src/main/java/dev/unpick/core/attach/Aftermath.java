package dev.unpick.core.attach;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.model.api.Question;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What only the database still knows after this partition has lost history. Its blocks stay until
 * each is ordered again or the loss's question is closed. That question lists them, and its undos.
 */
public final class Aftermath {
  private static final int MOST_UNDOS = 200;

  /**
   * Of one loss.
   *
   * @param kept null until the adapter has named the database's blocks
   * @param notes those that are yet to be listed
   */
  @JsonIgnoreProperties("knownThrough")
  private record State(long foundAt, @Nullable List<String> kept, List<String> notes, int undos) {
    State with(@Nullable List<String> blocks, List<String> more, int counted) {
      var all = new ArrayList<>(notes);
      all.addAll(more);
      return new State(foundAt, blocks, all, counted);
    }
  }

  private final Parts parts;
  private final Register<State> stored;

  public Aftermath(Parts parts) {
    this.parts = parts;
    stored =
        parts
            .staging()
            .register(
                Spaces.ATTACHED,
                Tables.Attached.AFTERMATH,
                Codec.json(State.class),
                new State(0, List.of(), List.of(), 0));
  }

  /** Comes before anything else is made of a report. */
  public void hear(Sync sync) {
    if (stored.get().foundAt != parts.loss().foundAt()) {
      stored.set(new State(parts.loss().foundAt(), null, List.of(), 0));
    }
    State state = stored.get();
    if (state.kept == null && sync.blocks() != null) {
      List<String> kept = unordered(sync.blocks());
      List<String> notes =
          kept.stream()
              .map(
                  name ->
                      "still refuses %s, whose revocation is lost. Give it again: closing this question lifts the block"
                          .formatted(name))
              .toList();
      stored.set(state.with(kept, notes, state.undos));
    }
  }

  private List<String> unordered(List<String> names) {
    return !parts.loss().isOpen()
        ? List.of()
        : names.stream().filter(name -> !parts.revocations().current().isBlocked(name)).toList();
  }

  /** All whom the database is to refuse. */
  public List<String> blocked() {
    var all = new ArrayList<>(parts.revocations().blocked());
    all.addAll(unordered(Objects.requireNonNullElse(stored.get().kept, List.of())));
    parts.bars().barred().stream().filter(name -> !all.contains(name)).forEach(all::add);
    return all;
  }

  /** Whether it is an undo whose repair may have been lost here. */
  public static boolean isLostUndo(Sync.Entry entry) {
    return entry.principal().isEmpty() && entry.again() != null;
  }

  public void follow(Sync.Entry entry) {
    State state = stored.get();
    if (!isLostUndo(entry) || state.foundAt == 0 || entry.part() > 0 || state.undos > MOST_UNDOS) {
      return;
    }
    String tables =
        entry.rows().stream().map(row -> row.table()).distinct().collect(Collectors.joining(", "));
    String note =
        state.undos == MOST_UNDOS
            ? "has more such undos, which are not listed"
            : "has an undo of %s (xid %d) that is not on record%s"
                .formatted(
                    Instant.ofEpochMilli(entry.micros() / 1000),
                    entry.xid(),
                    tables.isEmpty() ? "" : ", in " + tables);
    stored.set(state.with(state.kept, List.of(note), state.undos + 1));
  }

  public void tick() {
    State state = stored.get();
    List<String> kept = state.kept == null ? null : unordered(state.kept);
    long redo = state.notes.isEmpty() ? 0 : redo();
    for (String note : redo == 0 ? List.<String>of() : state.notes) {
      parts
          .questions()
          .add(
              new Question.Key(redo, Question.Kind.HISTORY_LOST, ""),
              null,
              "The database " + parts.service().name() + " " + note);
    }
    if (redo != 0 || !Objects.equals(kept, state.kept)) {
      stored.set(new State(state.foundAt, kept, redo == 0 ? state.notes : List.of(), state.undos));
    }
  }

  /** The repair that asks about the last loss, or 0 until that has begun here. */
  private long redo() {
    for (var redo : parts.loss().redone().byRepair().reversed().entrySet()) {
      var lost = redo.getValue().byPartition().get(parts.id());
      if (lost != null && lost.untilClock() >= parts.loss().get().untilClock()) {
        return redo.getKey();
      }
    }
    return 0;
  }
}
