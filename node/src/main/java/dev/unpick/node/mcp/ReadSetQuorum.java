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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps each task's reads in three groups, and waits for any two. So no one service's outage, nor
 * the coordinator's, stops the agents of the others. A group that has missed a removal only brings
 * a read back, which is safe, so the groups need no agreement. Lest that cost the agent a second
 * refusal, the reads that it has dropped are noted too.
 */
final class ReadSetQuorum {
  private static final int QUORUM = 2;

  /** Of more reads that are dropped at once, as on expiry, only this many are noted. */
  private static final int MOST_NOTED = 64;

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
    for (List<Reply> replies : ask(List.of(listing))) {
      ((Reply.ReadSet) replies.getFirst()).reads().forEach(read -> byId.put(read.id(), read));
    }
    return byId.values().stream().sorted(Read.OLDEST_FIRST).toList();
  }

  /**
   * The commands are all about one task.
   *
   * @return whether the task is half full, if the last one is an addition
   */
  boolean change(ReadSetCommand... commands) {
    List<List<Reply>> answers = ask(List.of(commands));
    String notes = droppedBy(commands[0].task());
    List<ReadSetCommand> noted =
        answers.stream()
            .flatMap(List::stream)
            .flatMap(it -> it instanceof Reply.ReadSet set ? set.reads().stream() : Stream.empty())
            .filter(read -> !read.equals(Read.GAP)) // One gap is like another.
            .distinct()
            .limit(MOST_NOTED)
            .<ReadSetCommand>map(read -> new ReadSetCommand.AddRead(notes, read, List.of()))
            .toList();
    if (!noted.isEmpty()) {
      var _ = ask(noted);
    }
    return answers.stream().anyMatch(replies -> replies.getLast() instanceof Reply.ReadSet);
  }

  /** Those of some reads that only a group which missed their removal has listed. They go now. */
  List<Read> forgetDropped(String task, List<Read> reads) {
    var dropped = new HashSet<>(list(droppedBy(task)));
    dropped.remove(Read.GAP);
    List<Read> back = reads.stream().filter(dropped::contains).toList();
    if (!back.isEmpty()) {
      change(new ReadSetCommand.Forget(task, back.stream().map(Read::id).toList()));
    }
    return back;
  }

  /** No header can name this task. */
  private static String droppedBy(String task) {
    return task + "\ndropped";
  }

  /** The replies of each group in a quorum. */
  private List<List<Reply>> ask(List<ReadSetCommand> commands) {
    List<Integer> keepers = keepersOf(commands.getFirst().task());
    var asked = new HashMap<Integer, CompletableFuture<List<Reply>>>();
    var pending = new ArrayList<CompletableFuture<List<Reply>>>();
    for (int group : keepers) {
      pending.add(asked.computeIfAbsent(group, _ -> groups.execute(group, commands)));
    }
    var answers = new ArrayList<List<Reply>>();
    while (answers.size() < QUORUM) {
      CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new)).join();
      int done =
          IntStream.range(0, pending.size())
              .filter(at -> pending.get(at).isDone())
              .findFirst()
              .orElseThrow();
      List<Reply> replies = pending.remove(done).join();
      if (!(replies.getLast() instanceof Reply.Refused refusal)) {
        answers.add(replies);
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
