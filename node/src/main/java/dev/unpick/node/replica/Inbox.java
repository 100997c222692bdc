package dev.unpick.node.replica;

import dev.unpick.core.link.Envelope;
import dev.unpick.model.HeapShare;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.LocalReplica;
import dev.unpick.node.transport.ReplySink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What waits for a leader's thread. Any thread adds. It takes nothing unless it is open. */
final class Inbox {
  private static final Reply LEFT =
      Reply.refuse(Problem.OVERLOADED, "The leader changed before it came to this command");

  /** What all of a node's inboxes share. */
  record Rooms(
      WaitingRoom commands,
      WaitingRoom messages,
      FloodControl floods,
      LongAdder droppedLookUps,
      WriteStages stages) {
    static Rooms ofHeap(long heapBytes) {
      return new Rooms(
          new WaitingRoom(HeapShare.WAITING_COMMANDS.of(heapBytes)),
          new WaitingRoom(HeapShare.WAITING_MESSAGES.of(heapBytes)),
          new FloodControl(System.nanoTime()),
          new LongAdder(),
          new WriteStages());
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Arrival(byte[] message, long nanos) {}

  private final Runnable owner;
  private final FloodControl floods;
  private final WriteStages stages;
  private final FairQueue commands;
  private final Deque<Arrival> messages = new ArrayDeque<>();

  /** See {@link Envelope#isAboutKeptPages}. Each answers a message of this leader's own. */
  private final Deque<byte[]> aboutKeptPages = new ArrayDeque<>();

  private final LookUpQueue lookUps;
  private final WaitingRoom.Line messageBytes;
  private Function<List<? extends Command>, CompletableFuture<?>> prefetch = _ -> KeyPrefetch.NONE;
  private boolean open;
  private boolean takesRequests;
  private boolean wakeOwner;

  /** The second argument wakes the owner. */
  Inbox(Rooms rooms, Runnable owner) {
    floods = rooms.floods;
    stages = rooms.stages;
    commands = new FairQueue(rooms.commands, floods);
    messageBytes = rooms.messages.new Line();
    lookUps =
        new LookUpQueue(
            message -> {
              messageBytes.release(message.length);
              rooms.droppedLookUps.increment();
            });
    this.owner = owner;
  }

  WriteStages stages() {
    return stages;
  }

  FloodControl floods() {
    return floods;
  }

  CompletableFuture<List<Reply>> submit(List<? extends Command> batch, ReplySink each) {
    var request = new Request(batch, each, System.nanoTime());
    List<FairQueue.Taken> refused;
    synchronized (this) {
      if (!takesRequests) {
        return CompletableFuture.failedFuture(new LocalReplica.NotLeaderException());
      }
      refused = commands.add(request, request.arrivedNanos);
      request.begun = !refused.isEmpty();
      if (refused.size() < request.size()) {
        request.prefetched = prefetch.apply(batch);
        var _ = request.prefetched.whenComplete((_, _) -> wake());
      }
    }
    refused.forEach(it -> request.answer(it.slot(), Objects.requireNonNull(it.refusal())));
    return request.result;
  }

  /** Returns whether the inbox is open. A message that finds no room is dropped. */
  synchronized boolean offer(byte[] message) {
    if (open && Envelope.isAboutKeptPages(message)) {
      aboutKeptPages.add(message);
      wake();
    } else if (open && messageBytes.admit(message.length)) {
      if (Envelope.isLookUp(message)) {
        lookUps.add(message, System.nanoTime());
      } else {
        messages.add(new Arrival(message, System.nanoTime()));
      }
      wake();
    }
    return open;
  }

  /** From now on, a request is held back until what this starts for it has ended. */
  synchronized void prefetchWith(Function<List<? extends Command>, CompletableFuture<?>> starter) {
    prefetch = starter;
  }

  /** See {@link FairQueue#poll}. */
  synchronized FairQueue.@Nullable Taken pollCommand(long now) {
    FairQueue.Taken command = commands.poll(now);
    if (command != null) {
      command.request().begun = true;
    }
    return command;
  }

  synchronized void spent(FairQueue.Taken command, long nanos, long now) {
    commands.spent(command, nanos, now);
  }

  synchronized byte @Nullable [] pollMessage() {
    if (!aboutKeptPages.isEmpty()) {
      return aboutKeptPages.remove();
    }
    Arrival oldest = messages.poll();
    return oldest == null ? null : released(oldest.message);
  }

  /** How long the oldest message has waited, or 0. Look-ups do not count. */
  synchronized long unreadMicros() {
    return messages.isEmpty() ? 0 : (System.nanoTime() - messages.getFirst().nanos) / 1000;
  }

  /** Those messages have a {@linkplain LookUpQueue queue of their own}. */
  synchronized byte @Nullable [] pollLookUp() {
    return lookUps.isEmpty() ? null : released(lookUps.poll(System.nanoTime()));
  }

  private byte @Nullable [] released(byte @Nullable [] message) {
    if (message != null) {
      messageBytes.release(message.length);
    }
    return message;
  }

  synchronized int queuedCommands() {
    return commands.size();
  }

  /** Whether nothing is due. A throttled principal's commands may be waiting all the same. */
  boolean isEmpty() {
    return nanosUntilDue() > 0;
  }

  synchronized long nanosUntilDue() {
    return messages.isEmpty() && aboutKeptPages.isEmpty() && lookUps.isEmpty()
        ? commands.nanosUntilDue(System.nanoTime())
        : 0;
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
      while (pollMessage() != null || pollLookUp() != null) {
        // Their room is given back.
      }
    }
    sendBack(_ -> true);
  }

  /** Sends back the requests that no machine has seen, so that another leader may. */
  void closeToRequests() {
    sendBack(request -> !request.begun);
  }

  private void sendBack(Predicate<Request> which) {
    List<FairQueue.Taken> removed;
    synchronized (this) {
      takesRequests = false;
      removed = commands.remove(which);
    }
    for (FairQueue.Taken command : removed) {
      Request request = command.request();
      if (request.begun) {
        request.answer(command.slot(), LEFT);
      } else if (!request.result.isDone()) {
        request.result.completeExceptionally(new LocalReplica.NotLeaderException());
      }
    }
  }

  private synchronized void wake() {
    if (wakeOwner) {
      wakeOwner = false;
      owner.run();
    }
  }
}
