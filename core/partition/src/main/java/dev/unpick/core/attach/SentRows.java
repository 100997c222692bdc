package dev.unpick.core.attach;

import static java.util.stream.Collectors.joining;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.function.Predicate;

/**
 * The transactions that have sent rows. If the database loses one its calls stand, since they may
 * have charged somebody, and a person is told.
 */
public final class SentRows {
  private static final char TAG = Tables.Attached.SENT_ROWS;
  private static final int PER_QUESTION = 50;

  private record Sent(String place, long micros, String text) {}

  private final String service;
  private final StateTable<String, Sent> byPlace;

  /** A journal, and its last entry that is not lost. Empty once all have been asked about. */
  private final Register<List<Long>> loss;

  public SentRows(String service, Staging staging, ExpiringTables expiring) {
    this.service = service;
    byPlace = expiring.table(TAG, String.class, Sent.class, Sent::micros);
    loss = staging.register(Spaces.ATTACHED, Tables.Attached.LOST_AFTER, Codec.NUMBERS, List.of());
  }

  public void add(long journal, long number, ActionId action, List<Sending> sends, long now) {
    Sending first = sends.getFirst();
    int more = sends.stream().mapToInt(it -> it.rows().size()).sum() - 1;
    String text =
        "%s (%s %s%s)"
            .formatted(
                action,
                first.table(),
                first.rows().getFirst().key(),
                more == 0 ? "" : " and " + more + " more");
    String place = JournalPlaces.of(journal, number);
    byPlace.put(place, new Sent(place, now, text));
  }

  public void lostAfter(long journal, long number) {
    loss.set(List.of(journal, number));
  }

  /** Offers one question, if any is due. The asker says whether it has been asked. */
  public void tick(Predicate<Objection> asker) {
    if (loss.get().isEmpty()) {
      return;
    }
    List<Sent> lost =
        JournalPlaces.after(
            byPlace, TAG, loss.get().getFirst(), loss.get().getLast(), PER_QUESTION);
    if (lost.isEmpty()) {
      loss.set(List.of());
    } else if (asker.test(
        new Objection(
            Objection.LOST + service,
            lost.stream().map(Sent::text).collect(joining(", ", "The actions are ", ""))))) {
      lost.forEach(it -> byPlace.put(it.place, null));
    }
  }
}
