package dev.unpick.core.backup;

import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One attempt at a consistent cut, as {@link BackupCommand} describes. */
public final class Cut {
  /** The way to each group's leader, whose host copies its store before it says that it holds. */
  @FunctionalInterface
  public interface Asker {
    /** The result never fails. */
    CompletableFuture<Reply> ask(int group, Command command);
  }

  /**
   * The copies are consistent if no group has an objection.
   *
   * @param terms by group, of the leader that holds its copy
   */
  public record Result(Map<Integer, Long> terms, Map<Integer, String> objections) {}

  private Cut() {}

  public static CompletableFuture<Result> make(
      String id, List<Integer> groups, long limitMicros, Asker leaders) {
    var holds = new TreeMap<Integer, CompletableFuture<Reply>>();
    var decided = new CompletableFuture<Boolean>();
    for (int group : groups) {
      CompletableFuture<Reply> hold = leaders.ask(group, new BackupCommand.Hold(id, limitMicros));
      holds.put(group, hold);
      // Writes must not wait for a cut that has already failed.
      var _ = hold.thenApply(reply -> reply instanceof Reply.Refused && decided.complete(false));
    }
    var _ = all(holds).thenRun(() -> decided.complete(true));
    var releases = new TreeMap<Integer, CompletableFuture<Reply>>();
    holds.forEach(
        (group, hold) ->
            releases.put(
                group,
                decided
                    .thenCompose(_ -> hold)
                    .thenCompose(_ -> leaders.ask(group, new BackupCommand.Release(id)))));
    return all(releases).thenApply(_ -> judge(holds, releases));
  }

  private static CompletableFuture<?> all(Map<Integer, CompletableFuture<Reply>> replies) {
    return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new));
  }

  private static Result judge(
      Map<Integer, CompletableFuture<Reply>> holds,
      Map<Integer, CompletableFuture<Reply>> releases) {
    var result = new Result(new TreeMap<>(), new TreeMap<>());
    holds.forEach((group, reply) -> note(result, group, reply.join()));
    if (result.objections.isEmpty()) {
      releases.forEach((group, reply) -> note(result, group, reply.join()));
    }
    return result;
  }

  private static void note(Result result, int group, Reply reply) {
    if (reply instanceof BackupCommand.Held held) {
      result.terms.put(group, held.term());
    } else if (reply instanceof Reply.Refused refusal) {
      result.objections.put(group, refusal.detail());
    }
  }
}
