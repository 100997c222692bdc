package dev.unpick.core.scout;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.RunCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a scout and the partitions on its way say to each other. Any of it may be lost. */
public sealed interface Signal {
  Codec<Signal> CODEC = new Codec<>(Signal::write, Signal::read);

  /**
   * Of one step, and of one page's values. A scout holds thousands, and does without larger ones.
   */
  int MAX_PIECE_BYTES = 8192;

  /** As a source, the partition that is asked. */
  int OWN = 0;

  /** Where the scout began, which also names it. A later scout replaces an earlier one. */
  Position scout();

  /**
   * Asks for a row as it is drafted before a position, and the next actions that touch it. With a
   * source other than {@link #OWN}, the row is that partition's, and the actions look it up.
   */
  record NeedRow(Position scout, int request, int source, RowRef row, Position from, int steps)
      implements Signal {}

  /** Asks for the action of a call that was sent live, and the rows that it wrote. */
  record NeedCall(Position scout, int request, Position parent, int index) implements Signal {}

  record Found(Position scout, int request, List<Step> steps, List<Page> pages) implements Signal {}

  /** All predictions up to the last position that the scout has replayed. */
  record Predicted(Position scout, Position through, State state, List<Prediction> predictions)
      implements Signal {}

  /** Whether a scout goes on, and if not, whether another is worth sending. */
  enum State {
    GOING,
    ENDED,
    FRUITLESS
  }

  /**
   * An action for a scout to replay.
   *
   * @param action with its published run, whose reads have their drafted values
   * @param offered its input so far; null if it is not to run
   */
  record Step(int partition, Action action, @Nullable String offered) {
    public boolean isSmall(Encoder scratch) {
      writeStep(scratch.clear(), this);
      return scratch.size() <= MAX_PIECE_BYTES;
    }
  }

  /**
   * A row's values before a position. The steps that come with it are all that touch the row from
   * there until another, excluded.
   *
   * @param last nothing more is to be had
   * @param readers the partitions that have looked the row up
   */
  record Page(
      int source,
      RowRef row,
      Cells values,
      Position from,
      Position until,
      boolean last,
      List<Integer> readers) {
    public Page(int source, RowRef row, Cells values, Position from, Position until, boolean last) {
      this(source, row, values, from, until, last, List.of());
    }

    public Page readBy(List<Integer> partitions) {
      return new Page(source, row, values, from, until, last, partitions);
    }
  }

  /**
   * The input that a call will be given, or null if it will be withdrawn.
   *
   * @param created the action, for a call that was not sent live
   * @param lookUps if there are any, it says only what these will find
   */
  record Prediction(
      Position position,
      @Nullable String input,
      @Nullable Action created,
      List<Reads.Remote> lookUps) {
    static Prediction ofCall(Position position, @Nullable String input, @Nullable Action created) {
      return new Prediction(position, input, created, List.of());
    }

    static Prediction ofLookUps(Position position, List<Reads.Remote> lookUps) {
      return new Prediction(position, null, null, lookUps);
    }
  }

  private static void write(Encoder out, Signal signal) {
    out.position(signal.scout());
    var _ =
        switch (signal) {
          case NeedRow s ->
              out.number(0)
                  .number(s.request)
                  .number(s.source)
                  .row(s.row)
                  .position(s.from)
                  .number(s.steps);
          case NeedCall s -> out.number(1).number(s.request).position(s.parent).number(s.index);
          case Found s ->
              out.number(2)
                  .number(s.request)
                  .list(s.steps, Signal::writeStep)
                  .list(
                      s.pages,
                      (o, page) ->
                          o.number(page.source)
                              .row(page.row)
                              .cells(page.values)
                              .position(page.from)
                              .position(page.until)
                              .flag(page.last)
                              .list(page.readers, Encoder::count));
          case Predicted s ->
              out.number(3)
                  .position(s.through)
                  .constant(s.state)
                  .list(
                      s.predictions,
                      (o, each) ->
                          o.position(each.position)
                              .optional(each.input, Encoder::text)
                              .optional(each.created, HistoryCodec.ACTION.writer())
                              .list(each.lookUps, RunCodec.REMOTE.writer()));
        };
  }

  private static void writeStep(Encoder out, Step step) {
    HistoryCodec.ACTION.writer().accept(out.number(step.partition), step.action);
    out.optional(step.offered, Encoder::text);
  }

  private static Signal read(Decoder in) {
    Position scout = in.position();
    int tag = in.count();
    return switch (tag) {
      case 0 -> new NeedRow(scout, in.count(), in.count(), in.row(), in.position(), in.count());
      case 1 -> new NeedCall(scout, in.count(), in.position(), in.count());
      case 2 ->
          new Found(
              scout,
              in.count(),
              in.list(
                  i ->
                      new Step(
                          i.count(),
                          HistoryCodec.ACTION.reader().apply(i),
                          i.optional(Decoder::text))),
              in.list(
                  i ->
                      new Page(
                          i.count(),
                          i.row(),
                          i.cells(),
                          i.position(),
                          i.position(),
                          i.flag(),
                          i.list(Decoder::count))));
      case 3 ->
          new Predicted(
              scout,
              in.position(),
              in.constant(List.of(State.values())),
              in.list(
                  i ->
                      new Prediction(
                          i.position(),
                          i.optional(Decoder::text),
                          i.optional(HistoryCodec.ACTION.reader()),
                          i.list(RunCodec.REMOTE.reader()))));
      default -> throw Decoder.unknown("signal", tag);
    };
  }
}
