package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a person has found standing at a receiver.
 *
 * @param key null if they did not say
 * @param answer the receiver's, or empty
 */
record Holding(Run.Effect effect, @Nullable String key, String answer) {
  /** As an entry's own effect, which is how it compares with what that holds and wants. */
  Run.Effect as(Entry entry) {
    Run.Effect same = is(entry.held) ? entry.held : is(entry.wanted) ? entry.wanted : null;
    return same == null ? entry.named(effect) : same;
  }

  /** Whether it says the same as an effect, however its JSON is laid out. */
  boolean is(Run.@Nullable Effect other) {
    return other != null
        && effect.kind().equals(other.kind())
        && effect.reference().equals(other.reference())
        && Results.parse(effect.payload()).equals(Results.parse(other.payload()));
  }
}
