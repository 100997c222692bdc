package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.Collection;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replay must take as recorded, since the stores lack what it would be judged by. A first
 * pass {@linkplain #note notes} every action. Any thread may use it.
 */
final class Exemptions {
  private final Catalog catalog;
  private final long fromClock;
  private final Set<Long> unfinishedRepairs;
  private final long unfinishedSince;

  /** The keys, and the answers, that those have changed or are about to. */
  private final SpillMap unsettled;

  private final BloomFilter mayBeUnsettled;
  private final Queue<Action> orphans = new ConcurrentLinkedQueue<>();

  /** The repairs that may be partly published, and when the first of them was ordered. */
  record Unfinished(Set<Long> repairs, long sinceMicros) {}

  Exemptions(Catalog catalog, Histories histories, Unfinished unfinished, Scratch scratch) {
    this.catalog = catalog;
    fromClock = histories.fromClock();
    unfinishedRepairs = unfinished.repairs;
    unfinishedSince = unfinished.sinceMicros;
    unsettled = new SpillMap(scratch, scratch.tableBytes());
    mayBeUnsettled =
        new BloomFilter(
            unfinishedRepairs.isEmpty() ? 0 : histories.actionsEver(), scratch.tableBytes());
  }

  void note(int partition, Revised entry) {
    Action action = entry.action();
    if (action.position().isLive() && hasExpiredParent(action)) {
      orphans.add(action);
    }
    Revision latest = entry.latest();
    if (latest != null
        && entry.revisions().stream().anyMatch(it -> unfinishedRepairs.contains(it.repair()))) {
      unsettle(partition, action.key());
      unsettle(partition, RowRef.answerOf(action.position()).key());
      runsOf(entry)
          .flatMap(run -> run.calls().stream())
          .forEach(call -> unsettle(catalog.targetOf(call), call.key()));
    }
  }

  private static Stream<Run> runsOf(Revised entry) {
    return Stream.concat(
        Stream.of(entry.action().run()), entry.revisions().stream().map(Revision::run));
  }

  private void unsettle(int partition, String key) {
    long hash = Hashes.of(partition, key);
    mayBeUnsettled.add(hash);
    synchronized (unsettled) {
      unsettled.put(Keys.of(hash), new byte[0]);
    }
  }

  /** Whether a partition key's actions and rows may disagree, with each other or with callers. */
  boolean isUnsettled(int partition, String key) {
    if (unfinishedRepairs.isEmpty()) {
      return false;
    }
    long hash = Hashes.of(partition, RowRef.partitionKey(key));
    if (!mayBeUnsettled.mayHave(hash)) {
      return false;
    }
    synchronized (unsettled) {
      return unsettled.get(Keys.of(hash)) != null;
    }
  }

  /**
   * A call that waits runs as a repair has corrected it, maybe before its parent has switched. The
   * correction may also take an earlier one back, and then only its time tells the call apart.
   */
  boolean mayBeAheadOfParent(Revised stored, Call sent) {
    Action call = stored.action();
    return !unfinishedRepairs.isEmpty()
        && (call.run().isCancelled()
            || !call.run().input().equals(sent.input())
            || (stored.revisions().isEmpty() && call.position().clock() >= unfinishedSince));
  }

  boolean hasExpiredParent(Action action) {
    return action.origin() instanceof Origin.Called call && call.parent().clock() < fromClock;
  }

  /** The live calls whose parents have expired. */
  Collection<Action> orphans() {
    return orphans;
  }

  /** Why an action cannot be judged, or null if it can. */
  Oracle.@Nullable Exemption of(Subject subject) {
    Action action = subject.action();
    for (Revision revision : subject.recorded().revisions()) {
      if (revision.doubt() != null && revision.doubt().cause() == Doubt.Cause.CODE_UNKEPT) {
        return Oracle.Exemption.UNKEPT_CODE;
      }
    }
    if (fromClock == 0 && unfinishedRepairs.isEmpty()) {
      return null;
    }
    if (isUnsettled(subject.partition(), action.key())) {
      return Oracle.Exemption.UNDER_REPAIR;
    }
    boolean readsUnsettled =
        !unfinishedRepairs.isEmpty()
            && runsOf(subject.recorded())
                .flatMap(run -> run.reads().remotes().stream())
                .anyMatch(read -> isUnsettled(read.partition(), read.row().key()));
    if (readsUnsettled) {
      return Oracle.Exemption.UNDER_REPAIR;
    }
    return earliestSource(subject.recorded()) < fromClock ? Oracle.Exemption.EXPIRED_SOURCE : null;
  }

  /** The clock value from which a replay must have history to judge an action. */
  static long earliestSource(Revised entry) {
    Action action = entry.action();
    long earliest = action.codeClock();
    if (action.origin() instanceof Origin.Called call) {
      earliest = Math.min(earliest, call.parent().clock());
    }
    earliest = Math.min(earliest, earliestRead(action.run()));
    for (Revision revision : entry.revisions()) {
      earliest = Math.min(earliest, earliestRead(revision.run()));
    }
    return earliest;
  }

  private static long earliestRead(Run run) {
    long earliest = Long.MAX_VALUE;
    for (Reads.Remote read : run.reads().remotes()) {
      boolean isAnswer = read.row().table() == RowRef.ANSWERS;
      earliest =
          Math.min(earliest, (isAnswer ? Position.parse(read.row().key()) : read.point()).clock());
    }
    return earliest;
  }
}
