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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What waits for a leader's thread. Any thread adds. It takes nothing unless it is open. */
final class Inbox {
  static final int MAX_COMMANDS = 16_384;

  /** What all of a node's inboxes share. */
  record Rooms(WaitingRoom commands, WaitingRoom messages) {
    static Rooms ofHeap(long heapBytes) {
      return new Rooms(new WaitingRoom(heapBytes / 16), new WaitingRoom(heapBytes / 16));
    }
  }

  private final Runnable owner;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<byte[]> messages = new ArrayDeque<>();
  private int commands;
  private final WaitingRoom.Line commandBytes;
  private final WaitingRoom.Line messageBytes;
  private Function<List<? extends Command>, CompletableFuture<?>> prefetch = _ -> KeyPrefetch.NONE;
  private boolean open;
  private boolean takesRequests;
  private boolean wakeOwner;

  /** The second argument wakes the owner. */
  Inbox(Rooms rooms, Runnable owner) {
    commandBytes = rooms.commands.new Line();
    messageBytes = rooms.messages.new Line();
    this.owner = owner;
  }

  CompletableFuture<List<Reply>> submit(List<? extends Command> batch, ReplySink each) {
    var request = new Request(batch, each);
    synchronized (this) {
      if (!takesRequests) {
        return CompletableFuture.failedFuture(new LocalReplica.NotLeaderException());
      }
      if (commands < MAX_COMMANDS && commandBytes.admit(request.roughBytes)) {
        commands += request.size();
        requests.add(request);
        request.prefetched = prefetch.apply(batch);
        var _ = request.prefetched.whenComplete((_, _) -> wake());
        return request.result;
      }
    }
    request.refuseRest(Problem.OVERLOADED, "Too many commands are waiting for this partition");
    return request.result;
  }

  /** Returns whether the inbox is open. A message that finds no room is dropped. */
  synchronized boolean offer(byte[] message) {
    if (open && messageBytes.admit(message.length)) {
      messages.add(message);
      wake();
    }
    return open;
  }

  /** From now on, a request is held back until what this starts for it has ended. */
  synchronized void prefetchWith(Function<List<? extends Command>, CompletableFuture<?>> starter) {
    prefetch = starter;
  }

  synchronized @Nullable Request pollRequest() {
    return hasReadyRequest() ? removeFirst() : null;
  }

  private boolean hasReadyRequest() {
    return !requests.isEmpty() && requests.getFirst().prefetched.isDone();
  }

  private synchronized @Nullable Request removeFirst() {
    Request request = requests.poll();
    if (request != null) {
      commands -= request.size();
      commandBytes.release(request.roughBytes);
    }
    return request;
  }

  synchronized byte @Nullable [] pollMessage() {
    byte[] message = messages.poll();
    if (message != null) {
      messageBytes.release(message.length);
    }
    return message;
  }

  synchronized int queuedCommands() {
    return commands;
  }

  /** Whether there is nothing to poll now. */
  synchronized boolean isEmpty() {
    return !hasReadyRequest() && messages.isEmpty();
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
      messages.forEach(message -> messageBytes.release(message.length));
      messages.clear();
    }
    closeToRequests();
  }

  /** Sends back the waiting requests. No machine has seen them, so another leader may. */
  void closeToRequests() {
    synchronized (this) {
      takesRequests = false;
    }
    for (Request request; (request = removeFirst()) != null; ) {
      request.result.completeExceptionally(new LocalReplica.NotLeaderException());
    }
  }

  private synchronized void wake() {
    if (wakeOwner) {
      wakeOwner = false;
      owner.run();
    }
  }
}
