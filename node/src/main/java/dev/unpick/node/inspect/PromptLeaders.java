package dev.unpick.node.inspect;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.unpick.core.inspect.Leaders;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.http.Vouched;
import dev.unpick.node.replica.Groups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Asks for one request, which waits about a second in all for the groups that are down, however
 * many it asks and in whatever order. Once a query is late, it probes all groups side by side. One
 * that is only slow is waited for, and so is the answer to any order.
 */
final class PromptLeaders implements Leaders {
  private static final long LATE_MILLIS = 200;

  /** Longer than an election. */
  private static final long PATIENCE_MILLIS = 1000;

  private static final long RECHECK_MILLIS = 50;

  private final Groups groups;
  private final int lastGroup;
  private final Identity asker;
  private final LongFunction<Executor> timer;
  private final Map<Integer, CompletableFuture<Reply>> probes = new HashMap<>();

  PromptLeaders(Groups groups, int lastGroup, Identity asker) {
    this(
        groups,
        lastGroup,
        asker,
        millis -> CompletableFuture.delayedExecutor(millis, MILLISECONDS));
  }

  PromptLeaders(Groups groups, int lastGroup, Identity asker, LongFunction<Executor> timer) {
    this.timer = timer;
    this.groups = groups;
    this.lastGroup = lastGroup;
    this.asker = asker;
  }

  @Override
  public List<Reply> ask(List<Ask> asks) {
    List<CompletableFuture<Reply>> answers = asks.stream().map(this::send).toList();
    CompletableFuture<Boolean> late =
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new)).thenApply(_ -> false);
    timer.apply(LATE_MILLIS).execute(() -> late.complete(true));
    if (late.join() && asks.stream().allMatch(ask -> ask.command() instanceof Query)) {
      IntStream.rangeClosed(0, lastGroup)
          .forEach(group -> probes.computeIfAbsent(group, this::probe));
      for (int index = 0; index < asks.size(); index++) {
        giveUpIfSilent(asks.get(index).group(), answers.get(index));
      }
    }
    return answers.stream().map(CompletableFuture::join).toList();
  }

  /** Finds out now which of these are down, and returns each one's reply. */
  Map<Integer, Reply> probeNow(List<Integer> some) {
    some.forEach(group -> probes.computeIfAbsent(group, this::probe));
    var replies = new HashMap<Integer, Reply>();
    probes.forEach((group, probe) -> replies.put(group, probe.join()));
    return replies;
  }

  private CompletableFuture<Reply> send(Ask ask) {
    CompletableFuture<Reply> probe = probes.get(ask.group());
    return probe != null
            && probe.isDone()
            && isSilence(probe.join())
            && ask.command() instanceof Query
        ? probe
        : Vouched.ask(groups, ask.group(), asker, ask.command());
  }

  private void giveUpIfSilent(int group, CompletableFuture<Reply> answer) {
    var _ =
        probes
            .computeIfAbsent(group, this::probe)
            .thenApply(reply -> isSilence(reply) && answer.complete(reply));
  }

  private CompletableFuture<Reply> probe(int group) {
    CompletableFuture<Reply> probe =
        groups.execute(group, List.of(new Command.Vouch(asker.caller()))).thenApply(List::getFirst);
    watch(group, probe, PATIENCE_MILLIS);
    return probe;
  }

  private void watch(int group, CompletableFuture<Reply> probe, long afterMillis) {
    timer
        .apply(afterMillis)
        .execute(
            () -> {
              if (!probe.isDone() && groups.hearsLeader(group)) {
                watch(group, probe, RECHECK_MILLIS);
              } else {
                probe.complete(
                    Reply.refuse(
                        Problem.UNAVAILABLE, "It has no leader that this node can reach."));
              }
            });
  }

  static boolean isSilence(Reply reply) {
    return reply instanceof Reply.Refused refusal && refusal.problem() == Problem.UNAVAILABLE;
  }
}
