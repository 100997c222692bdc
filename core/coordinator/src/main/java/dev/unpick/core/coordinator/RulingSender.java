package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Losses;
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
import java.util.Set;
import java.util.stream.Stream;

/** Tells partitions of one repair's rulings, a bounded part at a time. */
final class RulingSender {
  /** A brief ends with the ruling that takes it past either, or with a page of amendments. */
  private static final int ENOUGH_VERDICTS = 10_000;

  private static final int ENOUGH_CHARS = 1024 * 1024;
  private static final Selector EVERYTHING = new Selector(null, null, null);

  private static final String UNCOVERED = "[]";

  private final Repair repair;
  private final List<Repair> redone;
  private final RepairStore repairStore;
  private final Losses losses;
  private final Map<Integer, Directive.Brief> latest = new HashMap<>();

  RulingSender(Repair repair, RepairStore repairStore) {
    this.repair = repair;
    this.repairStore = repairStore;
    losses = new Losses(repair.redo == null ? Map.of() : repair.redo.losses());
    redone =
        repair.redo == null
            ? List.of()
            : repair.redo.repairs().stream()
                .map(id -> Objects.requireNonNull(repairStore.find(id)))
                .toList();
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
    RevocationDelta delta = repairStore.deltaOf(repair);
    Revocations after = repairStore.revocations().current().with(delta.after());
    var own = new ArrayList<VerdictLog.Entry>();
    // A brief has the verdicts of one repair.
    Repair source = repair;
    int first = repair.briefed() - repair.rulings.size();
    for (int index = 0, next = 0; index < redone.size() && next <= from; index++) {
      if (from < next + redone.get(index).rulings.size()) {
        source = redone.get(index);
        first = next;
      }
      next += redone.get(index).rulings.size();
    }
    int end = Math.max(from, first);
    long chars = 0;
    for (int count = 0;
        end - first < source.rulings.size() && count < ENOUGH_VERDICTS && chars < ENOUGH_CHARS;
        end++) {
      for (VerdictLog.Entry entry : entries(source, end - first, after)) {
        count++;
        chars += entry.verdict().chars();
        if (entry.verdict().action().partition() == partition) {
          own.add(entry);
        }
      }
      count = source.rulings.get(end - first) instanceof Ruling.Amend ? ENOUGH_VERDICTS : count;
    }
    return new Directive.Brief(
        repair.id,
        from,
        end,
        delta.after().stream().map(PrincipalState::principal).toList(),
        delta.after().stream()
            .flatMap(state -> state.revocations().stream())
            .map(each -> each.in(Set.of(partition)))
            .toList(),
        Stream.concat(delta.changed().stream(), redoneRevocations())
            .map(each -> each.in(Set.of(partition)))
            .toList(),
        own,
        repair.patches(),
        repair.redo == null
            ? null
            : new Directive.Redo(
                repair.redo.fromEpoch(),
                withRedone().map(each -> new Directive.Redone(each.id, unlogged(each))).toList(),
                repairStore.revocations().patchings().stream()
                    .filter(it -> !it.rulings().isEmpty())
                    .toList(),
                source.id,
                losses),
        relapsesIn(partition),
        withheld(),
        repair.kind == Repair.Kind.TAKE_BACK ? repair.payer : null);
  }

  private List<Ruling> relapsesIn(int partition) {
    return withRedone()
        .flatMap(each -> each.rulings.stream())
        .filter(it -> it instanceof Ruling.Relapses held && held.partitions().contains(partition))
        .toList();
  }

  /** One that release 0.6.0 has given its turn has no list. */
  private List<Long> withheld() {
    return Objects.requireNonNullElseGet(
        repair.withheldBefore, new Relapses(repairStore)::withheld);
  }

  private Stream<Repair> withRedone() {
    return Stream.concat(redone.stream(), Stream.of(repair));
  }

  /** The patches of releases up to 0.6.0 are not in the revocation log, and come first. */
  private static List<Ruling> unlogged(Repair repair) {
    return repair.pendingVersion == 0 ? repair.patches() : List.of();
  }

  /** Ranges that cover all the revocations which the redone repairs added or ended. */
  private Stream<Ruling.Revoke> redoneRevocations() {
    Stream<String> unrecorded =
        repair.redo == null ? Stream.empty() : repair.redo.principals().stream();
    return Stream.concat(
            unrecorded.map(RulingSender::allOf),
            redone.stream()
                .flatMap(each -> each.rulingsOf(Ruling.OnPrincipal.class).stream())
                .map(each -> each instanceof Ruling.Revoke range ? range : allOf(each.principal())))
        .distinct();
  }

  private static Ruling.Revoke allOf(String principal) {
    return new Ruling.Revoke(principal, 0, Long.MAX_VALUE);
  }

  /** An order on a plan may be published after its author's revocation, which then covers it. */
  private List<VerdictLog.Entry> entries(Repair source, int index, Revocations after) {
    List<VerdictLog.Entry> given =
        repairStore.verdicts().at(source, index, order -> covering(order, after));
    Authority author = source.rulings.get(index).verdicts() == 0 ? null : source.authorityOf(index);
    if (author == null || covering(author, after).equals(UNCOVERED)) {
      return given;
    }
    var review = new Ruling.Recall(source.id, index, index + 1, Ruling.Choice.REVIEW, true);
    var all = new ArrayList<>(given);
    all.addAll(repairStore.verdicts().recalled(review, order -> covering(order, after)));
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
  private static boolean isAfterUnblocking(Authority order, PrincipalState.InForce revocation) {
    return revocation.revocation().lastClock() != null && revocation.repair() <= order.lastRepair();
  }
}
