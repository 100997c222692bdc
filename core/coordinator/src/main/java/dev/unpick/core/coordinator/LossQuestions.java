package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Question;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Puts what a resume or a restore has lost to a person, as one question of the redo. */
record LossQuestions(RepairStore repairStore, Catalog catalog) {
  static Question.Key of(long repair) {
    return new Question.Key(repair, Question.Kind.HISTORY_LOST, "");
  }

  /** After its call has arrived, a caller is kept for at least so long. */
  private static final long CALLERS_KEPT_MICROS = TimeUnit.HOURS.toMicros(23);

  /**
   * @param left the partition may lack any part of the epochs that are not done there
   */
  void ask(Repair redo, int partition, HistoryLost lost, Directive.Standing left, long now) {
    Consumer<String> list =
        note ->
            repairStore
                .questions()
                .add(of(redo.id), null, catalog.groupName(partition) + note, now);
    list.accept(
        lost.startedEmpty()
            ? " has lost all that it did before " + HistoryLost.time(lost.untilClock())
            : " may have lost what it did " + lost.describe());
    if (lost.predatesCopies()) {
      list.accept(" went back to before release 0.4.0, whose postings are not sent to it again");
    }
    long horizon = repairStore.coordinatorState().horizon;
    if (horizon > left.horizon() && lost.untilClock() - lost.afterClock() > CALLERS_KEPT_MICROS) {
      list.accept(
          " does not run a lost call again that was made before %s, since that history has expired"
              .formatted(HistoryLost.time(horizon)));
    }
    repairStore.moves().list(redo.id, redo.id, partition);
    for (long id : Objects.requireNonNull(redo.redo).repairs()) {
      Repair repair = repairStore.findOrThrow(id);
      if (repair.epoch() <= left.lastDone()) {
        continue;
      }
      repairStore.moves().list(redo.id, id, partition);
      if (horizon > left.horizon()) {
        list.accept(
            " has lost repair %d. It is not done again before %s, since that history has expired"
                .formatted(id, HistoryLost.time(horizon)));
      }
      long effects =
          repair.shares.stream()
              .filter(share -> share.partition() == partition)
              .mapToLong(share -> share.tally().outsideCount())
              .sum();
      if (effects > 0) {
        list.accept(
            " has lost repair %d, which had changed %d of its outside effects"
                .formatted(id, effects));
      }
    }
  }
}
