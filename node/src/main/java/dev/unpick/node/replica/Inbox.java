package dev.unpick.node.replica;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.LocalReplica;
import dev.unpick.node.transport.ReplySink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What waits for a leader's thread. Any thread adds. It takes nothing unless it is open. */
final class Inbox {
  // Each bound lets in one more request or message of any size, so that a large one can be served.
  static final int MAX_COMMANDS = 16_384;
  private static final long MAX_COMMAND_BYTES = 32 << 20;
  private static final long MAX_MESSAGE_BYTES = 32 << 20;

  private final Runnable owner;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<byte[]> messages = new ArrayDeque<>();
  private int commands;
  private long commandBytes;
  private long messageBytes;
  private boolean open;
  private boolean takesRequests;
  private boolean wakeOwner;

  /** The argument wakes the owner. */
  Inbox(Runnable owner) {
    this.owner = owner;
  }

  CompletableFuture<List<Reply>> submit(List<? extends Command> batch, ReplySink each) {
    var request = new Request(batch, each);
    synchronized (this) {
      if (!takesRequests) {
        return CompletableFuture.failedFuture(new LocalReplica.NotLeaderException());
      }
      if (commands < MAX_COMMANDS && commandBytes < MAX_COMMAND_BYTES) {
        commands += request.size();
        commandBytes += request.roughBytes;
        requests.add(request);
        wake();
        return request.result;
      }
    }
    request.refuseRest(Problem.OVERLOADED, "Too many commands are waiting for this partition");
    return request.result;
  }

  /** Returns whether the inbox is open. A message that finds no room is dropped. */
  synchronized boolean offer(byte[] message) {
    if (open && messageBytes < MAX_MESSAGE_BYTES) {
      messageBytes += message.length;
      messages.add(message);
      wake();
    }
    return open;
  }

  synchronized @Nullable Request pollRequest() {
    Request request = requests.poll();
    if (request != null) {
      commands -= request.size();
      commandBytes -= request.roughBytes;
    }
    return request;
  }

  synchronized byte @Nullable [] pollMessage() {
    byte[] message = messages.poll();
    messageBytes -= message == null ? 0 : message.length;
    return message;
  }

  synchronized int queuedCommands() {
    return commands;
  }

  synchronized boolean isEmpty() {
    return requests.isEmpty() && messages.isEmpty();
  }

  /** Has the next arrival wake the owner, unless something is waiting already. */
  synchronized boolean wakeOnArrival() {
    wakeOwner = isEmpty();
    return wakeOwner;
  }

  synchronized void open() {
    open = true;
    takesRequests = true;
  }

  void close() {
    synchronized (this) {
      open = false;
      messages.clear();
      messageBytes = 0;
    }
    closeToRequests();
  }

  /** Sends back the waiting requests. No machine has seen them, so another leader may. */
  void closeToRequests() {
    synchronized (this) {
      takesRequests = false;
    }
    for (Request request; (request = pollRequest()) != null; ) {
      request.result.completeExceptionally(new LocalReplica.NotLeaderException());
    }
  }

  private void wake() {
    if (wakeOwner) {
      wakeOwner = false;
      owner.run();
    }
  }
}
