package dev.unpick.core.attach;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Question;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The undos and other steps that the database has confirmed, and could lose in a failover or a
 * restore.
 */
public final class ConfirmedUndos {
  private static final char TAG = Tables.Attached.CONFIRMED_UNDOS;
  private static final int PAGE = 256;
  private static final String LOST = "The database has lost this undo";
  private static final String UNMARKED =
      "Nothing shows whether the database still has this repair's undos. Compare its rows with"
          + " `repair effects`";

  private record Confirmed(String place, long micros, Synced.Step step) {}

  private final Parts parts;
  private final Outbox outbox;
  private final StateTable<String, Confirmed> byPlace;
  private final Register<Long> askedThrough;

  public ConfirmedUndos(Parts parts, Outbox outbox, ExpiringTables expiring) {
    this.parts = parts;
    this.outbox = outbox;
    byPlace = expiring.table(TAG, String.class, Confirmed.class, Confirmed::micros);
    askedThrough =
        parts
            .staging()
            .register(Spaces.ATTACHED, Tables.Attached.UNMARKED_ASKED_THROUGH, Codec.NUMBER, 0L);
  }

  /**
   * Release 0.5.0 did not note where the journal had an undo, so after a loss a person is asked
   * about each of its repairs. This comes before the {@link #check}.
   */
  public void askAboutUnmarked(long lastRepair) {
    if (lastRepair <= askedThrough.get()) {
      return;
    }
    var marked = new HashMap<Long, Long>();
    byte[] end = {(byte) (TAG + 1)};
    for (byte[] next = {(byte) TAG}; next != null; ) {
      next =
          byPlace.visitPage(
              next, end, PAGE, it -> marked.merge(it.value().step.repair(), 1L, Long::sum));
    }
    for (long repair = askedThrough.get() + 1; repair <= lastRepair; repair++) {
      Map<Status, Long> counts =
          outbox.views().counts(repair).getOrDefault(Attached.EFFECT, Map.of());
      if (counts.getOrDefault(Status.COMPENSATED, 0L) > marked.getOrDefault(repair, 0L)
          && !outbox.views().listed(repair, null, 1).isEmpty()) {
        var question = new Question.Key(repair, Question.Kind.STEPS_LOST, parts.service().name());
        parts.questions().add(question, null, UNMARKED);
      }
    }
    askedThrough.set(lastRepair);
  }

  public void add(Synced.Step step, Sync.Mark reached, long now) {
    String place = JournalPlaces.of(step.what().journal(), reached.number()) + step.effect();
    byPlace.put(place, new Confirmed(place, now, step));
  }

  /** Takes the adapter's word about the last page, and returns the next. */
  public List<Synced.Step> check(Sync sync, long lostAfter, long now) {
    var stands = new HashMap<String, Boolean>();
    sync.outcomes()
        .forEach(it -> stands.merge(it.effect(), it.outcome().isCarriedOut(), Boolean::logicalAnd));
    for (Confirmed undo : after(sync.journal(), lostAfter)) {
      Boolean kept = stands.get(undo.step.effect());
      if (kept == null) {
        break;
      }
      var effect = EffectId.parse(undo.step.effect());
      if (!kept && !undo.step.ends() && undo.step.repair() != 0) {
        var question =
            new Question.Key(undo.step.repair(), Question.Kind.STEPS_LOST, parts.service().name());
        parts.questions().add(question, effect.action(), lossOf(undo.step.what()));
      } else if (!kept && outbox.views().wasLastChangedBy(effect, undo.step.repair())) {
        var author = new Control.Author(Attached.PRINCIPAL, LOST, "");
        String repair = Json.write(Map.of("repair", undo.step.repair()));
        outbox.submit(
            new OutboxCommand.Resolve(
                author, List.of(effect), OutboxCommand.Resolution.FAILED, repair, Map.of()),
            now);
      }
      byPlace.put(undo.place, null);
    }
    return after(sync.journal(), lostAfter).stream().map(Confirmed::step).toList();
  }

  private static String lossOf(Attached.Stands what) {
    if (what.values() != null) {
      return "The values that its rules had given it are lost";
    }
    return what.ofCommit() ? "Its reinstatement is lost" : "Its replacement is lost";
  }

  private List<Confirmed> after(long journal, long number) {
    return JournalPlaces.after(byPlace, TAG, journal, number, PAGE);
  }
}
