package dev.unpick.core.replay;

import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one repair does to one action's log of verdicts.
 *
 * @param given by this repair
 */
record LogChange(List<VerdictLog.Entry> given, VerdictLog before, VerdictLog after) {
  static LogChange of(Revised stored, List<VerdictLog.Entry> given, String service) {
    VerdictLog before = stored.verdicts();
    return new LogChange(given, before, before.plus(given, service, stored.action()));
  }

  boolean isNone() {
    return before.equals(after);
  }

  boolean retries() {
    return given.stream().anyMatch(entry -> entry.verdict().isRetry());
  }

  /** The repairs whose verdict to run the action again this one ends. */
  Set<Long> endedReruns() {
    return given.isEmpty()
        ? Set.of()
        : before
            .beyond(after)
            .filter(
                entry ->
                    entry.verdict().lasts() && entry.verdict().choice() != Ruling.Choice.ANSWERED)
            .map(VerdictLog.Entry::repair)
            .collect(Collectors.toSet());
  }

  /** The repairs whose verdict it puts in force again. */
  Set<Long> restored() {
    return given.isEmpty()
        ? Set.of()
        : after
            .beyond(before)
            .filter(entry -> !given.contains(entry))
            .map(VerdictLog.Entry::repair)
            .collect(Collectors.toSet());
  }

  /** Whether it undoes the action, or has it run again. */
  boolean doesMoreThanKeep() {
    return !given.isEmpty()
        && after.beyond(before).anyMatch(entry -> entry.verdict().choice() != Ruling.Choice.KEEP);
  }

  /** Whether this very repair gives it an input. One that only comes back was for other reads. */
  boolean givesInput() {
    return !newInputs().isEmpty();
  }

  List<VerdictLog.Entry> newInputs() {
    return after.inForce().stream()
        .filter(entry -> entry.verdict().lasts() && !entry.verdict().input().isEmpty())
        .filter(given::contains)
        .toList();
  }

  /** Whether another repair has since kept a question, which only a redo can give with an input. */
  boolean isKeptAfter(VerdictLog.Entry input) {
    return after.inForce().stream()
        .dropWhile(entry -> !entry.equals(input))
        .anyMatch(
            entry ->
                entry.repair() != input.repair() && entry.verdict().choice() == Ruling.Choice.KEEP);
  }
}
