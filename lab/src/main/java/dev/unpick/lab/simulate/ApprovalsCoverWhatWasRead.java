package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.api.RepairView;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a repair pays was shown to enough operators, unless its sale came after their reading. */
final class ApprovalsCoverWhatWasRead implements Checker {
  /**
   * What an operator was shown.
   *
   * @param sales how many there were then, or 0 if the repair was no plan
   */
  record Reading(RepairView repair, int sales, Map<Integer, Optional<Payment>> changes) {}

  record Approval(String operator, Reading reading, Map<String, BigDecimal> limit) {}

  private final Map<Long, List<Approval>> given = new HashMap<>();

  /** To read and to change. */
  List<Approval> of(long repair) {
    return given.computeIfAbsent(repair, _ -> new ArrayList<>());
  }

  long readers(long repair, int sale, Optional<Payment> right) {
    return of(repair).stream()
        .filter(it -> sale > it.reading.sales || right.equals(it.reading.changes.get(sale)))
        .map(Approval::operator)
        .distinct()
        .count();
  }
}
