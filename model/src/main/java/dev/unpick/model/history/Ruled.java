package dev.unpick.model.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.history.Ruling.Verdict;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What holds for an action under its {@link VerdictLog}. Each verdict changes only its own part.
 *
 * @param undo the verdict that cancels it, if any
 * @param answer what a result's action is offered since a rebooking; empty if there is no answer
 * @param edits the verdicts that change its input, oldest first
 * @param run the verdict that lets it run, if any
 * @param kept the {@link Doubt#seen} of each question that was kept, since it was last to run again
 */
public record Ruled(
    @Nullable Verdict undo,
    @Nullable String answer,
    List<Verdict> edits,
    @Nullable Verdict run,
    List<Long> kept) {
  public static final Ruled NOTHING = new Ruled(null, null, List.of(), null, List.of());

  Ruled plus(Verdict next) {
    return switch (next.choice()) {
      case UNDO -> new Ruled(next, answer, edits, run, kept);
      // A keep that has seen nothing asks for the action to be considered afresh.
      case KEEP ->
          next.seen() == 0
              ? new Ruled(null, answer, edits, run, List.of())
              : new Ruled(undo, answer, edits, run, with(kept, next.seen()));
      case REPLACE ->
          next.runs()
              ? new Ruled(
                  undo, answer, edits, run == null || next.seen() != 0 ? next : run, List.of())
              : new Ruled(null, answer, List.of(next), run, List.of());
      // An answer to a question, perhaps on an old plan, does not overrule an undo.
      case EDIT ->
          new Ruled(next.seen() == 0 ? undo : null, answer, with(edits, next), run, List.of());
      // Changes were to the answer about another booking.
      case ANSWERED -> new Ruled(undo, next.input(), List.of(), run, List.of());
      case RETRY, TAKE_BACK, RESTORE, REVIEW, OVERRULE, ASK -> this;
    };
  }

  /** Under a verdict of format 2, nothing earlier holds but the input of an action that is kept. */
  Ruled replacedBy(Verdict whole) {
    if (whole.choice() != Choice.KEEP) {
      return NOTHING.plus(whole);
    }
    List<Verdict> input =
        whole.input().isEmpty()
            ? edits
            : List.of(new Verdict(whole.action(), Choice.REPLACE, whole.input(), 0));
    return new Ruled(null, null, input, null, List.of(whole.seen()));
  }

  private static <T> List<T> with(List<T> some, T another) {
    return Stream.concat(some.stream(), Stream.of(another)).toList();
  }

  public boolean isCancelled() {
    return undo != null || "".equals(answer);
  }

  /**
   * Whether somebody has given it an input in answer to a question, and so vouches for what its
   * author had read. Whoever amends it out of the blue has been shown no wrong read.
   */
  public boolean isVouchedFor() {
    return edits.stream().anyMatch(edit -> edit.choice() != Choice.EDIT || edit.answers());
  }

  /** Whether an order changes its input. */
  public boolean isReplaced() {
    return inputs() > 0;
  }

  /** Whether somebody has given it an input, or said that it is to run. */
  public boolean letsRun() {
    return isReplaced() || run != null;
  }

  /** How many orders change its input. An answer counts as the first. */
  public int inputs() {
    return edits.size() + (answer == null || answer.isEmpty() ? 0 : 1);
  }

  /** The input to run with, given that of its client or parent. */
  public String input(String offered) {
    return input(offered, inputs());
  }

  /** The same, under only the first few of the orders that change it. */
  public String input(String offered, int orders) {
    if (orders == 0) {
      return offered;
    }
    List<Verdict> taken = edits.subList(0, edits.size() - (inputs() - orders));
    if (taken.isEmpty()) {
      return answered(offered);
    }
    return taken.getLast().choice() == Choice.EDIT
        ? Json.write(changed(offered, taken).value())
        : taken.getLast().input();
  }

  /** Further changes to {@link #input}, as they are stored. */
  public String withLists(String offered, JsonNode changes) {
    return changed(offered, edits).withLists(changes);
  }

  private Changes.Changed changed(String offered, List<Verdict> taken) {
    var input = Changes.Changed.of(answered(offered));
    for (Verdict edit : taken) {
      input =
          edit.choice() == Choice.EDIT
              ? input.with(edit.input())
              : Changes.Changed.of(edit.input());
    }
    return input;
  }

  private String answered(String offered) {
    return answer == null || answer.isEmpty() ? offered : answer;
  }

  public Ruled withoutKeeps() {
    return new Ruled(undo, answer, edits, run, List.of());
  }

  /** The clock value whose code it runs, or 0 for its own. */
  public long codeClock() {
    return run == null ? 0 : run.seen();
  }

  public boolean keeps(long seen) {
    return kept.contains(seen);
  }
}
