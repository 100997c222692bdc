package dev.unpick.core.coordinator;

import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Gives a repair its place among those that are approved. */
record ApprovalQueue(RepairStore repairStore) {
  void add(Repair plan) {
    plan.approval = ++repairStore.amend().lastApproval;
    // A fleet's answers can be thousands of repairs, and must not keep a revocation waiting.
    if (OrderConflicts.onlyRevokes(plan)) {
      passAnswers(plan);
    }
  }

  /** Those that it takes back go with it, and first. */
  private void passAnswers(Repair revocation) {
    Set<Long> recalled =
        revocation.rulingsOf(Ruling.Recall.class).stream()
            .map(Ruling.Recall::repair)
            .collect(Collectors.toSet());
    List<Repair> answers =
        repairStore.approved().reversed().stream()
            .takeWhile(
                it ->
                    it.phase() == Phase.QUEUED
                        && OrderConflicts.onlyAnswers(it)
                        && !OrderConflicts.goesAlone(it))
            .toList();
    List<Repair> own = answers.stream().filter(it -> recalled.contains(it.id)).toList();
    List<Repair> others = answers.stream().filter(it -> !recalled.contains(it.id)).toList();
    if (others.isEmpty() || new OrderConflicts(repairStore.verdicts()).shareAnAction(own, others)) {
      return;
    }
    if (own.isEmpty()) {
      revocation.approval = others.getLast().approval;
      return;
    }
    for (List<Repair> part : List.of(own.reversed(), List.of(revocation), others.reversed())) {
      part.forEach(each -> each.approval = ++repairStore.amend().lastApproval);
    }
    answers.forEach(repairStore::save);
  }
}
