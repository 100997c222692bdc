package dev.unpick.storage.history;

import dev.unpick.storage.error.DiskFullException;
import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of one kind, oldest first, and their merging and closing. Background threads change the
 * list under this object's lock. The owning thread reads it without one, so a file that leaves the
 * list is only retired, and is deleted once that thread has taken it.
 */
final class FileSet<F extends HistoryFile> {
  /** Sealing waits while this many files are queued behind running merges. */
  private static final int MAX_BACKLOG = MergePolicy.MAX_INPUTS;

  /** All stores' slices end at one time, so only a few in a process are closed at once. */
  private static final Semaphore CLOSINGS =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8));

  /** So little needs no turn. A quiet store would seldom ask for one again. */
  private static final long SMALL_CLOSING_BYTES = 4 << 20;

  private final MergePolicy policy;
  private final Background.Lane lane;
  private final Function<List<F>, F> merger;
  private final Function<List<F>, F> closer;
  private final Runnable afterMerge;

  /** Files up to this clock value were there at the start. However many, they hold up no seal. */
  private final long inheritedThrough;

  private final Set<F> busy = new HashSet<>();
  private final Queue<F> retired = new ConcurrentLinkedQueue<>();

  /** The input bytes of each running merge. */
  private final List<Long> merges = new ArrayList<>();

  private volatile List<F> files;
  private long closeBefore;
  private boolean settling;

  FileSet(
      List<F> files,
      MergePolicy policy,
      Background.Lane lane,
      Function<List<F>, F> merger,
      Function<List<F>, F> closer,
      Runnable afterMerge) {
    this.files = new ArrayList<>(files);
    this.policy = policy;
    this.lane = lane;
    this.merger = merger;
    this.closer = closer;
    this.afterMerge = afterMerge;
    inheritedThrough = files.isEmpty() ? -1 : files.getLast().part.lastClock();
  }

  /** The current files. The list is never modified. */
  List<F> files() {
    return files;
  }

  /** The index of the first file that reaches this clock value, or the number of files. */
  static int firstReaching(List<? extends HistoryFile> files, long clock) {
    int low = 0;
    int high = files.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (files.get(middle).part.lastClock() < clock) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  synchronized void add(F file) {
    replace(files.size(), 0, List.of(file));
    startMerges();
    while (!merges.isEmpty() && backlog() >= MAX_BACKLOG) {
      awaitChange();
    }
  }

  private int backlog() {
    List<F> added = files.subList(firstReaching(files, inheritedThrough + 1), files.size());
    return policy.choose(added, busy::contains, Long.MAX_VALUE).size();
  }

  /** Closes the slices that end by a clock value, in the background. */
  synchronized void closeBefore(long clock) {
    closeBefore = clock;
    startClosing();
  }

  synchronized void expire(long beforeClock) {
    int count = 0;
    while (count < firstReaching(files, beforeClock) && !busy.contains(files.get(count))) {
      count++;
    }
    replace(0, count, List.of());
  }

  /** Hard-links the current files into a folder, and describes them. */
  synchronized List<Part> linkInto(Path folder) {
    files.forEach(file -> Folders.link(file.path, folder.resolve(file.part.name())));
    return files.stream().map(file -> file.part).toList();
  }

  /** Waits until the policy finds nothing to merge or close. */
  synchronized void settle() {
    settling = true;
    awaitMerges();
    startMerges();
    startClosing();
    awaitMerges();
    settling = false;
  }

  private void awaitMerges() {
    while (!merges.isEmpty()) {
      awaitChange();
    }
  }

  @Nullable F takeRetired() {
    return retired.poll();
  }

  /** Each must be much smaller than those that run, so long merges never take every thread. */
  private void startMerges() {
    while (merges.size() < policy.threads()) {
      long limit = merges.stream().min(Long::compare).orElse(Long.MAX_VALUE) / 2;
      List<F> inputs = policy.choose(files, busy::contains, limit);
      if (inputs.isEmpty()) {
        return;
      }
      start(inputs, () -> merge(inputs, merger));
    }
  }

  /** Only with no merge under way, so that the slice has few files and none of them is busy. */
  private void startClosing() {
    List<F> inputs = merges.isEmpty() ? policy.chooseToClose(files, closeBefore) : List.of();
    if (!inputs.isEmpty()) {
      boolean needsTurn = !settling && bytesOf(inputs) > SMALL_CLOSING_BYTES;
      start(inputs, () -> needsTurn ? closeInTurn(inputs) : merge(inputs, closer));
    }
  }

  private void start(List<F> inputs, Supplier<Boolean> merge) {
    busy.addAll(inputs);
    merges.add(bytesOf(inputs));
    var _ =
        lane.supply(merge).whenComplete((done, _) -> endMerge(inputs, Boolean.TRUE.equals(done)));
  }

  /** If it gets no turn, the next seal tries again. */
  private boolean closeInTurn(List<F> inputs) {
    if (!CLOSINGS.tryAcquire()) {
      return false;
    }
    try {
      return merge(inputs, closer);
    } finally {
      CLOSINGS.release();
    }
  }

  private boolean merge(List<F> inputs, Function<List<F>, F> writer) {
    F merged;
    try {
      merged = writer.apply(inputs);
    } catch (DiskFullException _) {
      // The inputs are intact and the partial output is gone. The next seal tries again.
      return false;
    }
    synchronized (this) {
      replace(files.indexOf(inputs.getFirst()), inputs.size(), List.of(merged));
    }
    afterMerge.run();
    return true;
  }

  private synchronized void endMerge(List<F> inputs, boolean succeeded) {
    inputs.forEach(busy::remove);
    merges.remove(Long.valueOf(bytesOf(inputs)));
    if (succeeded) {
      startMerges();
      startClosing();
    }
    notifyAll();
  }

  private long bytesOf(List<F> inputs) {
    return inputs.stream().mapToLong(file -> file.part.bytes()).sum();
  }

  private void replace(int from, int count, List<F> replacement) {
    var changed = new ArrayList<>(files);
    List<F> window = changed.subList(from, from + count);
    var removed = List.copyOf(window);
    window.clear();
    window.addAll(replacement);
    files = changed;
    retired.addAll(removed);
  }

  @SuppressWarnings("WaitNotInLoop") // The callers loop.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while waiting for a merge");
    }
  }
}
