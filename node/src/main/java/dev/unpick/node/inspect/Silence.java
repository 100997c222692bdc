package dev.unpick.node.inspect;

import dev.unpick.core.inspect.Leaders;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the groups that are down before a large page takes its turn. Few are built at once, and one
 * that waited for a leader meanwhile would hold up those of other groups. Thread-safe.
 */
final class Silence {
  private static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

  private final Map<Integer, Long> answeredAt = new ConcurrentHashMap<>();

  /** The same leaders, once they have probed the needed groups that have not answered lately. */
  Leaders checked(PromptLeaders leaders, List<Integer> needed) {
    leaders.probeNow(needed.stream().filter(this::isStale).toList()).forEach(this::note);
    return asks -> {
      List<Reply> replies = leaders.ask(asks);
      for (int index = 0; index < asks.size(); index++) {
        note(asks.get(index).group(), replies.get(index));
      }
      return replies;
    };
  }

  private boolean isStale(int group) {
    Long at = answeredAt.get(group);
    return at == null || System.nanoTime() - at > FRESH_NANOS;
  }

  private void note(int group, Reply reply) {
    if (PromptLeaders.isSilence(reply)) {
      answeredAt.remove(group);
    } else if (!(reply instanceof Reply.Refused)) {
      answeredAt.put(group, System.nanoTime());
    }
  }
}
