package dev.unpick.model.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import java.util.UUID;

/**
 * One atomic step in one partition.
 *
 * @param wallMicros when it ran; a replay-only call has its parent's time
 * @param version 0 if no handler took it
 * @param run how it first ran; {@link Run#CANCELLED} for a call that exists only in a replay, and
 *     for one that a repair withdrew before it ran
 */
public record Action(
    Position position,
    long wallMicros,
    Origin origin,
    String key,
    String handler,
    int version,
    Run run) {
  /** The built-in handler of direct edits. Its input is an {@link EditInput}. */
  public static final String EDIT = "$edit";

  public Action with(Run other) {
    return new Action(position, wallMicros, origin, key, handler, version, other);
  }

  /** The same action, run by another version of its handler. */
  public Action at(int otherVersion) {
    return new Action(position, wallMicros, origin, key, handler, otherVersion, run);
  }

  /** Whether a run of it is a failure that no client hears of. */
  public boolean failsUnseen(Run one) {
    return one.status() == Run.Status.FAILED && !(origin instanceof Origin.Request);
  }

  /** The depth of any calls that it makes only in a replay. */
  public int depthOfCalls() {
    return (origin instanceof Origin.Called call ? call.depth() : 0) + 1;
  }

  /** What {@code Context.random} returns. It does not depend on where a replay-only call lands. */
  public long random(String name) {
    long seed =
        origin instanceof Origin.Called call
            ? Hashes.of(Hashes.of(Hashes.of(call.parent().hash(), call.name()), handler), key)
            : position.hash();
    return Hashes.of(seed, name);
  }

  /** What {@code Context.id} returns. */
  public UUID id(String name) {
    long high = (random(name + "#high") & ~0xF000L) | 0x8000L;
    return new UUID(high, (random(name + "#low") >>> 2) | Long.MIN_VALUE);
  }
}
