package dev.unpick.node.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.replication.link.Detours;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.LinkException;
import dev.unpick.replication.link.Links;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes commands to their group's leader and brings back the replies. It tries again when no
 * machine can have seen them, and when their leader goes silent and a repeat does no harm.
 */
public final class Router implements Links.Service {
  /** For each group, so that one without a leader cannot crowd out the others. */
  private static final int MAX_TRAVELLING_COMMANDS = 16_384;

  /** As many again are kept for requests no larger than this, which a flood must not shut out. */
  private static final int SMALL_REQUEST_COMMANDS = 16;

  private static final long MAX_UNDECODED_BYTES = 32 << 20;

  private static final Duration FIND_LEADER_LIMIT = Duration.ofSeconds(3);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(12);
  private static final long MAX_RETRY_MILLIS = 40;
  private static final String MAY_RUN = "The command may still take effect.";
  private static final String NO_LEADER = "The partition has no leader that this node can reach. ";

  record Forward(int group, List<Command> commands) {}

  /** The replies or, if nothing was done, where else to try. */
  record Answer(@Nullable List<Reply> replies, String hint) {}

  private final Detours links;
  private final Leaders leaders;
  private final Executor workers;
  private final Map<Integer, AtomicInteger> travelling = new ConcurrentHashMap<>();
  private final AtomicLong undecodedBytes = new AtomicLong();

  /** A request that can be repeated. */
  private record Wait(String node, CompletableFuture<byte[]> request) {}

  private final Set<Wait> repeatable = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  public Router(Detours links, Leaders leaders, Executor workers) {
    this.links = links;
    this.leaders = leaders;
    this.workers = workers;
    links.onSilence(this::stopWaitingFor);
  }

  private void stopWaitingFor(String silent) {
    repeatable.stream()
        .filter(wait -> wait.node.equals(silent))
        .forEach(wait -> workers.execute(() -> wait.request.cancel(false)));
  }

  /** A posting's sender has to know of each attempt that may have run. */
  private static boolean isRepeatable(Command command) {
    return switch (command) {
      case Command.Invoke invoke when invoke.posting() != null -> false;
      case Command.Write _, Command.Get _, Command.CheckReceipt _, Command.Vouch _, Query _ -> true;
      default -> false;
    };
  }

  /** With a key, a write can go to the next leader although the last may have taken it. */
  private static Command withKey(Command command) {
    return switch (command) {
      case Command.Invoke invoke when invoke.query() || invoke.posting() != null -> command;
      case Command.Write write when write.idempotencyKey().isEmpty() ->
          write.keyed(DatedKeys.of(Instant.now(), UUID.randomUUID().toString()));
      default -> command;
    };
  }

  /** One reply for each command. The result never fails. */
  public CompletableFuture<List<Reply>> execute(
      int group, List<? extends Command> commands, ReplySink each) {
    LocalReplica local = commands.isEmpty() ? null : leaders.local(group);
    return local == null
        ? travel(group, commands, each)
        : local.submit(commands, each).exceptionallyCompose(_ -> travel(group, commands, each));
  }

  @Override
  public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
    if (undecodedBytes.get() > MAX_UNDECODED_BYTES) {
      respond.accept(encode(new Answer(null, links.self())));
      return;
    }
    undecodedBytes.addAndGet(request.length);
    var _ =
        CompletableFuture.supplyAsync(() -> decode(request, Forward.class), workers)
            .whenComplete((_, _) -> undecodedBytes.addAndGet(-request.length))
            .thenCompose(this::answer)
            .thenApplyAsync(Router::encode, workers)
            // An empty response fails the request at once, as one whose outcome is unknown.
            .exceptionally(_ -> new byte[0])
            .thenAccept(respond);
  }

  /** Builds the JSON codecs now, which would otherwise delay the first request after a failover. */
  public static void warmUp() {
    var call = new Command.Invoke(Caller.of(""), "", "", "", List.of());
    decode(
        encode(new Forward(0, List.of(call, new Command.Get("", "", List.of())))), Forward.class);
    var done = new Reply.Done(new ActionId(0, Position.START), "", null);
    decode(
        encode(new Answer(List.of(done, Reply.refuse(Problem.UNAVAILABLE, "")), "")), Answer.class);
  }

  /** Ends the search for leaders. */
  public void close() {
    closed = true;
  }

  private CompletableFuture<Answer> answer(Forward forward) {
    LocalReplica local = leaders.local(forward.group());
    return local == null
        ? completedFuture(new Answer(null, ""))
        : local
            .submit(forward.commands(), ReplySink.NONE)
            .handle((replies, _) -> new Answer(replies, leaders.hint(forward.group())));
  }

  private CompletableFuture<List<Reply>> travel(
      int group, List<? extends Command> commands, ReplySink each) {
    return travel(group, commands)
        .thenApply(
            replies -> {
              for (int index = 0; index < replies.size(); index++) {
                each.accept(index, replies.get(index));
              }
              return replies;
            });
  }

  private CompletableFuture<List<Reply>> travel(int group, List<? extends Command> commands) {
    if (commands.isEmpty() || !leaders.exists(group)) {
      return completedFuture(refuse(commands, Problem.NOT_FOUND, "There is no group " + group));
    }
    AtomicInteger count = travelling.computeIfAbsent(group, _ -> new AtomicInteger());
    if (count.get()
        >= (commands.size() <= SMALL_REQUEST_COMMANDS ? 2 : 1) * MAX_TRAVELLING_COMMANDS) {
      return completedFuture(
          refuse(commands, Problem.OVERLOADED, "Too many commands are on their way to the leader"));
    }
    count.addAndGet(commands.size());
    var trip = new Trip(new Forward(group, commands.stream().map(Router::withKey).toList()));
    workers.execute(trip::attempt);
    return trip.result.whenComplete((_, _) -> count.addAndGet(-commands.size()));
  }

  private final class Trip {
    final CompletableFuture<List<Reply>> result = new CompletableFuture<>();
    private final Forward forward;
    private final long deadlineNanos = System.nanoTime() + FIND_LEADER_LIMIT.toNanos();
    private byte @Nullable [] encoded;
    private int attempts;
    private boolean mayHaveRun;

    Trip(Forward forward) {
      this.forward = forward;
    }

    void attempt() {
      String node = leaders.target(forward.group());
      var _ =
          completedFuture(node)
              .thenCompose(this::ask)
              .whenComplete(
                  (answer, error) -> {
                    if (error != null) {
                      failed(node, error.getCause() == null ? error : error.getCause());
                    } else if (answer.replies() == null) {
                      retry(node, answer.hint());
                    } else {
                      leaders.confirm(forward.group(), node);
                      result.complete(mayHaveRun ? inDoubt(answer.replies()) : answer.replies());
                    }
                  });
    }

    private CompletableFuture<Answer> ask(String node) {
      if (leaders.isSelf(node)) {
        return answer(forward);
      }
      if (encoded == null) {
        encoded = encode(forward);
      }
      CompletableFuture<byte[]> request = links.request(node, Lane.COMMANDS, encoded, ANSWER_LIMIT);
      if (forward.commands().stream().allMatch(Router::isRepeatable)) {
        var wait = new Wait(node, request);
        repeatable.add(wait);
        var _ = request.whenComplete((_, _) -> repeatable.remove(wait));
      }
      return request.thenApplyAsync(bytes -> decode(bytes, Answer.class), workers);
    }

    /** A refusal that has not looked at a write's key says nothing of the earlier attempt. */
    private List<Reply> inDoubt(List<Reply> replies) {
      var told = new ArrayList<>(replies);
      for (int index = 0; index < told.size(); index++) {
        if (forward.commands().get(index) instanceof Command.Write
            && told.get(index) instanceof Reply.Refused refusal
            && refusal.problem().mayPrecedeKey()) {
          told.set(index, Reply.refuse(Problem.UNAVAILABLE, "The leader went silent. " + MAY_RUN));
        }
      }
      return told;
    }

    private void failed(String node, Throwable error) {
      if (error instanceof LinkException link && !link.maybeDelivered()) {
        retry(node, "");
      } else if (error instanceof CancellationException) {
        mayHaveRun = true;
        retry(node, "");
      } else {
        leaders.miss(forward.group(), node, "");
        giveUp("The leader did not answer (" + error.getMessage() + "). " + MAY_RUN);
      }
    }

    private void retry(String missed, String hint) {
      leaders.miss(forward.group(), missed, hint);
      boolean isOver = closed || System.nanoTime() - deadlineNanos > 0;
      if (isOver && mayHaveRun) {
        giveUp(NO_LEADER + MAY_RUN);
      } else if (isOver) {
        Reply refusal = Reply.refuse(Problem.UNAVAILABLE, NO_LEADER + "Nothing was done.");
        result.complete(
            forward.commands().stream().map(it -> Reply.asLastWord(it, refusal)).toList());
      } else {
        long delay = Math.min(MAX_RETRY_MILLIS, 2L * attempts++);
        CompletableFuture.delayedExecutor(delay, TimeUnit.MILLISECONDS, workers)
            .execute(this::attempt);
      }
    }

    private void giveUp(String detail) {
      result.complete(refuse(forward.commands(), Problem.UNAVAILABLE, detail));
    }
  }

  private static List<Reply> refuse(List<?> commands, Problem problem, String detail) {
    return Collections.nCopies(commands.size(), Reply.refuse(problem, detail));
  }

  private static byte[] encode(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return Json.MAPPER.readValue(bytes, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
