package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Reads;
import org.jspecify.annotations.Nullable;

/**
 * Proof of a read, which the node signs. Citing it makes an action depend on what was read.
 *
 * @param clock the read point is just after this clock value
 * @param repaired the last epoch of repair that the partition knew to be done
 * @param suspect whether a repair had already found these cells to be wrong
 * @param leader tells its maker from every other leader, also of a lost history. Zero if unknown
 * @param batch that leader's log had all that was read by this one
 */
public record Receipt(
    int partition,
    RowRef row,
    long clock,
    long mask,
    Cells values,
    long repaired,
    boolean suspect,
    long leader,
    long batch) {
  private static final int FORMAT = 1;
  private static final long OVERTAKEN = -2;

  /**
   * Stands in for one that the node cannot verify. A partition of any release finds it too old, but
   * first looks for an earlier attempt under the write's key.
   */
  public static final Receipt UNVERIFIED =
      new Receipt(0, new RowRef(0, ""), 0, 0, Cells.EMPTY, 0, true);

  /** A text that every node takes for that. */
  public static final String UNVERIFIABLE = "A".repeat(32);

  public static final String WHY_UNVERIFIED =
      "A receipt was altered, is another cluster's, or was signed with a retired key. Read again";

  /** The one in a partition's refusal, if any. */
  public static @Nullable Receipt ofRejection(Reply reply) {
    return (reply instanceof Reply.Refused refusal && refusal.receipt() != null)
        ? Json.read(refusal.receipt(), Receipt.class)
        : null;
  }

  public Receipt(
      int partition,
      RowRef row,
      long clock,
      long mask,
      Cells values,
      long repaired,
      boolean suspect) {
    this(partition, row, clock, mask, values, repaired, suspect, 0, 0);
  }

  /** The same read without some cells. */
  public Receipt without(long cells) {
    return new Receipt(
        partition,
        row,
        clock,
        mask & ~cells,
        values.only(~cells),
        repaired,
        suspect,
        leader,
        batch);
  }

  /**
   * Says of a write that it may rest on this read, which a repair has changed. Only a node makes
   * one. The write is saved, and a person is asked about it.
   */
  public Receipt overtaken() {
    return new Receipt(partition, row, clock, 0, Cells.EMPTY, OVERTAKEN, true);
  }

  public boolean isOvertaken() {
    return repaired == OVERTAKEN;
  }

  public Reads.Remote citation() {
    return new Reads.Remote(partition, row, Position.after(clock), mask, values, true);
  }

  @JsonValue
  public byte[] toBytes() {
    return new Encoder()
        .number(FORMAT)
        .number(partition)
        .row(row)
        .number(clock)
        .mask(mask)
        .cells(values)
        .number(repaired)
        .flag(suspect)
        .fixed(leader)
        .number(batch)
        .toBytes();
  }

  @JsonCreator
  public static Receipt fromBytes(byte[] bytes) {
    var in = new Decoder(bytes).expectFormat("receipt", FORMAT);
    return new Receipt(
        in.count(),
        in.row(),
        in.number(),
        in.mask(),
        in.cells(),
        in.number(),
        in.flag(),
        in.hasMore() ? in.fixed() : 0,
        in.hasMore() ? in.number() : Long.MAX_VALUE);
  }
}
