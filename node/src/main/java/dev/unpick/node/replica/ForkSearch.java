package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    FORKED
  }

  private final IntSupplier groups;
  private final IntFunction<CompletableFuture<Survey>> survey;
  private final Executor workers;
  private CompletableFuture<Finding> search = CompletableFuture.completedFuture(Finding.UNSURE);

  /** It is asked first, so that a fork which lasts costs one survey for each search. */
  private volatile int lastForked;

  ForkSearch(IntSupplier groups, IntFunction<CompletableFuture<Survey>> survey, Executor workers) {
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

  private Finding search() {
    if (survey.apply(lastForked).join().fork().needsChoice()) {
      return Finding.FORKED;
    }
    List<CompletableFuture<Survey>> all =
        IntStream.range(0, groups.getAsInt()).mapToObj(survey).toList();
    Finding finding = Finding.NONE;
    for (int group = 0; group < all.size(); group++) {
      Survey each = all.get(group).join();
      if (each.fork().needsChoice()) {
        lastForked = group;
        return Finding.FORKED;
      }
      if (each.replicas().stream().anyMatch(it -> it.state() == State.STARTING)) {
        finding = Finding.UNSURE;
      }
    }
    return finding;
  }
}
