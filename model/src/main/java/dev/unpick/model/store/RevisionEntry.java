package dev.unpick.model.store;

import dev.unpick.model.Cells;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.RunDelta;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one epoch makes of one action. It is written once, as a draft, and publishing only points at
 * it. It repeats nothing that the action has recorded.
 *
 * @param created the action, if it is a call that history does not have
 * @param revision null if only the before-images of the action's writes change
 * @param images without a revision, the before-images of the writes that count, in their order
 * @param far the before-images that are too large to be in the entry
 * @param waiting set while the action waits for something that its replay needs
 */
public record RevisionEntry(
    @Nullable Action created,
    @Nullable Revision revision,
    List<Cells> images,
    List<FarImage> far,
    @Nullable Waiting waiting) {
  private static final int CREATED = 1;
  private static final int REVISED = 2;
  private static final int WAITING = 4;
  private static final int OFFERED_AS_FIRST = 8;
  private static final int INPUT_AS_OFFERED = 16;
  private static final int DELTA = 32;

  /** What a cell of the write with an index held: the value at an address of the same epoch. */
  public record FarImage(int write, int cell, long address) {}

  /** The input to replay it with, or null if it is a call that is withdrawn. */
  public record Waiting(@Nullable String offered) {}

  /** The action is the one that it revises. */
  public void write(Encoder out, Action action) {
    boolean asFirst = revision != null && action.run().input().equals(revision.offered());
    boolean asOffered = revision != null && revision.run().input().equals(revision.offered());
    out.number(
        (created == null ? 0 : CREATED)
            | (revision == null ? 0 : REVISED)
            | (waiting == null ? 0 : WAITING)
            | (asFirst ? OFFERED_AS_FIRST : 0)
            | (action.position().isLive() ? DELTA : 0)
            | (asOffered ? INPUT_AS_OFFERED : 0));
    if (created != null) {
      HistoryCodec.ACTION.writer().accept(out, created);
    }
    if (revision != null) {
      codec(action.position().isLive() ? action : null)
          .writer()
          .accept(
              out,
              withInputs(
                  revision,
                  asFirst ? null : revision.offered(),
                  asOffered ? "" : revision.run().input()));
    } else {
      out.list(images, Encoder::cells);
    }
    out.list(far, (o, image) -> o.number(image.write).number(image.cell).number(image.address));
    if (waiting != null) {
      out.optional(waiting.offered, Encoder::text);
    }
  }

  /** The action may be null only if the entry has it. */
  static RevisionEntry read(Decoder in, @Nullable Action action) {
    int flags = in.count();
    Action created = (flags & CREATED) == 0 ? null : HistoryCodec.ACTION.reader().apply(in);
    Revision revision = null;
    if ((flags & REVISED) != 0) {
      Revision bare =
          codec((flags & DELTA) == 0 ? null : Objects.requireNonNull(action)).reader().apply(in);
      String offered =
          (flags & OFFERED_AS_FIRST) == 0
              ? bare.offered()
              : Objects.requireNonNull(created == null ? action : created).run().input();
      String input = (flags & INPUT_AS_OFFERED) == 0 ? bare.run().input() : offered;
      revision = withInputs(bare, offered, Objects.requireNonNull(input));
    }
    return new RevisionEntry(
        created,
        revision,
        revision == null ? in.list(Decoder::cells) : List.of(),
        in.list(i -> new FarImage(i.count(), i.count(), i.number())),
        (flags & WAITING) == 0 ? null : new Waiting(in.optional(Decoder::text)));
  }

  private static Codec<Revision> codec(@Nullable Action base) {
    return base == null
        ? HistoryCodec.REVISION
        : HistoryCodec.revisionWith(RunDelta.from(base.run()));
  }

  private static Revision withInputs(Revision revision, @Nullable String offered, String input) {
    Run run = revision.run();
    return new Revision(
        revision.repair(),
        offered,
        revision.verdicts(),
        run.withReads(input, run.reads()),
        revision.doubt(),
        revision.wouldSucceed(),
        revision.trigger(),
        revision.replacesWithheld());
  }
}
