package dev.unpick.core.outbox;

import dev.unpick.core.state.QueueSample;
import dev.unpick.model.Quota;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.Blanks;
import java.util.List;

/** Counts the outbox's queues, and looks at the first entries of each. */
record Sampler(OutboxStore store, Lanes lanes, SteadyClock clock) {
  private static final int EXAMINED = 64;

  /** Returns the kind and the last error of what has been failing for longest, or empty. */
  String sample(QueueSample waiting, QueueSample failing, long now) {
    String failure = "";
    int room = Backlogs.MOST_COUNTED;
    long steadyNow = clock.read(now);
    for (Stage stage : Stage.values()) {
      int queues = stage.isInLane() ? lanes.count() : stage == Stage.DELAYED ? 1 : 0;
      for (int lane = 0; lane < queues; lane++) {
        int size = store.queues.size(stage, lane, room);
        waiting.count(size);
        room -= size;
        List<EffectId> ids = store.queues.page(stage, lane, null, EXAMINED);
        var quota = Quota.page(EXAMINED);
        for (int index = 0; index < ids.size() && !quota.isSpent(); index++) {
          Entry entry = store.get(ids.get(index));
          quota.spend(entry.chars());
          Operation operation = entry.operation;
          // A receiver that has taken a request may rightly need weeks for it.
          if (operation == null || !operation.pending) {
            time(entry, waiting);
            if (operation != null
                && operation.failures > 0
                && failing.since(now - (steadyNow - operation.startedMicros))) {
              failure =
                  operation.subject.kind()
                      + ": "
                      + (store.isErased(entry) ? Blanks.ERASED : operation.note);
            }
          }
        }
      }
    }
    return failure;
  }

  void sampleParked(QueueSample decisions) {
    decisions.count(store.queues.parked());
    var quota = Quota.page(EXAMINED);
    for (EffectId id : store.queues.page(Stage.PARKED, 0, null, EXAMINED)) {
      if (!quota.isSpent()) {
        Entry entry = store.get(id);
        quota.spend(entry.chars());
        time(entry, decisions);
      }
    }
  }

  private static void time(Entry entry, QueueSample sample) {
    if (entry.words.decisions().isEmpty()) {
      sample.madeBy(
          entry.listings.isEmpty() ? 0 : entry.listings.getLast().repair(), entry.position());
    } else {
      sample.since(entry.words.decisions().getLast().atMicros());
    }
  }
}
