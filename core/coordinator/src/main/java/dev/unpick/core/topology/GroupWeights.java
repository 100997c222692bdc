package dev.unpick.core.topology;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a replica of each group costs its node. Being there, being written to and being large count
 * alike, so one number says whether a move helps.
 */
final class GroupWeights {
  // In a cluster that has less than this in all, differences fade, since they trouble no node.
  private static final double BUSY_BYTES_PER_SECOND = 1 << 20;
  private static final double LARGE_BYTES = 10L << 30;

  private final long memoryMillis;
  private final Map<Integer, NodeReport.Lead> seen = new TreeMap<>();
  private final Map<Integer, Double> bytesPerSecond = new TreeMap<>();
  private double allBytesPerSecond;
  private double allBytes;

  /** Load is averaged over about this long. */
  GroupWeights(long memoryMillis) {
    this.memoryMillis = memoryMillis;
  }

  void observe(Set<Integer> groups, Round round, long elapsedMillis) {
    double kept = Math.exp(-(double) elapsedMillis / memoryMillis);
    for (int group : groups) {
      NodeReport.Lead lead = round.lead(group);
      NodeReport.Lead before = lead == null ? null : seen.put(group, lead);
      if (lead != null && before != null && before.term() == lead.term() && elapsedMillis > 0) {
        double rate =
            1000.0 * Math.max(0, lead.appliedBytes() - before.appliedBytes()) / elapsedMillis;
        // A repair's writes end soon, and say nothing of where live traffic goes.
        if (!round.isRepairing()) {
          bytesPerSecond.put(group, kept * loadOf(group) + (1 - kept) * rate);
        }
      }
    }
    allBytesPerSecond = bytesPerSecond.values().stream().mapToDouble(Double::doubleValue).sum();
    allBytes = seen.values().stream().mapToDouble(it -> (double) it.storeBytes()).sum();
  }

  double of(int group) {
    return 1
        + seen.size()
            * (loadOf(group) / Math.max(BUSY_BYTES_PER_SECOND, allBytesPerSecond)
                + bytesOf(group) / Math.max(LARGE_BYTES, allBytes));
  }

  long bytesOf(int group) {
    NodeReport.Lead lead = seen.get(group);
    return lead == null ? 0 : lead.storeBytes();
  }

  long copyBytesOf(int group) {
    NodeReport.Lead lead = seen.get(group);
    return lead == null ? 0 : lead.copyBytes();
  }

  private double loadOf(int group) {
    return bytesPerSecond.getOrDefault(group, 0.0);
  }
}
