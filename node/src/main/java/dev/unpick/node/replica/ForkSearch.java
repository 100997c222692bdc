package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.LogStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Finds out whether any group of the cluster has forked. If so, a superseded replica keeps its log
 * even if that has no write of its own: an operator may yet choose its side, and the other side's
 * repairs must then be gone from every group.
 */
final class ForkSearch {
  enum Finding {
    NONE,
    /** Some replica has yet to show its log. */
    UNSURE,
    FORKED,
    /** See {@link dev.unpick.replication.Fork#isContested}. */
    CONTESTED
  }

  private final IntSupplier groups;
  private final IntFunction<CompletableFuture<Survey>> survey;
  private final BiConsumer<Integer, LogStatus> halt;
  private final Executor workers;
  private CompletableFuture<Finding> search = CompletableFuture.completedFuture(Finding.UNSURE);

  /** It is asked first, so that a fork which lasts costs one survey for each search. */
  private volatile int lastForked;

  ForkSearch(
      IntSupplier groups,
      IntFunction<CompletableFuture<Survey>> survey,
      BiConsumer<Integer, LogStatus> halt,
      Executor workers) {
    this.halt = halt;
    this.groups = groups;
    this.survey = survey;
    this.workers = workers;
  }

  /** A node's replicas share the search that is under way. */
  synchronized CompletableFuture<Finding> find() {
    if (search.isDone()) {
      search = CompletableFuture.supplyAsync(this::search, workers);
    }
    return search;
  }

  /** Has every replica of a group stop, unless it has been resumed since it was surveyed. */
  void haltAll(int group, Survey surveyed) {
    surveyed.census().logs().stream()
        .filter(log -> !log.blank() && log.disk() != LogStatus.Disk.SUPERSEDED)
        .forEach(log -> halt.accept(group, log));
  }

  private Finding search() {
    if (survey.apply(lastForked).join().fork().isContested()) {
      return Finding.CONTESTED;
    }
    List<CompletableFuture<Survey>> all =
        IntStream.range(0, groups.getAsInt()).mapToObj(survey).toList();
    Finding finding = Finding.NONE;
    for (int group = 0; group < all.size(); group++) {
      Survey each = all.get(group).join();
      if (each.fork().isContested()) {
        lastForked = group;
        return Finding.CONTESTED;
      }
      if (each.fork().needsChoice()) {
        finding = Finding.FORKED;
      } else if (finding == Finding.NONE
          && each.replicas().stream().anyMatch(it -> it.state() == State.STARTING)) {
        finding = Finding.UNSURE;
      }
    }
    return finding;
  }
}
