package dev.unpick.model.history;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One execution of an action. Inputs, answers and payloads are JSON. A run that is not done keeps
 * its reads, and has no writes, calls or effects.
 *
 * @param answer the handler's answer (empty if it has none), or why it was rejected or failed
 */
public record Run(
    Status status,
    String input,
    String answer,
    Reads reads,
    List<Write> writes,
    List<Call> calls,
    List<Effect> effects,
    List<Serial> serials) {
  public static final Run CANCELLED = refused(Status.CANCELLED, "", "", Reads.NONE);

  /**
   * What a refused request is cancelled to. It is replayed no more, so whoever cited it is asked.
   * Earlier releases stored {@link #CANCELLED}, which a follow-up replaces after the upgrade.
   */
  public static final Run CANCELLED_REFUSAL =
      refused(Status.CANCELLED, "", "Its refusal no longer counts", Reads.NONE);

  /** The record of a call that only a repair's replay runs, though it was sent live. */
  public static final Run LEFT_TO_REPLAY =
      refused(Status.CANCELLED, "", "It was left to a repair's replay", Reads.NONE);

  /** The answer of a run that failed at {@link Limits#REPLACED_BYTES}. */
  public static final String REPLACES_TOO_MUCH =
      "An action may overwrite or delete at most " + Limits.REPLACED_BYTES + " bytes of values";

  /** How the answer begins of a run that did not fit in a batch. */
  public static final String TOO_LARGE = "The action is too large: ";

  /** How a run ended. */
  public enum Status {
    DONE,
    REJECTED,
    FAILED,
    CANCELLED
  }

  /** A requested outside effect. Its name is unique in its action. */
  public record Effect(String name, String kind, String reference, String payload) {}

  public record Serial(String sequence, String name, long number) {}

  public Run {
    writes = WideWrites.ifMany(writes);
  }

  public static Run refused(Status status, String input, String reason, Reads reads) {
    return new Run(status, input, reason, reads, List.of(), List.of(), List.of(), List.of());
  }

  /** That of an erasure. It reads nothing. */
  public static Run erasing(String input, Collection<RowRef> rows) {
    List<Write> writes =
        rows.stream()
            .map(row -> new Write(row, Cells.ALL, 0, Cells.EMPTY, Cells.EMPTY, false))
            .toList();
    return new Run(Status.DONE, input, "", Reads.NONE, writes, List.of(), List.of(), List.of());
  }

  public boolean isDone() {
    return status == Status.DONE;
  }

  public boolean changesNothing() {
    return writes.isEmpty() && calls.isEmpty() && effects.isEmpty() && serials.isEmpty();
  }

  public boolean isCancelled() {
    return status == Status.CANCELLED;
  }

  public boolean isLeftToReplay() {
    return isCancelled() && answer.equals(LEFT_TO_REPLAY.answer);
  }

  public boolean isCancelledRefusal() {
    return isCancelled() && answer.equals(CANCELLED_REFUSAL.answer);
  }

  /** Unlike other failures, it depends on values that are not among its reads. */
  public boolean replacedTooMuch() {
    return status == Status.FAILED && answer.equals(REPLACES_TOO_MUCH);
  }

  /** It depends on values that are not among its reads, too. */
  public boolean wasTooLarge() {
    return status == Status.FAILED && answer.startsWith(TOO_LARGE);
  }

  /** The write that takes effect on a row, if any. */
  public @Nullable Write write(RowRef row) {
    Write write = WideWrites.find(writes, row);
    return write == null || write.dormant() ? null : write;
  }

  /** The length of the texts and bytes that it wrote, sent and answered. */
  public long outputChars() {
    long chars = answer.length();
    for (Write write : writes) {
      chars += write.values().chars();
    }
    for (Call call : calls) {
      chars += call.input().length();
    }
    for (Effect effect : effects) {
      chars += effect.payload().length();
    }
    return chars;
  }

  /** The length of the longest text or bytes that it wrote. */
  public int longestWritten() {
    int longest = 0;
    for (Write write : writes) {
      for (int cell = write.values().width() - 1; cell > 0; cell--) {
        longest = Math.max(longest, write.values().get(cell).chars());
      }
    }
    return longest;
  }

  /** The length of the stored texts and bytes that it read or replaced, or failed to replace. */
  public long loadedChars() {
    long chars = replacedTooMuch() ? Limits.REPLACED_BYTES : 0;
    for (Reads.Local read : reads.rows()) {
      chars += read.values().chars();
    }
    for (Reads.Remote read : reads.remotes()) {
      chars += read.cited() ? 0 : read.values().chars();
    }
    for (Write write : writes) {
      chars += write.before().chars();
    }
    return chars;
  }

  /** The row that a receipt for the answer covers. */
  public Cells answerCells() {
    return isDone() ? answerCells(answer) : Cells.EMPTY;
  }

  /**
   * The same after a repair. A refusal that it has undone, found needless or reworded is no longer
   * what its sender was told. A write that answered nothing says no more for being undone.
   */
  public Cells answerCells(Run first, boolean wouldSucceed) {
    if (wouldSucceed || isCancelledRefusal() || (!isDone() && !first.tellsItsSender())) {
      return answerCells("");
    }
    return rewords(first) ? answerCells(rejectionAsJson()) : answerCells();
  }

  /** Whether both are refusals, with different reasons. */
  public boolean rewords(Run other) {
    return !isDone() && !isCancelled() && status == other.status && !answer.equals(other.answer);
  }

  public String rejectionAsJson() {
    return Json.write(Map.of("rejected", answer));
  }

  /** A request that stays refused, with the reason of its replay. A failure's text can vary. */
  public Run withReasonOf(Run replay) {
    if (replay.isDone() || (status == Status.FAILED && replay.status == Status.FAILED)) {
      return this;
    }
    return refused(
        status,
        input,
        replay.status == Status.REJECTED ? replay.answer : "It would now fail",
        reads);
  }

  /** A query or a refusal does, whatever its text. */
  public boolean tellsItsSender() {
    return !answer.isEmpty() || changesNothing();
  }

  public static Cells answerCells(String answer) {
    return Cells.of(ABSENT, new Value.Whole(Hashes.of(0, answer)));
  }

  public Run withReads(String otherInput, Reads other) {
    return new Run(status, otherInput, answer, other, writes, calls, effects, serials);
  }

  public Run withWrites(List<Write> other) {
    return new Run(status, input, answer, reads, other, calls, effects, serials);
  }

  /** The number that this run took under a name, if any. */
  public @Nullable Serial serial(String sequence, String name) {
    for (Serial serial : serials) {
      if (serial.sequence.equals(sequence) && serial.name.equals(name)) {
        return serial;
      }
    }
    return null;
  }

  public Run withSerials(List<Serial> other) {
    return new Run(status, input, answer, reads, writes, calls, effects, other);
  }

  public Run withCalls(List<Call> other) {
    return new Run(status, input, answer, reads, writes, other, effects, serials);
  }
}
