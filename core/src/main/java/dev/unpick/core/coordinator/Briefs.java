package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.Json;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.history.VerdictLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Tells partitions of one repair's rulings, a bounded part at a time. */
final class Briefs {
  /** A brief ends with the ruling that takes it past either, or with a page of amendments. */
  private static final int ENOUGH_VERDICTS = 10_000;

  private static final int ENOUGH_CHARS = 1024 * 1024;
  private static final Selector EVERYTHING = new Selector(null, null, null);

  private static final String UNCOVERED = "[]";

  private final Repair repair;
  private final Docket docket;
  private final Map<Integer, Directive.Brief> latest = new HashMap<>();

  Briefs(Repair repair, Docket docket) {
    this.repair = repair;
    this.docket = docket;
  }

  /** The next rulings for a partition that has some. */
  Directive.Brief after(int partition, int from) {
    Directive.Brief last = latest.get(partition);
    if (last == null || last.first() != from) {
      last = make(partition, from);
      latest.put(partition, last);
    }
    return last;
  }

  private Directive.Brief make(int partition, int from) {
    RevocationDelta delta = docket.deltaOf(repair);
    Revocations after = docket.revocations().current().with(delta.after());
    var own = new ArrayList<VerdictLog.Entry>();
    int end = from;
    long chars = 0;
    for (int count = 0;
        end < repair.rulings.size() && count < ENOUGH_VERDICTS && chars < ENOUGH_CHARS;
        end++) {
      for (VerdictLog.Entry entry : entries(end, after)) {
        count++;
        chars += entry.verdict().input().length();
        if (entry.verdict().action().partition() == partition) {
          own.add(entry);
        }
      }
      count = repair.rulings.get(end) instanceof Ruling.Amend ? ENOUGH_VERDICTS : count;
    }
    return new Directive.Brief(
        repair.id,
        from,
        end,
        delta.after().stream().map(PrincipalState::principal).toList(),
        delta.after().stream().flatMap(state -> state.revocations().stream()).toList(),
        delta.changed(),
        own,
        List.copyOf(repair.rulingsOf(Ruling.OnHandler.class)),
        List.copyOf(repair.voids));
  }

  /** An order on a plan may be published after its author's revocation, which then covers it. */
  private List<VerdictLog.Entry> entries(int index, Revocations after) {
    List<VerdictLog.Entry> given =
        docket.verdicts().at(repair, index, order -> covering(order, after));
    Authority author = repair.rulings.get(index).verdicts() == 0 ? null : repair.authorityOf(index);
    if (author == null || covering(author, after).equals(UNCOVERED)) {
      return given;
    }
    var review = new Ruling.Recall(repair.id, index, index + 1, Ruling.Choice.REVIEW);
    var all = new ArrayList<>(given);
    all.addAll(docket.verdicts().recalled(review, order -> covering(order, after)));
    return all;
  }

  /** The selectors of the revocations that cover an order, as JSON. */
  private String covering(Authority order, Revocations revocations) {
    var selectors = new ArrayList<Selector>();
    for (String name : order.names()) {
      for (PrincipalState.InForce each : revocations.of(name).inForce()) {
        Ruling.Revoke revocation = each.revocation();
        if (revocation.spans(order.atMicros()) && !isAfterUnblocking(order, each)) {
          selectors.add(Objects.requireNonNullElse(revocation.only(), EVERYTHING));
        }
      }
    }
    return Json.write(selectors);
  }

  /** A principal gives no order while it is blocked, so any after a revocation's came later. */
  private boolean isAfterUnblocking(Authority order, PrincipalState.InForce revocation) {
    if (revocation.revocation().lastClock() == null) {
      return false;
    }
    Repair maker = docket.find(revocation.repair());
    return maker == null || maker.createdMicros < order.atMicros();
  }
}
