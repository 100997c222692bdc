package dev.unpick.core.attach;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Question;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.Exposure;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;

/**
 * The transactions that wrote a value which its rule does not explain. Nothing says what that was
 * made of, so a repair lists all of them from the time in which a table was wrong.
 */
public final class UnexplainedWrites {
  private static final char TAG = Tables.Attached.UNEXPLAINED_WRITES;
  private static final int PER_TICK = 256;

  /**
   * One transaction.
   *
   * @param micros its action's time, which no other has
   * @param committedMicros the time that the database gave it
   */
  private record Write(long micros, long committedMicros, ActionId action, String note) {}

  /** An exposure whose writes after a time are yet to be listed. */
  private record Search(Exposure exposure, long afterMicros) {}

  private record Searches(List<Search> all) {}

  private final Parts parts;
  private final StateTable<String, Write> byTime;
  private final Register<Searches> searches;
  private final Register<Long> count;

  public UnexplainedWrites(Parts parts, ExpiringTables expiring) {
    this.parts = parts;
    byTime = expiring.table(TAG, String.class, Write.class, Write::micros);
    searches =
        parts
            .staging()
            .register(
                Spaces.ATTACHED,
                Tables.Attached.SEARCHES,
                Codec.json(Searches.class),
                new Searches(List.of()));
    count =
        parts
            .staging()
            .register(Spaces.ATTACHED, Tables.Attached.UNEXPLAINED_COUNT, Codec.NUMBER, 0L);
  }

  /** How many cells have ever been written so. */
  public static long count(Store store) {
    byte[] stored = store.get(Spaces.ATTACHED, new byte[] {Tables.Attached.UNEXPLAINED_COUNT});
    return stored == null ? 0 : Codec.NUMBER.decode(stored);
  }

  public void add(Action action, long committedMicros, Ruled ruled) {
    List<Derivation> cells =
        ruled.derivations().stream().filter(Derivation::lacksExplanation).toList();
    if (cells.isEmpty()) {
      return;
    }
    Derivation first = cells.getFirst();
    String note =
        "No rule explains what it wrote to %s of %s%s. That stands"
            .formatted(
                ruled.rules().get(first.rule()).target(),
                first.key(),
                cells.size() == 1 ? "" : ", and to %d more cells".formatted(cells.size() - 1));
    var id = new ActionId(parts.id(), action.position());
    byTime.put(
        JournalPlaces.of(0, action.wallMicros()),
        new Write(action.wallMicros(), committedMicros, id, note));
    count.set(count.get() + cells.size());
  }

  public void search(Exposure exposure) {
    var all = new ArrayList<>(searches.get().all);
    all.add(new Search(exposure, exposure.sinceMicros() - 1));
    searches.set(new Searches(all));
  }

  public boolean isSearching() {
    return !searches.get().all.isEmpty();
  }

  /** Lists some more. Call it only once all from before the undos is recorded. */
  public void tick() {
    if (!isSearching()) {
      return;
    }
    var all = new ArrayList<>(searches.get().all);
    for (int room = PER_TICK; room > 0 && !all.isEmpty(); room--) {
      Search search = all.removeFirst();
      List<Write> page = JournalPlaces.after(byTime, TAG, 0, search.afterMicros, room);
      list(search.exposure, page);
      if (page.size() == room && page.getLast().committedMicros <= search.exposure.untilMicros()) {
        all.addFirst(new Search(search.exposure, page.getLast().micros));
      }
      room -= page.size();
    }
    searches.set(new Searches(all));
  }

  private void list(Exposure exposure, List<Write> writes) {
    for (Write write : writes) {
      if (write.committedMicros <= exposure.untilMicros() && stands(write)) {
        Question.Key question = exposure.question(parts.service().name());
        parts.questions().add(question, write.action, write.note);
      }
    }
  }

  /** Most are the revoked agent's own. A repair that brings one back lists it in turn. */
  private boolean stands(Write write) {
    Revised stored = parts.history().get(write.action.position());
    return stored == null || !stored.current().isCancelled();
  }
}
