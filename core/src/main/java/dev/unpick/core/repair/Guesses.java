package dev.unpick.core.repair;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Drafts calls on hints: amendments that were forwarded before their sender committed them. That
 * takes the commit out of each hop of a chain.
 *
 * <p>A hint is never trusted. It is taken only at or above this partition's low mark, and holds the
 * mark there until the real amendment arrives. If none does, the call gets its real input back. To
 * everyone else, this partition merely seems slow.
 */
final class Guesses {
  private static final char TAG = 'g';
  private static final long PATIENCE_MICROS = 500_000;

  /** How long the low mark stays at the last visit, so that a chain can come round again. */
  private static final long LINGER_MICROS = 40_000;

  /** Close to the present, lingering would only keep a repair from ending. */
  private static final long LINGER_LAG_MICROS = 200_000;

  private final Desk desk;
  private final Shelf<Position, Guess> stored;
  private final Register<Long> count;
  private final TreeMap<Position, Guess> open = new TreeMap<>();
  private Position lingering = Position.END;
  private long hintedAt;

  /**
   * Inputs are null for a withdrawn call. The real amendment comes in the packet of that number.
   */
  private record Guess(@Nullable String input, @Nullable String real, long packet, long deadline) {}

  Guesses(Desk desk, int space) {
    this.desk = desk;
    Staging staging = desk.parts().staging();
    stored =
        staging.shelf(
            space,
            TAG,
            Keys::of,
            new Codec<>(
                (out, guess) -> out.optional(guess.real, Encoder::text),
                in -> new Guess(null, in.optional(Decoder::text), 0, 0)));
    count = staging.register(space, 'G', Codec.NUMBER, 0L);
    if (count.get() > 0) {
      stored
          .all(TAG)
          .forEach(found -> open.put(Keys.position(Staging.untagged(found.key())), found.value()));
    }
  }

  void hint(Action call, @Nullable String input, int source, long packet, long now) {
    Position position = call.position();
    hintedAt = now;
    desk.pace().hinted(position);
    if (packet <= desk.messenger().links().receivedFrom(source)
        || position.isBefore(Position.min(lowMark(), desk.queue().firstPosition()))) {
      return;
    }
    Guess earlier = open.get(position);
    set(
        position,
        new Guess(
            input,
            earlier != null ? earlier.real : desk.offered(position),
            packet,
            now + PATIENCE_MICROS));
    offer(position, input);
  }

  /** Queues a real amendment to a call that has run, unless a guess has anticipated it. */
  void amend(Position position, @Nullable String input, int source) {
    Guess guess = open.get(position);
    if (guess == null) {
      offer(position, input);
      if (position.equals(desk.queue().firstPosition())) {
        desk.pace().hinted(position);
      }
    } else if (desk.messenger().links().receivedFrom(source) + 1 < guess.packet) {
      set(position, new Guess(guess.input, input, guess.packet, guess.deadline));
    } else {
      resolve(position, input);
    }
  }

  private void resolve(Position position, @Nullable String real) {
    set(position, null);
    if (!Objects.equals(real, desk.offered(position))) {
      desk.pace().hinted(position);
      offer(position, real);
    }
  }

  private void offer(Position position, @Nullable String input) {
    desk.queue().add(position, new Visit(List.of(), new Visit.Offer(input, null)));
  }

  private void set(Position position, @Nullable Guess guess) {
    stored.put(position, guess);
    open.compute(position, (_, _) -> guess);
    count.set((long) open.size());
  }

  void visited(Position position, long now) {
    boolean chained =
        Math.abs(now - hintedAt) < LINGER_MICROS
            && desk.parts().clock().read() - position.clock() > LINGER_LAG_MICROS;
    lingering = chained ? position : Position.END;
  }

  /** Gives up on what is overdue. */
  void expire(long now) {

    while (!open.isEmpty() && open.firstEntry().getValue().deadline <= now) {
      resolve(open.firstKey(), open.firstEntry().getValue().real);
    }
    if (Math.abs(now - hintedAt) >= LINGER_MICROS) {
      lingering = Position.END;
    }
  }

  Position lowMark() {
    return open.isEmpty() ? lingering : Position.min(open.firstKey(), lingering);
  }
}
