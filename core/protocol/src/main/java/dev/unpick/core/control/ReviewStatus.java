package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;

/**
 * What a partition has to do with the reviews of changed outside effects.
 *
 * @param wantedFrom the least epoch for whose review an effect here waits, or is about to
 * @param stepsEnded rises whenever a repair's step is carried out or left
 */
public record ReviewStatus(long wantedFrom, Part decisions, Part steps, long stepsEnded) {
  /** For a report that an earlier release stored. */
  static final ReviewStatus UNKNOWN =
      new ReviewStatus(
          Long.MAX_VALUE, new Part(true, Version.NONE), new Part(true, Version.NONE), 0);

  static final Codec<ReviewStatus> CODEC =
      new Codec<>(
          (out, it) ->
              it.steps.write(it.decisions.write(out.number(it.wantedFrom))).number(it.stepsEnded),
          in -> new ReviewStatus(in.number(), Part.read(in), Part.read(in), in.number()));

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
