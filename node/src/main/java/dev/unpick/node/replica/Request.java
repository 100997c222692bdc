package dev.unpick.node.replica;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commands that came together, and the replies gathered for them so far. */
final class Request {
  private static final int OTHER_COMMAND_BYTES = 512;

  final List<? extends Command> commands;
  final CompletableFuture<List<Reply>> result = new CompletableFuture<>();
  final long arrivedNanos = System.nanoTime();
  final long roughBytes;
  CompletableFuture<?> prefetched = KeyPrefetch.NONE;
  private final @Nullable Reply[] replies;
  private final ReplySink each;
  private int unanswered;

  Request(List<? extends Command> commands, ReplySink each) {
    this.commands = commands;
    this.each = each;
    replies = new Reply[commands.size()];
    unanswered = commands.size();
    long bytes = 0;
    for (Command command : commands) {
      bytes +=
          OTHER_COMMAND_BYTES + (command instanceof Command.Invoke it ? it.input().length() : 0);
    }
    roughBytes = bytes;
  }

  int size() {
    return replies.length;
  }

  /** Returns whether that was the last reply. */
  boolean answer(int slot, Reply reply) {
    if (replies[slot] == null) {
      replies[slot] = reply;
      each.accept(slot, reply);
      if (--unanswered == 0) {
        result.complete(Arrays.stream(replies).map(Objects::requireNonNull).toList());
      }
    }
    return unanswered == 0;
  }

  void flush() {
    each.flush();
  }

  void refuseRest(Problem problem, String detail) {
    Reply refusal = Reply.refuse(problem, detail);
    for (int slot = 0; slot < replies.length; slot++) {
      answer(slot, refusal);
    }
  }
}
