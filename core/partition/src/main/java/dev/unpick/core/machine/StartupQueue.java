package dev.unpick.core.machine;

import dev.unpick.core.link.Outputs;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/**
 * Where commands wait while a new leader finds out who is revoked. That takes a moment, unless its
 * partition is new or has lost history, and the coordinator is out of reach. Then they are refused.
 */
final class StartupQueue {
  private static final int MAX_WAITING = 50_000;
  private static final long PATIENCE_MICROS = 2_000_000;

  private record Waiting(long ticket, Command command, long sinceMicros) {}

  private final Outputs post;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  StartupQueue(Outputs post) {
    this.post = post;
  }

  void hold(long ticket, Command command, long now) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Waiting(ticket, command, now));
    } else {
      refuse(ticket);
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void tick(long now) {
    while (!waiting.isEmpty() && Math.abs(now - waiting.getFirst().sinceMicros) > PATIENCE_MICROS) {
      refuse(waiting.remove().ticket);
    }
  }

  /** Hands over each command with its ticket, oldest first. */
  void letIn(BiConsumer<Long, Command> partition) {
    while (!waiting.isEmpty()) {
      Waiting first = waiting.remove();
      partition.accept(first.ticket, first.command);
    }
  }

  private void refuse(long ticket) {
    post.respond(
        ticket,
        Reply.refuse(
            Problem.UNAVAILABLE,
            "This partition is new or has lost history, and has not heard from the coordinator who"
                + " is revoked. If its service was just added, restart the coordinator's nodes with"
                + " the new cluster file. Nothing was done"));
  }
}
