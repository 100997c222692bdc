package dev.unpick.node.inspect;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.replica.Groups;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the groups that are down before a large page takes its turn. Few are built at once, and one
 * that waited for a leader meanwhile would hold up those of other groups. Thread-safe.
 */
final class Silence {
  private static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

  private final Groups groups;
  private final Map<Integer, Long> answeredAt = new ConcurrentHashMap<>();

  Silence(Groups groups) {
    this.groups = groups;
  }

  /** Returns the reply. */
  Reply note(int group, Reply reply) {
    if (isSilence(reply)) {
      answeredAt.remove(group);
    } else if (!(reply instanceof Reply.Refused)) {
      answeredAt.put(group, System.nanoTime());
    }
    return reply;
  }

  /** The refusal of each that is down. It asks those that have not answered lately, and blocks. */
  Map<Integer, Reply> among(List<Integer> needed, Identity asker) {
    var asked = new HashMap<Integer, CompletableFuture<List<Reply>>>();
    for (int group : needed) {
      Long at = answeredAt.get(group);
      if (at == null || System.nanoTime() - at > FRESH_NANOS) {
        asked.put(group, groups.execute(group, List.of(new Command.Vouch(asker.caller()))));
      }
    }
    var silent = new HashMap<Integer, Reply>();
    asked.forEach((group, replies) -> silent.put(group, note(group, replies.join().getFirst())));
    silent.values().removeIf(reply -> !isSilence(reply));
    return silent;
  }

  private static boolean isSilence(Reply reply) {
    return reply instanceof Reply.Refused refusal && refusal.problem() == Problem.UNAVAILABLE;
  }
}
