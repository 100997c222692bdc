package dev.unpick.backup;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.store.CommitTime;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One leader's part in backing its group up. Only the {@link Shipper}'s thread uses it. */
final class GroupShipment {
  /** Starts an upload in the background. */
  interface Bases {
    BaseUpload start(LedGroup group, Progress before, boolean beginsChain);
  }

  private final LedGroup group;
  private final Bases bases;

  /** The last progress that can be restored. */
  private Progress restorable;

  /** How far the log is uploaded. Null after a break, until a snapshot begins a new chain. */
  private @Nullable Progress shipped;

  /** Whether the backup's last batch is known to be of this leader's history. */
  private boolean isCompared;

  private @Nullable BaseUpload upload;
  private @Nullable String problem;

  GroupShipment(LedGroup group, Progress found, Bases bases) {
    this.group = group;
    this.bases = bases;
    restorable = found;
    boolean fits = found.lineage() == group.lineage() || found.last().batch() == 0;
    shipped = fits ? found.inLineage(group.lineage()) : null;
  }

  /** Whether the group was founded anew with no operator's word, so the backup has the real one. */
  boolean isTaken(LedGroup.End end) {
    long origin = end.last().time().origin();
    long known = restorable.last().time().origin();
    return origin != 0 && known != 0 && known != origin && group.lineage() <= restorable.lineage();
  }

  /**
   * Adds the next batches to a file. Once that is uploaded, pass the result to {@link #shipped}.
   *
   * @param baseFrom see {@link ChainAudit#basesNeededFrom}
   */
  Optional<Progress> write(LogWriter file, LedGroup.End end, long baseFrom) throws IOException {
    if (end.last().time().origin() == 0
        || restorable.outranks(group.lineage(), end.last().time().micros())) {
      return Optional.empty();
    }
    followUpload();
    Optional<Progress> next = shipped == null ? Optional.empty() : add(file, shipped, end);
    if (upload == null
        && (shipped == null || shipped.needsBase() || shipped.checked() < baseFrom)) {
      upload = bases.start(group, restorable, shipped == null);
    }
    return next;
  }

  private Optional<Progress> add(LogWriter file, Progress from, LedGroup.End end)
      throws IOException {
    // A snapshot, or a later leader, can be ahead of the end that this round has found.
    if (from.last().time().micros() > end.last().time().micros()) {
      return Optional.empty();
    }
    isCompared = isCompared || from.last().time().equals(end.last().time()) || logHas(from.last());
    Optional<Progress> next = isCompared ? file.add(group, from, end) : Optional.empty();
    if (next.isEmpty()) {
      abandon();
      shipped = null;
    }
    return next;
  }

  /** A group that has gone back in its own lineage gives other batches the same numbers. */
  private boolean logHas(LedGroup.Point point) {
    var found = new AtomicBoolean(point.batch() == 0);
    group.readAfter(
        point.index() - 1,
        (_, batch) -> {
          found.compareAndSet(false, CommitTime.of(batch).equals(point.time()));
          return false;
        });
    return found.get();
  }

  private void followUpload() {
    BaseUpload running = upload;
    if (running == null) {
      return;
    }
    Future.State state = running.done.state();
    if (shipped == null && running.taken.isDone()) {
      shipped = Progress.newChain(group, running.taken.join());
      isCompared = true;
    }
    if (state == Future.State.SUCCESS) {
      shipped = requireNonNull(shipped).withBase(running.done.join(), running.before.through());
      restorable = shipped;
      problem = null;
      upload = null;
    } else if (state == Future.State.FAILED) {
      shipped = shipped != null && shipped.chain() == restorable.chain() ? shipped : null;
      problem = String.valueOf(running.done.exceptionNow().getMessage());
      upload = null;
    }
  }

  void shipped(Progress next) {
    shipped = next;
    restorable = restorableWith(next);
  }

  /** What can be restored once some progress is uploaded. */
  Progress restorableWith(Progress next) {
    return next.chain() == restorable.chain() ? next : restorable;
  }

  Progress restorable() {
    return restorable;
  }

  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  void abandon() {
    if (upload != null) {
      upload.done.cancel(false);
      upload = null;
    }
  }
}
