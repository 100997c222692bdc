package dev.unpick.sdk;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How an effect that has reached its receiver is taken back. */
public sealed interface Compensation<P> {
  /** It cannot be, so a person decides. */
  record None<P>() implements Compensation<P> {}

  /** The receiver is asked to void it. The right effect, if there is one, is then sent anew. */
  record Voiding<P>() implements Compensation<P> {}

  /** Its opposite is sent, and then the right effect, if there is one. */
  record Reversal<P>(UnaryOperator<P> opposite) implements Compensation<P> {}

  /** One message to each reference says what changed. */
  record Correction<P>(Function<List<Change<P>>, P> compose) implements Compensation<P> {}

  /**
   * What a receiver was told, and what is right.
   *
   * @param right null if it should have been told nothing
   */
  record Change<P>(P sent, @Nullable P right) {}
}
