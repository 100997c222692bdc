package dev.unpick.core.coordinator;

import dev.unpick.model.api.Question;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Nobody knows who gave the orders that the coordinator has lost, so each revocation lists them.
 */
final class LostAuthors {
  private final RepairStore repairStore;
  private List<Long> lost = List.of();

  /** The loss after which those were looked for. */
  private long foundAfter;

  LostAuthors(RepairStore repairStore) {
    this.repairStore = repairStore;
  }

  void ask(Repair repair, long now) {
    CoordinatorState state = repairStore.coordinatorState();
    if (state.wentBackMicros <= state.horizon
        || repair.rulingsOf(Ruling.Revoke.class).stream()
            .allMatch(it -> it.sinceMicros() > state.wentBackMicros)) {
      return;
    }
    if (foundAfter != state.wentBackMicros) {
      foundAfter = state.wentBackMicros;
      lost = LongStream.range(1, repair.id).filter(this::hasLostOrders).boxed().toList();
    }
    var question = new Question.Key(repair.id, Question.Kind.UNKNOWN_AUTHOR, "");
    for (long id : lost) {
      Repair other = repairStore.findOrThrow(id);
      if (other.phase() != Phase.DISCARDED
          && (other.doneMicros == 0 || other.doneMicros >= state.horizon)) {
        repairStore.questions().add(question, null, "Repair " + id, now);
      }
    }
  }

  private boolean hasLostOrders(long id) {
    return repairStore.findOrThrow(id).orders.stream().anyMatch(it -> it.command().equals("lost"));
  }
}
