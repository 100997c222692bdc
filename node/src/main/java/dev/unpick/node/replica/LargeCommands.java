package dev.unpick.node.replica;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The large commands that one leader's machine has taken and not answered. They can wait there for
 * seconds, as for a look-up or a new leader's start, so they still count in the node's {@link
 * WaitingRoom}.
 */
final class LargeCommands {
  /** A machine bounds by their number the commands that are no larger than this. */
  private static final long ORDINARY_BYTES = 2 << 10;

  private final WaitingRoom.Line room;

  /** For principals that have none in the machine, so that another's do not shut them out. */
  private final WaitingRoom.Line reserve;

  private final Map<String, Integer> countByPrincipal = new ConcurrentHashMap<>();

  LargeCommands(WaitingRoom shared) {
    room = shared.new Line();
    reserve = shared.new Line();
  }

  /** Whether some commands of a principal may join the leader's queue. */
  boolean admits(String principal, int commands, long bytes) {
    return !areLarge(commands, bytes) || !lineOf(principal).isFull();
  }

  /** Counts them from now until their request is answered. */
  void hold(String principal, int commands, long bytes, CompletableFuture<?> answer) {
    if (!areLarge(commands, bytes)) {
      return;
    }
    WaitingRoom.Line line = lineOf(principal);
    line.add(bytes);
    countByPrincipal.merge(principal, 1, Integer::sum);
    var _ =
        answer.whenComplete(
            (_, _) -> {
              countByPrincipal.computeIfPresent(principal, (_, had) -> had == 1 ? null : had - 1);
              line.release(bytes);
            });
  }

  private static boolean areLarge(int commands, long bytes) {
    return bytes > commands * ORDINARY_BYTES;
  }

  private WaitingRoom.Line lineOf(String principal) {
    return room.isFull() && !countByPrincipal.containsKey(principal) ? reserve : room;
  }
}
