package dev.unpick.core.inspect;

import static java.util.stream.Collectors.groupingBy;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.LostTakeBack;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Once a loss is closed, repairs' steps leave unasked. So partitions are first told what lost
 * repairs may have taken back, which only the questions list.
 */
record ClosingLosses(Partitions partitions, Inspection inspection) {
  /** Notes are stored only as text. */
  private static final Pattern TAKE_BACK =
      Pattern.compile(
          "Repair (\\d+) may have taken back .*, as"
              + " (\\d{1,5}-\\d{1,18}(?:\\.\\d{1,5}(?:\\.\\p{XDigit}{1,4})*+)?:.*)",
          Pattern.DOTALL);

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
          .flatMap(item -> takeBackIn(item.note()).stream())
          .filter(it -> it.effect().action().partition() <= partitions.catalog.partitionCount())
          .collect(groupingBy(it -> it.effect().action().partition()))
          .forEach(
              (partition, lost) ->
                  partitions.ask(
                      partition, new OutboxCommand.DoubtKeys(lost), Reply.Accepted.class));
      cursor = page.next();
    } while (cursor != null);
  }

  /** Empty unless the text is a note of a move that takes something back. */
  private static Optional<LostTakeBack> takeBackIn(String text) {
    return Optional.of(TAKE_BACK.matcher(text))
        .filter(Matcher::matches)
        .map(it -> new LostTakeBack(Long.parseLong(it.group(1)), EffectId.parse(it.group(2))));
  }
}
