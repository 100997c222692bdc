package dev.unpick.lab.protocol;

import static dev.unpick.lab.protocol.Shelves.BOOK;
import static dev.unpick.lab.protocol.Shelves.PAGE_CHARS;
import static dev.unpick.lab.protocol.Shelves.STOCK;
import static dev.unpick.lab.protocol.Shelves.TEXT;
import static dev.unpick.lab.protocol.Shelves.book;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.unpick.lab.protocol.Shelves.Books;
import dev.unpick.lab.protocol.Shelves.Visit;
import dev.unpick.lab.simulate.WorkMeter;
import dev.unpick.lab.simulate.WorkMeter.Work;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.TestCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A repair's work is linear in its closure, and none of its steps or log entries grows with it. */
final class BoundedWorkTest {
  /** A quarter of what a log entry can hold, and four times the most that one action may write. */
  private static final long BATCH_BYTES = 16 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Allocation shows a walk over what is already in memory, which no store sees. */
  private record Cost(Work work, long allocatedBytes) {}

  @Test
  void aQueueCostsItsLength() {
    Cost small = drainQueue(250);
    Cost large = drainQueue(1000);

    assertThat(large.work.operations()).isLessThan(6 * small.work.operations());
    assertThat(large.work.logBytes()).isLessThan(6 * small.work.logBytes());
    assertThat(large.allocatedBytes).isLessThan(6 * small.allocatedBytes);
  }

  private static Cost drainQueue(int length) {
    var meter = new WorkMeter(Shelves.catalog());
    TestCluster unpick = meter.unpick();
    unpick.as("agent").call(STOCK, new Books("q", 0, 1, 1));
    for (int number = 1; number <= length; number++) {
      unpick.as("ann").call(STOCK, new Books("q", number, 1, 1));
    }
    for (int taken = 0; taken < length; taken++) {
      unpick.as("bob").call(Shelves.TAKE, new Visit("q", 1));
    }
    assertThat(unpick.exists(BOOK, book("q", length))).isTrue();

    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    Work work = meter.revoke("agent");
    var cost = new Cost(work, THREADS.getCurrentThreadAllocatedBytes() - allocated);

    assertThat(unpick.exists(BOOK, book("q", length))).isFalse();
    assertThat(unpick.revised()).hasSize(length + 1);
    Shelves.assertOracleAgrees(unpick);
    return cost;
  }

  /** A plan that has passed a queue's takes, with so little memory that its draft is spilled. */
  private record DraftedQueue(WorkMeter meter, RepairView plan, List<ActionId> takes) {
    static final int LENGTH = 2500;
    static final int SMALL_TAKE = 200;

    static DraftedQueue make() {
      var meter = new WorkMeter(Shelves.catalog());
      TestCluster unpick = meter.unpick();
      unpick
          .cluster()
          .setConditions(
              new Conditions() {
                @Override
                public long memory(int group) {
                  return 64 << 10;
                }
              });
      unpick.as("agent").call(STOCK, new Books("q", 0, 1, 1));
      for (int from = 1; from <= LENGTH; from += 100) {
        unpick.as("ann").call(STOCK, new Books("q", from, 100, 1));
      }
      var takes = new ArrayList<ActionId>();
      for (int taken = 10; taken < LENGTH; taken += 10) {
        int books = takes.size() == SMALL_TAKE ? 1 : 10;
        takes.add(unpick.as("bob").call(Shelves.TAKE, new Visit("q", books)).action());
      }
      return new DraftedQueue(meter, unpick.plan("agent"), takes);
    }

    /** Returns the operations that drafting it took. */
    long takeOneMore() {
      meter.unpick().cluster().timeline().runFor(Duration.ofSeconds(1));
      long before = meter.work().operations();
      meter.unpick().as("bob").call(Shelves.TAKE, new Visit("q", 1));
      meter.unpick().cluster().timeline().runFor(Duration.ofSeconds(1));
      return meter.work().operations() - before;
    }

    void applyAndCheck() {
      meter.unpick().apply(meter.unpick().await(plan, RepairView.State.PLANNED));
      Shelves.assertOracleAgrees(meter.unpick());
    }
  }

  @Test
  void aQueueThatIsDraftedIsNotWalkedAgainForTheNextScan_thoughMemoryIsShort() {
    var queue = DraftedQueue.make();

    assertThat(queue.takeOneMore()).isLessThan(DraftedQueue.LENGTH);
    queue.applyAndCheck();
  }

  @Test
  void butAnOrderThatJoinsThePlanGoesBackOverIt() {
    var queue = DraftedQueue.make();
    queue.takeOneMore();
    TestCluster unpick = queue.meter.unpick();

    var undo = List.of(Ruling.Verdict.cancel(queue.takes.get(DraftedQueue.SMALL_TAKE)));
    unpick.order(new Control.Amend(unpick.author(), queue.plan.id(), undo, false));

    queue.applyAndCheck();
  }

  @Test
  void scansBehindRevokedRowsDoNotEachPayForThem() {
    Work few = revokeLoader(1000, 10);
    Work moreScans = revokeLoader(1000, 100);
    Work moreRows = revokeLoader(10_000, 10);

    assertThat(moreScans.operations()).isLessThan(2 * few.operations() + 90 * 100);
    assertThat(moreRows.operations()).isLessThan(15 * few.operations());
    assertThat(moreRows.largestStep()).isLessThan(Math.max(2 * few.largestStep(), 10_000));
  }

  private static Work revokeLoader(int rows, int scans) {
    var meter = new WorkMeter(Shelves.catalog());
    TestCluster unpick = meter.unpick();
    for (int from = 0; from < rows; from += 100) {
      unpick.as("loader").call(STOCK, new Books("k", from, 100, 5));
    }
    unpick.as("ann").call(STOCK, new Books("k", rows, 3, 5));
    for (int scan = 0; scan < scans; scan++) {
      unpick.as("ann").call(Shelves.COUNT, new Visit("k", 5));
    }

    Work work = meter.revoke("loader");

    assertThat(unpick.get(Shelves.FOUND, "k")).isEqualTo(3);
    assertThat(unpick.exists(BOOK, book("k", 0))).isFalse();
    Shelves.assertOracleAgrees(unpick);
    return work;
  }

  @Test
  void aPurgeOfWhatTheAgentHadBlankedFitsTheLog() {
    int books = 90;
    var meter = new WorkMeter(Shelves.catalog());
    TestCluster unpick = meter.unpick();
    for (int from = 0; from < books; from += 15) {
      unpick.as("ann").call(STOCK, new Books("big", from, 15, PAGE_CHARS));
    }
    for (int number = 0; number < books; number++) {
      unpick.as("agent").set(TEXT, book("big", number), "");
    }
    unpick.as("ann").call(Shelves.TAKE, new Visit("big", books));

    Work work = meter.revoke("agent");

    assertThat(work.largestBatchBytes()).isLessThan(BATCH_BYTES);
    assertThat(work.logBytes()).isLessThan(4L * books * PAGE_CHARS);
    assertThat(unpick.exists(BOOK, book("big", 0))).isFalse();
    assertThat(unpick.decisions()).isEmpty();

    unpick.as("clerk").call(STOCK, new Books("small", 0, 1, 1));
    assertThat(meter.revoke("clerk").largestBatchBytes()).isLessThan(PAGE_CHARS);
    assertThat(unpick.exists(BOOK, book("small", 0))).isFalse();
  }

  @Test
  void theTenthRepairOfALargeActionCostsWhatTheFirstDid() {
    int repairs = 10;
    var meter = new WorkMeter(Shelves.catalog());
    TestCluster unpick = meter.unpick();
    unpick.as("ann").insert(Shelves.SHELF, "big", Map.of("edition", 0));
    for (long edition = 1; edition <= repairs; edition++) {
      unpick.as("agent" + edition).set(Shelves.EDITION, "big", edition);
    }
    unpick.as("ann").call(Shelves.PRINT, new Books("big", 0, 4, PAGE_CHARS));

    Work first = meter.revoke("agent" + repairs);
    for (int edition = repairs - 1; edition > 0; edition--) {
      Work work = meter.revoke("agent" + edition);

      assertThat(work.largestBatchBytes()).isLessThan(BATCH_BYTES);
      assertThat(work.logBytes()).isLessThan(first.logBytes() * 3 / 2);
      String letter = Character.toString('A' + edition - 1);
      assertThat(unpick.get(TEXT, book("big", 3))).isEqualTo(letter.repeat(PAGE_CHARS));
    }
    Shelves.assertOracleAgrees(unpick);
  }
}
