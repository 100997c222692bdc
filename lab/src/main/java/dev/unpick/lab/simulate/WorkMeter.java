package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cluster in memory that counts what its repairs cost. It never looks at the time. */
public final class WorkMeter {
  private static final long POLL_MICROS = 20_000;
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /**
   * What one repair cost all groups together.
   *
   * @param operations calls to the stores, entries that they returned, and entries into handlers
   * @param threadReads the calls and entries of those that were not in jobs
   * @param largestStep the most operations that one machine made without returning to its host
   */
  public record Work(
      long operations, long threadReads, long logBytes, long largestStep, long largestBatchBytes) {}

  private final TestCluster unpick;
  private final MemoryCluster cluster;
  private @Nullable RepairView repair;
  private long handlerEntries;
  private long counted;
  private long operationsBefore;
  private long threadReadsBefore;
  private long logBytes;
  private long largestStep;
  private long largestBatchBytes;

  public WorkMeter(Catalog catalog) {
    Settings usual = Settings.defaults("metered");
    unpick =
        TestCluster.of(
            catalog,
            new Settings(
                usual.cluster(),
                usual.retention(),
                usual.cacheEntries(),
                usual.sliceSteps(),
                () -> handlerEntries++));
    unpick.settleAfterEachWrite(false);
    cluster = unpick.cluster();
    cluster.onCommit((group, batch) -> weigh(withoutPages(group, batch)));
  }

  /**
   * The copies of the coordinator's books cost the same for any repair, and would hide a square.
   */
  private static Batch withoutPages(int group, Batch batch) {
    Predicate<Batch.Put> isOfPages =
        group == Catalog.COORDINATOR
            ? it ->
                it.space() == Spaces.UNCOPIED_PAGES
                    || (it.space() == Spaces.CONTROL && it.key()[0] == Tables.Control.PAGE_UNDOS)
            : it -> it.space() == Spaces.KEPT_PAGES;
    return batch.withPuts(batch.puts().stream().filter(isOfPages.negate()).toList());
  }

  public TestCluster unpick() {
    return unpick;
  }

  /** Revokes a principal and runs its repair to the end, on new leaders with empty caches. */
  public Work revoke(String principal) {
    return revoke(principal, 0);
  }

  public Work revoke(String principal, long sinceMicros) {
    cluster.settle();
    cluster.groups().forEach(Group::restart);
    cluster.settle();
    operationsBefore = operations();
    threadReadsBefore = threadReads();
    counted = operationsBefore;
    logBytes = 0;
    largestStep = 0;
    largestBatchBytes = 0;
    repair = null;

    var ruling = new Ruling.Revoke(principal, sinceMicros, Long.MAX_VALUE);
    follow(new Control.Revoke(unpick.author(), List.of(ruling), true));
    if (!cluster.timeline().runUntil(this::countStepAndSeeIfDone, PATIENCE)) {
      throw new Violation(EverythingEnds.class, "The repair never ended: " + repair);
    }
    return work();
  }

  /** Since the last revocation was ordered. */
  public Work work() {
    return new Work(
        operations() - operationsBefore,
        threadReads() - threadReadsBefore,
        logBytes,
        largestStep,
        largestBatchBytes);
  }

  /** The last one that it ran. */
  public RepairView repair() {
    return Objects.requireNonNull(repair);
  }

  private void follow(Control command) {
    cluster
        .coordinator()
        .submit(
            command,
            reply -> {
              RepairView view = ((Reply.Repairs) reply).repairs().getFirst();
              repair = view;
              if (view.state() != RepairView.State.DONE) {
                cluster.timeline().after(POLL_MICROS, () -> follow(new Control.Show(view.id())));
              }
            });
  }

  private boolean countStepAndSeeIfDone() {
    long now = operations();
    largestStep = Math.max(largestStep, now - counted);
    counted = now;
    return repair != null && repair.state() == RepairView.State.DONE;
  }

  private void weigh(Batch batch) {
    int bytes = BatchCodec.BATCH.encode(batch).length;
    logBytes += bytes;
    largestBatchBytes = Math.max(largestBatchBytes, bytes);
  }

  private long threadReads() {
    return cluster.groups().stream().mapToLong(it -> it.storeReads() - it.jobsStoreReads()).sum();
  }

  private long operations() {
    return handlerEntries + cluster.groups().stream().mapToLong(Group::storeReads).sum();
  }
}
