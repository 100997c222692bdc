package dev.unpick.core.control;

import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What goes with directives and reports to show whether the coordinator has gone back in time. It
 * would then issue numbers again that a partition already has. See journal/going-back-in-time.md.
 */
public final class Lineage {
  /**
   * A partition that has had a mandate this lately takes itself to know all erasures. So an erasure
   * waits this much longer for a silent one. It is above the longest pause between directives.
   */
  public static final long IN_TOUCH_MICROS = 2_500_000;

  private Lineage() {}

  /**
   * A point in a group's history.
   *
   * @param tenure tells one of its leaders from all others, also from those of a lost history
   * @param batch the last that a message rests on
   * @param mark the last number that it had issued: a repair's, or a partition's clock value
   */
  public record Stamp(long tenure, long batch, long mark) {
    public static final Stamp NONE = new Stamp(0, 0, 0);

    public static final Codec<Stamp> CODEC =
        new Codec<>(
            (out, it) -> out.signed(it.tenure).number(it.batch).number(it.mark),
            in -> new Stamp(in.signed(), in.number(), in.number()));

    /** Whether another is of the same leader, and no later. */
    public boolean covers(Stamp other) {
      return tenure == other.tenure && batch >= other.batch;
    }
  }

  /** What a partition that is founded after a restore has to know of it. */
  public record Restore(long cutMicros, long restoredMicros, long birthMicros, boolean held) {
    static final Codec<Restore> CODEC =
        new Codec<>(
            (out, it) ->
                out.number(it.cutMicros)
                    .number(it.restoredMicros)
                    .signed(it.birthMicros)
                    .flag(it.held),
            in -> new Restore(in.number(), in.number(), in.signed(), in.flag()));
  }

  /**
   * Goes with a directive.
   *
   * @param vetted the partition's own stamp, once this leader has found it in its history
   * @param lossFoundAt of the partition's last loss that the coordinator has heard of
   * @param lossIsOpen whether a person has yet to close the question about that
   * @param restore the cluster's last, if it has had any
   * @param erasure the next that the partition has yet to take. It obeys nothing until it has all
   * @param erasureAfter the last that it had taken. It may have lost that since
   * @param lastErasure the latest stamp in the cluster. Every partition keeps it, as a witness
   * @param firstErasure the stamp of the first order that may still be repeated, or 0 if none may
   * @param purges see {@link Purges}
   * @param purgedPages the copies of pages before this place must go in the same purge
   */
  public record Mandate(
      Stamp stamp,
      @Nullable Stamp vetted,
      long lossFoundAt,
      boolean lossIsOpen,
      @Nullable Restore restore,
      ErasureCommand.@Nullable Part erasure,
      long erasureAfter,
      long lastErasure,
      long firstErasure,
      long purges,
      long purgedPages) {
    private static final Codec<ErasureCommand.Part> PART = Codec.json(ErasureCommand.Part.class);

    public static final Codec<Mandate> CODEC =
        new Codec<>(
            (out, it) -> {
              Stamp.CODEC.writer().accept(out, it.stamp);
              out.optional(it.vetted, Stamp.CODEC.writer());
              out.number(it.lossFoundAt).flag(it.lossIsOpen);
              out.optional(it.restore, Restore.CODEC.writer());
              out.optional(it.erasure, PART.writer()).number(it.erasureAfter);
              out.number(it.lastErasure)
                  .number(it.firstErasure)
                  .number(it.purges)
                  .number(it.purgedPages);
            },
            in ->
                new Mandate(
                    Stamp.CODEC.reader().apply(in),
                    in.optional(Stamp.CODEC.reader()),
                    in.number(),
                    in.flag(),
                    in.optional(Restore.CODEC.reader()),
                    in.optional(PART.reader()),
                    in.number(),
                    in.number(),
                    in.number(),
                    in.number(),
                    in.number()));

    /** Whether a partition that has obeyed as far as a stamp may go on from there. */
    public boolean follows(Stamp obeyed) {
      return obeyed.tenure == stamp.tenure || obeyed.equals(vetted);
    }

    /** Whether only the coordinator's log has grown since an earlier one. */
    public boolean repeats(Mandate earlier) {
      return stamp.mark == earlier.stamp.mark
          && lossFoundAt == earlier.lossFoundAt
          && Objects.equals(restore, earlier.restore)
          && erasure == null
          && lastErasure == earlier.lastErasure
          && firstErasure == earlier.firstErasure
          && purges == earlier.purges;
    }

    /** Whether the partition could not obey an earlier one, or would act otherwise. */
    public boolean isNewsAfter(Mandate earlier) {
      return (vetted != null && !earlier.follows(vetted))
          || lossIsOpen != earlier.lossIsOpen
          || !Objects.equals(erasure, earlier.erasure)
          || erasureAfter != earlier.erasureAfter
          || lastErasure != earlier.lastErasure;
    }
  }

  /**
   * Goes with a report.
   *
   * @param obeyed of the last directive that the partition has obeyed
   * @param digest see {@link RevocationLog#digest}
   * @param lossFoundAt rises whenever it finds that it has lost some of its history
   * @param lost what it has lost then
   * @param left its standing then. It may lack any part of the epochs that were not done
   * @param erasure the stamp of the last that it has taken, or 0
   * @param cleared how many of those have left its history
   * @param lastErasure the latest {@link Mandate#lastErasure} that it has heard
   */
  public record Footing(
      Stamp obeyed,
      Directive.Standing standing,
      long digest,
      long lossFoundAt,
      HistoryLost lost,
      Directive.Standing left,
      long erasure,
      long cleared,
      long lastErasure) {
    public static final Codec<Footing> CODEC =
        new Codec<>(
            (out, it) -> {
              Stamp.CODEC.writer().accept(out, it.obeyed);
              ControlCodec.STANDING.writer().accept(out, it.standing);
              HistoryLost.CODEC
                  .writer()
                  .accept(out.signed(it.digest).number(it.lossFoundAt), it.lost);
              ControlCodec.STANDING.writer().accept(out, it.left);
              out.number(it.erasure).number(it.cleared).number(it.lastErasure);
            },
            in ->
                new Footing(
                    Stamp.CODEC.reader().apply(in),
                    ControlCodec.STANDING.reader().apply(in),
                    in.signed(),
                    in.number(),
                    HistoryLost.CODEC.reader().apply(in),
                    ControlCodec.STANDING.reader().apply(in),
                    in.number(),
                    in.number(),
                    in.number()));
  }

  /**
   * The coordinator's question for a page of a partition's revocation log, or the answer.
   *
   * @param digest of the log that is asked for. A partition whose log has changed does not answer
   */
  public record Recall(long digest, long after, List<RevocationLog.Change> changes) {
    public static final Codec<Recall> CODEC = new Codec<>(Recall::write, Recall::read);

    private static void write(Encoder out, Recall recall) {
      out.signed(recall.digest)
          .number(recall.after)
          .list(recall.changes, RevocationLog.Change.CODEC.writer());
    }

    private static Recall read(Decoder in) {
      return new Recall(in.signed(), in.number(), in.list(RevocationLog.Change.CODEC.reader()));
    }
  }
}
