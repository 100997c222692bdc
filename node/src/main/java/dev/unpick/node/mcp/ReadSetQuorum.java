package dev.unpick.node.mcp;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Reply;
import dev.unpick.node.replica.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps each task's reads in three groups, and waits for any two. So no one service's outage, nor
 * the coordinator's, stops the agents of the others. A group that has missed a removal only brings
 * a read back, which is safe, so the groups need no agreement.
 */
final class ReadSetQuorum {
  private static final int QUORUM = 2;

  private final List<Deployment> services;
  private final Groups groups;

  ReadSetQuorum(Catalog catalog, Groups groups) {
    services = catalog.services();
    this.groups = groups;
  }

  /** Oldest first. */
  List<Read> list(String task) {
    return list(new ReadSetCommand.ListReads(task));
  }

  /** Those that the last refusal has named. */
  List<Read> listStale(String task) {
    return list(new ReadSetCommand.ListStale(task));
  }

  private List<Read> list(ReadSetCommand listing) {
    var byId = new LinkedHashMap<Long, Read>();
    for (Reply reply : ask(List.of(listing))) {
      ((Reply.ReadSet) reply).reads().forEach(read -> byId.put(read.id(), read));
    }
    return byId.values().stream().sorted(Read.OLDEST_FIRST).toList();
  }

  /** The commands are all about one task. */
  void change(ReadSetCommand... commands) {
    var _ = ask(List.of(commands));
  }

  /** The same, ending in an addition. Returns whether the task is half full. */
  boolean add(ReadSetCommand... commands) {
    return ask(List.of(commands)).stream().anyMatch(Reply.ReadSet.class::isInstance);
  }

  private List<Reply> ask(List<ReadSetCommand> commands) {
    List<Integer> keepers = keepersOf(commands.getFirst().task());
    var asked = new HashMap<Integer, CompletableFuture<Reply>>();
    var pending = new ArrayList<CompletableFuture<Reply>>();
    for (int group : keepers) {
      pending.add(
          asked.computeIfAbsent(
              group, _ -> groups.execute(group, commands).thenApply(List::getLast)));
    }
    var answers = new ArrayList<Reply>();
    while (answers.size() < QUORUM) {
      CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new)).join();
      int done =
          IntStream.range(0, pending.size())
              .filter(at -> pending.get(at).isDone())
              .findFirst()
              .orElseThrow();
      Reply reply = pending.remove(done).join();
      if (!(reply instanceof Reply.Refused refusal)) {
        answers.add(reply);
      } else if (answers.size() + pending.size() < QUORUM) {
        throw new RefusedException(
            Problem.UNAVAILABLE,
            "The record of your reads is out of reach. Call again, under the same idempotencyKey if there is one (%s)"
                .formatted(ProblemDetails.slug(refusal.problem())));
      }
    }
    return answers;
  }

  /**
   * Services are only added at the end, and keep their partitions, so only a cluster's second
   * service ever changes these. A lone partition is named twice, and is a quorum by itself.
   */
  private List<Integer> keepersOf(String task) {
    long hash = Hashes.of(1, task) >>> 2;
    Deployment first = services.getFirst();
    Deployment second = services.size() > 1 ? services.get(1) : first;
    return List.of(
        first.firstPartition() + Math.floorMod(hash, first.partitions()),
        second.firstPartition() + Math.floorMod(hash + 1, second.partitions()),
        Catalog.COORDINATOR);
  }
}
