package dev.unpick.lab.apps.insurer;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.function.Consumer;

/** What a claims auditor asks: did each family get its benefits, and did each cent arrive once? */
final class Audit {
  private final AppRows rows;
  private final Consumer<String> broken;

  /** The plan's part of approved claims, by clinic and by employer. */
  private final Map<String, Long> planPays = new HashMap<>();

  Audit(AppRows rows, Consumer<String> broken) {
    this.rows = rows;
    this.broken = broken;
  }

  void run() {
    rows.all(Insurer.FAMILY).values().forEach(this::family);
    for (RowView fund : rows.all(Insurer.FUND).values()) {
      long balance = fund.get(Insurer.BALANCE);
      require(balance >= 0 && balance < Insurer.TOP_UP, fund, "is overdrawn or overfunded");
      require(
          total(Insurer.INVOICED, fund) - balance == planPays.getOrDefault(fund.key(), 0L),
          fund,
          "was not charged what its claims cost");
    }
    for (RowView clinic : rows.all(Insurer.CONTRACT).values()) {
      require(
          total(Insurer.REMITTED, clinic) + total(Insurer.DUE, clinic)
              == planPays.getOrDefault(clinic.key(), 0L),
          clinic,
          "is not paid what it has earned");
    }
    var paid = new HashSet<String>();
    for (RowView remittance : rows.all(Insurer.REMITTANCE).values()) {
      remittance
          .get(Insurer.ADVICE)
          .lines()
          .forEach(line -> require(paid.add(line), remittance, "pays a claim again"));
    }
  }

  private void family(RowView family) {
    String employer = family.get(Insurer.EMPLOYER);
    RowView cover = rows.row(Insurer.COVER, employer + "/" + family.key());
    boolean left = App.hasLeft(family.key());
    require(cover.exists() != left, family, "is enrolled otherwise than personnel says");
    long cost = 0;
    long spent = 0;
    long visits = 0;
    for (RowView claim : rows.under(Insurer.CLAIM, family.key()).values()) {
      String status = claim.get(Insurer.STATUS);
      require(status.equals(Insurer.NOT_COVERED) == left, claim, "is wrongly " + status);
      if (status.equals(Insurer.NO_VISITS)) {
        require(family.get(Insurer.VISITS_LEFT) == 0, claim, "was denied with visits left");
      } else if (status.equals(Insurer.APPROVED)) {
        RowView fee = rows.row(Insurer.FEE, claim.get(Insurer.PROCEDURE));
        String clinic = claim.get(Insurer.CLINIC);
        long price = claim.get(Insurer.FAMILY_PAYS) + claim.get(Insurer.PLAN_PAYS);
        long percent = rows.row(Insurer.CONTRACT, clinic).get(Insurer.PERCENT);
        require(price == fee.get(Insurer.LIST_PRICE) * percent / 100, claim, "is off contract");
        planPays.merge(clinic, claim.get(Insurer.PLAN_PAYS), Long::sum);
        planPays.merge(employer, claim.get(Insurer.PLAN_PAYS), Long::sum);
        cost += price;
        spent += claim.get(Insurer.FAMILY_PAYS);
        visits += fee.get(Insurer.THERAPY) ? 1 : 0;
      }
    }
    require(
        visits <= App.VISITS && family.get(Insurer.VISITS_LEFT) == App.VISITS - visits,
        family,
        "has a wrong count of visits");
    require(family.get(Insurer.SPENT) == spent, family, "has a wrong total");
    if (cover.exists()) {
      RowView plan = rows.row(Insurer.PLAN, cover.get(Insurer.TIER));
      long deductible = Math.min(cost, plan.get(Insurer.DEDUCTIBLE));
      long promised =
          Math.min(
              plan.get(Insurer.CEILING),
              deductible + (cost - deductible) * plan.get(Insurer.COINSURANCE) / 100);
      // Each claim rounds its coinsurance down by less than a cent.
      int claims = rows.under(Insurer.CLAIM, family.key()).size();
      require(
          spent <= promised && spent >= promised - claims,
          family,
          "paid " + spent + ", and its plan says " + promised);
    }
  }

  private long total(Field<Long> amount, RowView owner) {
    return rows.under(amount.table(), owner.key()).values().stream()
        .mapToLong(row -> row.get(amount))
        .sum();
  }

  private void require(boolean holds, RowView row, String otherwise) {
    if (!holds) {
      broken.accept(row.key() + " " + otherwise);
    }
  }
}
