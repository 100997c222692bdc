package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;

/**
 * What a partition has to do with the reviews of changed outside effects.
 *
 * @param wantedFrom the least epoch for whose review an effect here waits, or is about to
 * @param stepsEnded rises whenever a repair's step is carried out or left
 * @param resultsThrough the last epoch whose results have all come, or 0. The report has all
 *     follow-ups to those that have yet to be made
 */
public record ReviewStatus(
    long wantedFrom, Part decisions, Part steps, long stepsEnded, long resultsThrough) {
  /** For a report that an earlier release stored. */
  static final ReviewStatus UNKNOWN =
      new ReviewStatus(
          Long.MAX_VALUE, new Part(true, Version.NONE), new Part(true, Version.NONE), 0, 0);

  static final Codec<ReviewStatus> CODEC = new Codec<>(ReviewStatus::write, ReviewStatus::read);

  /** Reports are stored. The count of steps is complemented if the epoch of the results follows. */
  private static void write(Encoder out, ReviewStatus status) {
    status.steps.write(status.decisions.write(out.number(status.wantedFrom)));
    out.number(~status.stepsEnded).number(status.resultsThrough);
  }

  private static ReviewStatus read(Decoder in) {
    long wantedFrom = in.number();
    Part decisions = Part.read(in);
    Part steps = Part.read(in);
    long ended = in.number();
    return new ReviewStatus(
        wantedFrom, decisions, steps, ended < 0 ? ~ended : ended, ended < 0 ? in.number() : 0);
  }

  public boolean wants(long epoch) {
    return wantedFrom <= epoch;
  }

  public boolean hasSameSources(ReviewStatus other) {
    return decisions.hasSources == other.decisions.hasSources
        && steps.hasSources == other.steps.hasSources;
  }

  /**
   * One kind of review.
   *
   * @param last the one whose outcome the outbox goes by
   */
  public record Part(boolean hasSources, Version last) {
    private Encoder write(Encoder out) {
      ControlCodec.VERSION.writer().accept(out.flag(hasSources), last);
      return out;
    }

    private static Part read(Decoder in) {
      return new Part(in.flag(), ControlCodec.VERSION.reader().apply(in));
    }
  }
}
