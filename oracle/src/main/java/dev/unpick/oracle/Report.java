package dev.unpick.oracle;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;

/**
 * What the {@link Oracle} found. The first eight counts are errors.
 *
 * @param wrongCells stored cells that differ from the replay's
 * @param changedOutsideClosure wrong cells that no action of the closure wrote, and revisions of
 *     actions whose input, verdict, reads and results had not changed
 * @param needlessDecisions actions that await a decision although they can be replayed
 * @param missingDecisions actions that should await a decision and do not
 * @param unlistedEffects affected actions that no repair lists, and their changed outside effects
 * @param wrongStatuses listed actions with the wrong status, cause or verdict, or listed twice
 * @param wrongRecords actions whose recorded reads, results, before-images or serials are wrong
 * @param brokenCalls calls that were lost, ran twice or ran out of order
 * @param actions how many were replayed
 * @param changedActions how many repairs have revised
 * @param decisions how many rightly await a decision
 * @param exempt how many more were taken as the engine has them
 * @param exemptByRepair how many of those each repair has revised
 * @param examples the first few errors, in serial order
 */
public record Report(
    long wrongCells,
    long changedOutsideClosure,
    long needlessDecisions,
    long missingDecisions,
    long unlistedEffects,
    long wrongStatuses,
    long wrongRecords,
    long brokenCalls,
    long actions,
    long changedActions,
    long decisions,
    Map<Oracle.Exemption, Long> exempt,
    Map<Long, Long> exemptByRepair,
    List<String> examples) {
  public long errors() {
    return wrongCells
        + changedOutsideClosure
        + needlessDecisions
        + missingDecisions
        + unlistedEffects
        + wrongStatuses
        + wrongRecords
        + brokenCalls;
  }

  @JsonIgnore
  public boolean isClean() {
    return errors() == 0;
  }
}
