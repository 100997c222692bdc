package dev.unpick.core.repair;

import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.replay.Spill;
import dev.unpick.model.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spills the drafts that a new leader finds too heavy, a piece at a time, before any other job
 * builds one of them whole. Its predecessor may have had more memory, or have been an earlier
 * release.
 */
final class DraftSpiller {
  private static final int PIECE_BYTES = OpenKeys.HEAVY_BYTES / 4;

  private final OpenKeys keys;
  private final JobContexts contexts;
  private final int pageSteps;
  private final Consumer<OpenKey> done;
  private final ArrayDeque<OpenKey> heavy = new ArrayDeque<>();

  /** The keys stay busy until they are handed to the consumer. */
  DraftSpiller(OpenKeys keys, JobContexts contexts, int pageSteps, Consumer<OpenKey> done) {
    this.keys = keys;
    this.contexts = contexts;
    this.pageSteps = pageSteps;
    this.done = done;
    for (OpenKey key : keys.all()) {
      if (keys.isOverweight(key) && key.stored == null && !key.progress.switching()) {
        key.busy = true;
        heavy.add(key);
      }
    }
  }

  Jobs.@Nullable Job next(long through) {
    if (heavy.isEmpty() || !keys.isSettled(heavy.getFirst())) {
      return null;
    }
    OpenKey key = heavy.removeFirst();
    var piece = new ArrayList<byte[]>();
    for (long bytes = 0; bytes < PIECE_BYTES && piece.size() < key.segments.size(); ) {
      piece.add(key.segments.get(piece.size()).item());
      bytes += piece.getLast().length;
    }
    return new SpillJob(key, piece, key.progress.stagedThrough(), contexts.forJob(through));
  }

  private final class SpillJob implements Jobs.Job {
    private final OpenKey key;
    private final List<byte[]> piece;
    private final Position stagedThrough;
    private final Setting setting;
    private Spill.@Nullable Written spill;

    SpillJob(OpenKey key, List<byte[]> piece, Position stagedThrough, Setting setting) {
      this.key = key;
      this.piece = piece;
      this.stagedThrough = stagedThrough;
      this.setting = setting;
    }

    @Override
    public void run(JobStore store) {
      spill =
          new KeyDraft(key.name, piece, store, pageSteps)
              .spill(new JobResources(setting, store), stagedThrough);
    }

    @Override
    public void merge(long now) {
      if (piece.size() < key.segments.size()) {
        keys.spilled(key, Objects.requireNonNull(spill), piece.size());
        heavy.addFirst(key);
      } else {
        keys.spilled(key, Objects.requireNonNull(spill));
        key.busy = false;
        done.accept(key);
      }
    }
  }
}
