package dev.unpick.core.question;

import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import java.util.List;

/**
 * How much of a question's list one group has.
 *
 * @param firstClock no listed action is earlier
 * @param version counts the changes, so that a late confirmation is not taken for that of a later
 *     size
 */
public record ListSize(
    Question.Key question, long count, long likely, long firstClock, long version) {
  public static final Codec<ListSize> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(it.question.repair())
                  .constant(it.question.kind())
                  .text(it.question.subject())
                  .number(it.count)
                  .number(it.likely)
                  .number(it.firstClock)
                  .number(it.version),
          in ->
              new ListSize(
                  new Question.Key(
                      in.number(), in.constant(List.of(Question.Kind.values())), in.text()),
                  in.number(),
                  in.number(),
                  in.number(),
                  in.number()));

  ListSize plus(long entries, long likelyItems, long clock) {
    return new ListSize(
        question, count + entries, likely + likelyItems, Math.min(firstClock, clock), version + 1);
  }
}
