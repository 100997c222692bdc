package dev.unpick.model.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a backup and a restore ask of one group.
 *
 * <p>To make a cut, send every group a {@link Hold}, copy each leader's store once it has answered,
 * and only then send the {@link Release}s. If all of those are accepted, the copies are consistent:
 * nothing that a group did after its copy had left it when the last copy was taken.
 */
public sealed interface BackupCommand extends Command {
  /**
   * Nothing more leaves the group, until it is released or the time is up. It goes on working.
   * Answered with {@link Held}.
   */
  record Hold(String cut, long limitMicros) implements BackupCommand {}

  /** Accepted only by a leader that has held ever since, and that still leads. */
  record Release(String cut) implements BackupCommand {}

  /** Answered with {@link Restored}. */
  record ShowRestore() implements BackupCommand {}

  /**
   * Ends a restored partition's pause. A repeat changes nothing.
   *
   * @param revocations the version of the revocation log that the partition must have first
   * @param serials by sequence, the highest number that must never be issued again
   */
  record Confirm(String backup, long revocations, Map<String, Long> serials)
      implements BackupCommand {}

  /** The leader's store has all that has ever left the group. */
  record Held(String cut, long term) implements Reply {}

  /**
   * How a group stands.
   *
   * @param backup the one that it was last restored from, or null
   * @param revocations the version of its revocation log
   * @param serials by sequence, the highest number that it has issued
   */
  record Restored(
      @Nullable String backup,
      long cutMicros,
      boolean paused,
      long revocations,
      Map<String, Long> serials)
      implements Reply {}
}
