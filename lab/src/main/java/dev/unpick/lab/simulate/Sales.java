package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What each sale of a {@link PayingShop} should pay, from the requests alone. */
final class Sales {
  /** An item gets a payment's terms. */
  record Edit(String principal, String item, Payment terms) {}

  /** It came after so many edits. */
  private record Sale(String item, String kind, int edits) {}

  private final List<Edit> edits = new ArrayList<>();
  private final List<Sale> sales = new ArrayList<>();
  private final Set<String> revoked = new HashSet<>();

  void add(Edit edit) {
    edits.add(edit);
  }

  /** Returns its number, from 1. */
  int sell(String item, String kind) {
    sales.add(new Sale(item, kind, edits.size()));
    return count();
  }

  int count() {
    return sales.size();
  }

  boolean isRevoked(String principal) {
    return revoked.contains(principal);
  }

  /** Revokes a principal, or reinstates it. */
  void turn(String principal) {
    if (!revoked.remove(principal)) {
      revoked.add(principal);
    }
  }

  /** By sale, what would be right after a {@link #turn}, where that differs. */
  Map<Integer, Optional<Payment>> changesIfTurned(String principal) {
    var changes = new TreeMap<Integer, Optional<Payment>>();
    turn(principal);
    IntStream.rangeClosed(1, count()).forEach(sale -> changes.put(sale, right(sale)));
    turn(principal);
    changes.entrySet().removeIf(it -> it.getValue().equals(right(it.getKey())));
    return changes;
  }

  Optional<Payment> right(int number) {
    Sale sale = sales.get(Math.abs(number) - 1);
    if (number < 0) {
      return right(-number).filter(_ -> sale.kind.equals(PayingShop.LABEL)).map(Payment::fee);
    }
    return edits.subList(0, sale.edits).reversed().stream()
        .filter(it -> it.item.equals(sale.item) && !isRevoked(it.principal))
        .findFirst()
        .map(Edit::terms)
        .filter(it -> it.cents() != 0)
        .map(it -> new Payment(number, it.payee(), it.currency(), it.cents()));
  }

  List<Payment> allRight() {
    return IntStream.rangeClosed(-count(), count())
        .filter(it -> it != 0)
        .mapToObj(this::right)
        .flatMap(Optional::stream)
        .toList();
  }
}
