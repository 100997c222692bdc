package dev.unpick.model.history;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Why an action ran. */
public sealed interface Origin {
  /** The action that has led to it: its caller, or an effect's sender. Null for a client's. */
  default @Nullable Position cause() {
    return switch (this) {
      case Request request -> request.sender == null ? null : request.sender.position();
      case Called call -> call.parent;
      case Result result -> result.action;
    };
  }

  /**
   * A client asked.
   *
   * @param via the principals and grants through which the principal got its authority, and its
   *     labels
   * @param idempotencyKey empty if there was none
   * @param fingerprint the hash of the request as sent, for a key's reuse. A reported one has no
   *     key, and has here the minutes by which its own time was ahead of the one that it was given
   * @param digest of a save as sent, whose action records only what it changed. A reported request
   *     has a fixed one. Otherwise it is empty
   * @param sender of a posting: the action whose effect it is, unless that was before release 0.4.0
   */
  record Request(
      String principal,
      List<String> via,
      String idempotencyKey,
      int fingerprint,
      String digest,
      @Nullable ActionId sender)
      implements Origin {
    private static final String REPORTED = "reported";

    public Request(String principal, List<String> via, String idempotencyKey, int fingerprint) {
      this(principal, via, idempotencyKey, fingerprint, "", null);
    }

    /**
     * One that has happened in an attached database, at its own time, and is told of afterwards.
     */
    public static Request reported(String principal, List<String> via) {
      return reported(principal, via, 0);
    }

    public static Request reported(String principal, List<String> via, long aheadMicros) {
      int minutes = Math.clamp(TimeUnit.MICROSECONDS.toMinutes(aheadMicros), 0, Integer.MAX_VALUE);
      return new Request(principal, via, "", minutes, REPORTED, null);
    }

    /** To within a minute, how far its database's clock was ahead, if its time was cut back. */
    public long aheadMicros() {
      return isReported() ? TimeUnit.MINUTES.toMicros(fingerprint) : 0;
    }

    public boolean isReported() {
      return digest.equals(REPORTED);
    }

    /** Whether an {@code into} effect is the client. */
    public boolean isPosting() {
      return principal.equals(Caller.EFFECTS.principal());
    }

    public boolean isBy(String name) {
      return principal.equals(name) || via.contains(name);
    }
  }

  /**
   * Another action called it.
   *
   * @param source the parent's partition
   * @param index see {@link Call#index}
   * @param depth how many replay-only calls lead to it, itself included; 0 if it was sent live
   * @param target the partition that runs it; 0 in history up to release 0.3.0, whose random values
   *     do not depend on it
   * @param home null unless a replay has moved the call here from another position
   * @param posted whether a posting has led to it, through calls of release 0.4.0 or later
   */
  record Called(
      int source,
      Position parent,
      String name,
      int index,
      int depth,
      int target,
      @Nullable Home home,
      boolean posted,
      @Nullable Ancestry ancestry)
      implements Origin {
    public Called(
        int source,
        Position parent,
        String name,
        int index,
        int depth,
        int target,
        @Nullable Home home,
        boolean posted) {
      this(source, parent, name, index, depth, target, home, posted, null);
    }

    public Called(
        int source,
        Position parent,
        String name,
        int index,
        int depth,
        int target,
        @Nullable Home home) {
      this(source, parent, name, index, depth, target, home, false);
    }

    /** Whether it had been sent by the time that an action sent its call of an index. */
    public boolean isSentBy(Position action, int lastIndex) {
      int order = parent.compareTo(action);
      return order < 0 || (order == 0 && index <= lastIndex);
    }
  }

  /** Where a call that has moved first ran, and the seed of its random values. */
  record Home(Position position, long seed) {}

  /** The receiver of an outside effect of this partition answered. */
  record Result(Position action, String effect) implements Origin {}
}
