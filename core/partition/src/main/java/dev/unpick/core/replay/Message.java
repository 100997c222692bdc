package dev.unpick.core.replay;

import dev.unpick.core.history.Schema;
import dev.unpick.core.link.Posting;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.RunCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ancestry;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A repair message. It can cause redrafting at its position or later, and never earlier. */
public sealed interface Message {
  Codec<Message> CODEC = new Codec<>(Message::write, Message::read);

  Position position();

  /**
   * The action at the position now makes a call differently, newly, or not at all.
   *
   * @param depth of the call, if it was not sent live; otherwise about how many amendments in a row
   *     led to it
   * @param callPackets once the receiver has this many packets of calls, it has all earlier calls
   * @param posted see {@link Origin.Called#posted}
   * @param era the caller's
   */
  record CallChange(
      Position position,
      long wallMicros,
      Call call,
      boolean withdrawn,
      int depth,
      long callPackets,
      boolean posted,
      @Nullable Ancestry ancestry,
      Era era)
      implements Message {
    /** Null if the call is withdrawn. */
    public @Nullable String input() {
      return withdrawn ? null : call.input();
    }
  }

  /**
   * A cell has another value at the read points after the position, up to another.
   *
   * @param value null for a counter, which varies in between: its readers ask
   */
  record Notice(Position position, RowRef row, int cell, Position until, @Nullable Value value)
      implements Message {}

  /** The action at the position needs some cells at a read point. */
  record Ask(Position position, RowRef row, long cells, Position point) implements Message {
    /**
     * The answer may have every cell that is cheap to find, to save a round trip for each. A
     * counter comes alone, since it is asked for again after each change.
     */
    public long answered(Schema schema) {
      long plain = schema.cells(row.table()) & ~schema.counters(row.table());
      return (cells & plain) == 0 ? cells : cells | plain;
    }
  }

  /** The values hold at the read points from one to another, until a notice says otherwise. */
  record Answer(
      Position position, RowRef row, long cells, Position point, Position until, Cells values)
      implements Message {}

  /** One that only a redo sends, or needs. */
  sealed interface AboutLoss extends Message {}

  /** Asks for an amendment of each call of an index that the action makes there, or has made. */
  record Resend(Position position, int index) implements AboutLoss {}

  /**
   * Tells a caller that an order is about one of its calls. It causes no redrafting.
   *
   * @param position that of the action which the order names
   * @param callers how many have been told, this one included
   */
  record Ordered(Position position, OrderedCall call, int callers) implements AboutLoss {
    /**
     * One for each undo and amendment. A call that escapes another decision is asked about again.
     */
    public static Stream<Ordered> of(
        Action action, Origin.Called call, Stream<VerdictLog.Entry> orders) {
      return orders
          .filter(it -> it.verdict().choice() == Ruling.Choice.UNDO || it.verdict().edits())
          .map(it -> OrderedCall.of(action, call, it.verdict().action(), it.repair()))
          .map(ordered -> new Ordered(action.position(), ordered, 1));
    }
  }

  /** In a redo, tells that back to the callee, which may have lost the call. */
  record Reminder(OrderedCall call) implements AboutLoss {
    @Override
    public Position position() {
      return call.parent();
    }
  }

  /** Asks whether the sender of the posting at the position is lost, or answers that it is. */
  record Sender(Position position, Position sender, boolean isLost) implements AboutLoss {}

  /** Gives a partition a posting that it may have lost. */
  record Repost(Posting posting) implements AboutLoss {
    @Override
    public Position position() {
      return posting.ran();
    }
  }

  private static void write(Encoder out, Message message) {
    out.position(message.position());
    switch (message) {
      case CallChange m -> {
        if (m.era.isRecorded()) {
          Era.CODEC.writer().accept(out.number(12), m.era);
        }
        RunCodec.writeCall(
            out.number(m.ancestry != null ? 11 : m.posted ? 10 : 0).number(m.wallMicros), m.call);
        out.flag(m.withdrawn).number(m.depth).number(m.callPackets);
        if (m.ancestry != null) {
          HistoryCodec.ANCESTRY.writer().accept(out.flag(m.posted), m.ancestry);
        }
      }
      case Notice m ->
          out.number(1)
              .row(m.row)
              .number(m.cell)
              .position(m.until)
              .optional(m.value, Encoder::value);
      case Resend m -> out.number(5).number(m.index);
      case Ordered m -> OrderedCall.CODEC.writer().accept(out.number(6).number(m.callers), m.call);
      case Reminder m -> OrderedCall.CODEC.writer().accept(out.number(7), m.call);
      case Sender m -> out.number(8).position(m.sender).flag(m.isLost);
      case Repost m -> Posting.CODEC.writer().accept(out.number(9), m.posting);
      case Ask m -> out.number(2).row(m.row).mask(m.cells).position(m.point);
      case Answer m ->
          out.number(4)
              .row(m.row)
              .mask(m.cells)
              .position(m.point)
              .position(m.until)
              .cells(m.values);
    }
  }

  private static Message read(Decoder in) {
    Position position = in.position();
    int first = in.count();
    Era era = first == 12 ? Era.CODEC.reader().apply(in) : Era.UNRECORDED;
    int tag = era.isRecorded() ? in.count() : first;
    return switch (tag) {
      case 0, 10, 11 ->
          new CallChange(
              position,
              in.number(),
              RunCodec.readCall(in),
              in.flag(),
              in.count(),
              in.number(),
              tag == 11 ? in.flag() : tag == 10,
              tag == 11 ? HistoryCodec.ANCESTRY.reader().apply(in) : null,
              era);
      case 1 ->
          new Notice(position, in.row(), in.count(), in.position(), in.optional(Decoder::value));
      case 2 -> new Ask(position, in.row(), in.mask(), in.position());
      case 3, 4 -> {
        RowRef row = in.row();
        long cells = in.mask();
        Position point = in.position();
        // One that 0.3.0 left on its way is for one read point.
        yield new Answer(position, row, cells, point, tag == 3 ? point : in.position(), in.cells());
      }
      case 5 -> new Resend(position, in.count());
      case 6 -> {
        int callers = in.count();
        yield new Ordered(position, OrderedCall.CODEC.reader().apply(in), callers);
      }
      case 7 -> new Reminder(OrderedCall.CODEC.reader().apply(in));
      case 8 -> new Sender(position, in.position(), in.flag());
      case 9 -> new Repost(Posting.CODEC.reader().apply(in));
      default -> throw Decoder.unknown("repair message", tag);
    };
  }
}
