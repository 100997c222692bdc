package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long TOTAL = 600 << 20;

  private final MemoryPool pool = new MemoryPool(TOTAL, 2 << 20, 16);
  private int changes;
  private final List<MemoryPool.Loan> loans =
      Stream.generate(() -> pool.open(() -> changes++)).limit(1000).toList();

  @Test
  void theBusyFewGetTheMemory_andGiveItUpToTheNext() {
    run(loans.subList(0, 10));
    assertThat(loans.subList(0, 10)).allMatch(loan -> loan.bytes() > TOTAL / 30);
    assertThat(changes).as("steady use resizes each once").isEqualTo(10);

    run(loans.subList(10, 20));
    assertThat(loans).filteredOn(loan -> loan.bytes() > 0).isEqualTo(loans.subList(10, 20));
  }

  @Test
  void aNodeThatWorksInBurstsResizesOnlyAFewInARound() {
    int rounds = 400;
    for (int round = 0; round < rounds; round++) {
      int first = round / 20 % 10 * 100;
      loans.subList(first, first + 100).forEach(loan -> loan.use(1000));
      pool.rebalance();
    }

    assertThat(changes).isBetween(100, 8 * rounds);
  }

  private void run(List<MemoryPool.Loan> busy) {
    for (int round = 0; round < 100; round++) {
      loans.forEach(loan -> loan.use(1));
      busy.forEach(loan -> loan.use(1000));
      pool.rebalance();
      assertThat(loans.stream().mapToLong(MemoryPool.Loan::bytes).sum()).isLessThanOrEqualTo(TOTAL);
    }
  }
}
