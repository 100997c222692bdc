package dev.unpick.core.replay;

import dev.unpick.core.flow.Flows;
import dev.unpick.core.history.CommittedHistory;
import dev.unpick.core.history.RevisionStore;
import dev.unpick.core.reach.LearnedReads;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.RevisionBlocks;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;

/** What the keys of one job share: its view of history, its blocks, and its limits. */
public final class JobResources {
  private static final int WALK_STEPS_PER_SLICE_STEP = 64;

  /** Enough to number the keys of one job. */
  private static final int SPILL_BITS = 20;

  final Setting setting;
  final JobStore store;
  final CommittedHistory history;
  final BlockWriter writer;
  final List<Finding> findings = new ArrayList<>();
  final Visits visits = new Visits();

  final Backfills backfills;
  final LearnedReads learned;

  // Buffers for one key at a time.
  final Encoder changes = new Encoder();
  final Encoder scratch = new Encoder();

  private final Quota output = Quota.ofBytes(QuotaMeter.LIMIT);
  private long countedBytes;
  private int stepsLeft;
  private int spills;
  long executions;

  /** The longest text that this job has drafted, if history knows of none as long. */
  int longestText;

  public JobResources(Setting setting, JobStore store) {
    this.setting = setting;
    this.store = store;
    learned = new LearnedReads(setting.catalog(), Flows.NONE);
    writer = new BlockWriter(setting.job());
    stepsLeft = WALK_STEPS_PER_SLICE_STEP * setting.sliceSteps();
    RevisionStore revisions = setting.history().revisions();
    history =
        new CommittedHistory(
            setting.history(),
            store,
            new RevisionBlocks(
                store,
                (epoch, block) -> {
                  byte[] own = epoch == setting.epoch() ? writer.find(block) : null;
                  return own != null ? own : revisions.recent(epoch, block);
                }));
    history.hideEpochsAfter(setting.epoch());
    backfills = new Backfills(store, history, setting.schema().addedFields());
  }

  public CommittedHistory history() {
    return history;
  }

  public BlockWriter writer() {
    return writer;
  }

  /** What the partition's thread has to act on, in order. */
  public List<Finding> findings() {
    return findings;
  }

  /** What its replays have read. */
  public Flows reads() {
    return learned.flows();
  }

  public Visits visits() {
    return visits;
  }

  public long executions() {
    return executions;
  }

  /** Whether the job has done enough, and should leave the rest to the next. */
  public boolean isSpent() {
    spend(writer.bytes() - countedBytes);
    countedBytes = writer.bytes();
    return stepsLeft <= 0 || output.isSpent();
  }

  /** Counts bytes that stay in memory until the job is merged. */
  void spend(long bytes) {
    output.spend(bytes);
    store.hold(bytes);
  }

  /** Counts what a key's draft has gained. */
  void drafted(long bytes) {
    output.spend(bytes);
  }

  Spill newSpill() {
    return new Spill(
        Spaces.ofEpoch(setting.epoch()),
        (setting.job() << SPILL_BITS) + spills++,
        Position.START,
        0);
  }

  /** Counts a step of a search, and returns whether the search may go on. */
  boolean step() {
    return --stepsLeft > 0;
  }
}
