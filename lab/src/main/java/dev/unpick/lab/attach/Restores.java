package dev.unpick.lab.attach;

import static java.util.stream.Collectors.joining;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.postgres.Programs;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Page;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores each side of a firm from a real backup, which lacks some bills that have been charged.
 * Nobody may be charged twice, a person must hear of each, and later bills must be charged.
 */
record Restores(Site site, Firm firm, Figures figures) {
  private static final int LOST_ORDERS = 3;

  void ofUnpick() throws Exception {
    Instant moment = Instant.now();
    firm.orderLate(LOST_ORDERS);
    site.restoreNodes(moment);
    site.await(
        "the lost bills",
        () -> firm.wrongInvoices() == 0 && asked("outcome-unknown").size() >= 2 * LOST_ORDERS);
    firm.orderLate(1);
    figures.error("out_of_pocket_after_restoring_unpick", firm.outOfPocket());
  }

  void ofTheDatabase() throws Exception {
    Server backup = site.primary().copy(site.folder.resolve("restored"));
    List<String> lost = firm.orderLate(LOST_ORDERS);
    site.restoreDatabase(backup);
    Programs.run(site.attachCommand("remove", Firm.SHOP));
    firm.attach();
    firm.orderLate(1);
    String listed = asked("wrong-row").stream().map(Decision::detail).collect(joining());
    figures
        .error("out_of_pocket_after_restoring_database", firm.outOfPocket())
        .error(
            "lost_bills_not_listed",
            lost.stream().filter(it -> !listed.contains("bills " + it + ")")).count());
  }

  private List<Decision> asked(String cause) {
    var all = new ArrayList<Decision>();
    for (DecisionGroup group : site.inspect().decisionGroups(DecisionFilter.OPEN)) {
      if (group.cause().equals(cause)) {
        var filter = new DecisionFilter(null, group.id(), null);
        Page.forEach(paging -> site.inspect().decisions(filter, paging), all::add);
      }
    }
    return all;
  }
}
