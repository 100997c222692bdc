package dev.unpick.core.review;

import dev.unpick.model.api.Lead;
import dev.unpick.model.api.SearchStep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Passes the leads of a plan's costing between the partitions, until all of them are idle. */
public final class ClusterSearch {
  private static final int LEADS_PER_STEP = 1024;

  private final Map<Integer, ArrayDeque<Lead>> queued = new TreeMap<>();
  private final Map<Integer, Integer> stepCounts = new TreeMap<>();
  private final Map<Integer, SearchStep> unanswered = new TreeMap<>();
  private final Set<Integer> skipped = new TreeSet<>();
  private boolean full;
  private boolean lost;

  public ClusterSearch(Collection<Integer> withSources) {
    withSources.forEach(this::step);
  }

  /** By partition, the step that it has yet to answer. With none, the search is over. */
  public SortedMap<Integer, SearchStep> unanswered() {
    return new TreeMap<>(unanswered);
  }

  public void take(int partition, SearchStep.Result result) {
    SearchStep asked = unanswered.get(partition);
    if (asked == null || asked.number() != result.number()) {
      return;
    }
    unanswered.remove(partition);
    full |= result.state() == SearchStep.State.FULL;
    lost |= result.state() == SearchStep.State.LOST;
    if (full || lost) {
      unanswered.clear();
      queued.clear();
      return;
    }
    for (Lead lead : result.leads()) {
      queued.computeIfAbsent(lead.partition(), _ -> new ArrayDeque<>()).add(lead);
    }
    if (result.state() == SearchStep.State.BUSY) {
      step(partition);
    }
    stepIfQueued(partition);
    result.leads().forEach(lead -> stepIfQueued(lead.partition()));
  }

  private void stepIfQueued(int partition) {
    if (queued.containsKey(partition) && !unanswered.containsKey(partition)) {
      step(partition);
    }
  }

  private void step(int partition) {
    var leads = new ArrayList<Lead>();
    ArrayDeque<Lead> queue = queued.getOrDefault(partition, new ArrayDeque<>());
    while (!queue.isEmpty() && leads.size() < LEADS_PER_STEP) {
      leads.add(queue.remove());
    }
    if (queue.isEmpty()) {
      queued.remove(partition);
    }
    unanswered.put(
        partition, new SearchStep(stepCounts.merge(partition, 1, Integer::sum) - 1, leads));
  }

  /** Drops all that a partition has yet to do. */
  public void skip(int partition) {
    skipped.add(partition);
    unanswered.remove(partition);
    queued.remove(partition);
  }

  public Set<Integer> skipped() {
    return skipped;
  }

  /** Whether it was given up, so that anything may hang on its sources. */
  public boolean isFull() {
    return full;
  }

  public boolean isLost() {
    return lost;
  }
}
