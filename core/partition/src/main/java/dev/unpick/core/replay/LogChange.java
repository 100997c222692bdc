package dev.unpick.core.replay;

import dev.unpick.model.history.Revised;
import dev.unpick.model.history.VerdictLog;
import java.util.List;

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

  boolean changesOnlyKeeps() {
    return isNone() || before.sum().withoutKeeps().equals(after.sum().withoutKeeps());
  }

  boolean retries() {
    return given.stream().anyMatch(entry -> entry.verdict().isRetry());
  }
}
