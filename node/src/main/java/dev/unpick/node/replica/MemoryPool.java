package dev.unpick.node.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Memory that a node lends to its busiest replicas, by how much each has done lately. With hundreds
 * of them an equal share is tiny, and a repair or a hot key is mostly in a few. Thread-safe.
 */
final class MemoryPool {
  /** Up to this many, equal shares are large enough, and nothing is lent. */
  static final int FEW = 64;

  private static final double MOST_SHARE = 0.125;

  /** A node that is behind works in bursts, and would otherwise spend its time on resizing. */
  private static final int MOST_RAISES = 4;

  private final long totalBytes;
  private final long leastBytes;
  private final double retained;
  private final Set<Loan> loans = ConcurrentHashMap.newKeySet();

  /**
   * @param leastBytes a smaller loan is not worth making
   * @param rounds about how many calls of {@link #rebalance} it takes to forget a use
   */
  MemoryPool(long totalBytes, long leastBytes, int rounds) {
    this.totalBytes = totalBytes;
    this.leastBytes = leastBytes;
    retained = 1 - 1.0 / rounds;
  }

  /** The callback follows each change of its size. */
  Loan open(Runnable changed) {
    var loan = new Loan(changed);
    loans.add(loan);
    return loan;
  }

  /** Has every borrower work out its size again. */
  void announce() {
    loans.forEach(loan -> loan.changed.run());
  }

  /** Resizing has a cost, so a loan grows only by doubling, and then leaves room to spare. */
  synchronized void rebalance() {
    double sum = 0;
    for (Loan loan : loans) {
      loan.weight = retained * loan.weight + loan.used.sumThenReset();
      sum += loan.weight;
    }
    record Raise(Loan loan, long bytes) {}
    var raises = new ArrayList<Raise>();
    for (Loan loan : loans) {
      long earned = (long) (totalBytes * Math.min(MOST_SHARE, loan.weight / Math.max(1, sum)));
      long next = 2 * earned / 3 < leastBytes ? 0 : 2 * earned / 3;
      if (earned < loan.bytes) {
        loan.resize(next);
      } else if (earned >= 3 * loan.bytes && next > loan.bytes) {
        raises.add(new Raise(loan, next));
      }
    }
    raises.stream()
        .sorted(Comparator.comparingLong(it -> it.loan.bytes - it.bytes))
        .limit(MOST_RAISES)
        .forEach(it -> it.loan.resize(it.bytes));
  }

  /** One replica's part. */
  final class Loan implements AutoCloseable {
    private final Runnable changed;
    private final LongAdder used = new LongAdder();
    private double weight;
    private volatile long bytes;

    private Loan(Runnable changed) {
      this.changed = changed;
    }

    long bytes() {
      return bytes;
    }

    private void resize(long size) {
      bytes = size;
      changed.run();
    }

    /** In any unit that all of the pool's loans share. */
    void use(long amount) {
      used.add(amount);
    }

    @Override
    public void close() {
      loans.remove(this);
    }
  }
}
