package dev.unpick.core.inspect;

import static java.util.stream.Collectors.groupingBy;

import dev.unpick.core.outbox.MoveNotes;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import java.util.List;

/**
 * Once a loss is closed, repairs' steps leave unasked. So partitions are first told what lost
 * repairs may have taken back, which only the questions list.
 */
record ClosingLosses(Partitions partitions, Inspection inspection) {
  /** A restore lists those in a question of its own, which may be closed later. */
  void prepare(Question.Key closing) {
    List<Question> losses =
        inspection.questions().stream()
            .filter(it -> it.kind() == Question.Kind.HISTORY_LOST)
            .toList();
    if (losses.stream().anyMatch(it -> it.key().equals(closing))) {
      losses.forEach(this::tellPartitions);
    }
  }

  private void tellPartitions(Question loss) {
    String cursor = null;
    do {
      Page<QuestionItem> page =
          inspection.questionItems(loss.id(), new Paging(cursor, OutboxCommand.DoubtKeys.MOST));
      page.items().stream()
          .flatMap(item -> MoveNotes.takeBackIn(item.note()).stream())
          .filter(it -> it.effect().action().partition() <= partitions.catalog.partitionCount())
          .collect(groupingBy(it -> it.effect().action().partition()))
          .forEach(
              (partition, lost) ->
                  partitions.ask(
                      partition, new OutboxCommand.DoubtKeys(lost), Reply.Accepted.class));
      cursor = page.next();
    } while (cursor != null);
  }
}
