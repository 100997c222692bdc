package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Nothing leaves that an open plan has found unsent, or that an unanswered question shows. */
final class HoldsLast implements Checker {
  /** By plan. */
  final Map<Long, List<Payment>> unsent = new HashMap<>();

  final Set<Integer> askedSales = new HashSet<>();

  void delivered(Payment change) {
    require(
        unsent.values().stream().noneMatch(it -> it.contains(change)),
        () -> "A plan holds " + change);
    require(!askedSales.contains(change.sale()), () -> "Nobody has answered for " + change);
  }
}
