package dev.unpick.core.link;

import dev.unpick.core.books.BookMessage;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Version;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item in a message between groups. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Frame {
  /** Numbered messages of a link: calls if the epoch is 0, and otherwise that epoch's repair. */
  record Packet(long epoch, long number, byte[] messages) implements Frame {}

  /** Every packet up to this number has been committed by its receiver. */
  record Ack(long epoch, long number) implements Frame {}

  /**
   * How far the sender's end of a link has got, in both directions.
   *
   * @param question not 0 if it wants the same in return
   * @param answers the question that it answers, or 0
   * @param skipped whether it has left out packets, having lost track of which it had sent
   * @param lost the last of its losses of which the receiver may have had calls, if any
   */
  record Align(
      long epoch,
      long question,
      long answers,
      long acknowledged,
      long received,
      boolean skipped,
      @Nullable HistoryLost lost)
      implements Frame {}

  /** Asks for a message in return, for the sake of its stamps. */
  record Ping() implements Frame {}

  record Relayed(RelayMessage message) implements Frame {}

  /** Asks which of some actions the receiver has lost. */
  record Callers(long page, List<Position> callers) implements Frame {}

  record LostCallers(long page, List<Position> callers) implements Frame {}

  /** Asks for the calls again that the receiver's actions after a clock value made, and it lost. */
  record MissingCalls(long afterClock) implements Frame {}

  /**
   * Those of the actions in a range of clock values.
   *
   * @param packets the last packet that they complete, or 0 if there may be more
   */
  record FoundCalls(long afterClock, long throughClock, List<Delivery> calls, long packets)
      implements Frame {}

  /**
   * Asks for a row's cells, and registers the sender as a reader: of the whole table, if it checks
   * a receipt.
   *
   * @param mask the cells that a receipt covers, or else those to send even if they are large
   * @param watched the cells whose changes the sender of a look-up must be told of
   * @param readClock the read point of a receipt to check, or 0 for the row as it is now
   * @param clock the sender's
   */
  record Fetch(long id, RowRef row, long mask, long watched, long readClock, long clock)
      implements Early {}

  /**
   * The cells, when the source's clock had this value.
   *
   * @param withheld the cells that were left out, being large and not asked for
   */
  record Fetched(long id, long clock, Cells values, long withheld, List<Suspicion> suspicions)
      implements Frame {}

  /**
   * What one epoch of repair knows against a row.
   *
   * @param wrong the cells whose draft differs
   * @param circulating the cells that a wide fence covers
   * @param sealed no action may use the wrong ones, even where its own partition has no seal
   */
  record Suspicion(long epoch, long wrong, long circulating, boolean sealed) {}

  /** A frame that asserts nothing about its sender's state, and so waits for no commit. */
  sealed interface Early extends Frame {}

  /** Asks for a preview. It may go unanswered. */
  record Peek(long id, RowRef row) implements Early {}

  /** A row as its leader has it, committed or not. It only suggests what to fetch next. */
  record Preview(long id, RowRef row, Cells values) implements Early {}

  /** A scout's signal. Its receiver relies on none of it. */
  record Hint(long epoch, byte[] signal) implements Early {}

  /** A question or an answer between partitions about who is revoked. */
  record Gossip(byte[] bytes) implements Frame {}

  /** The coordinator's question about a plan's open decisions, or its answer. */
  record Inquiry(byte[] bytes) implements Frame {}

  /** Part of a review of what changed outside effects hang on. */
  record Review(byte[] bytes) implements Frame {}

  /** A report to the coordinator or its directive, and the history that it belongs to. */
  record Control(byte[] bytes, byte[] lineage) implements Frame {}

  /**
   * The sender's last report or directive still holds.
   *
   * @param clock that of a partition, or else 0
   * @param pinClock the same for its pin, which has not fallen
   */
  record Unchanged(Version last, long clock, long pinClock) implements Frame {}

  /** Has a partition commit what it has only in memory. */
  record Store() implements Frame {}

  /** Copies of the coordinator's books, or a word about them. */
  record Books(BookMessage message) implements Frame {}

  /** The partition lacks the directive that is unchanged. */
  record Missed() implements Frame {}

  /** The coordinator's question about revocations that it may have lost, or its answer. */
  record Recall(byte[] bytes) implements Frame {}
}
