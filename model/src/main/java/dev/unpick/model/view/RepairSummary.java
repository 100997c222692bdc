package dev.unpick.model.view;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import java.util.List;
import java.util.Map;

/**
 * A plan or a repair at a glance. Counts include drafts.
 *
 * @param repair without its verdicts, which are only counted
 * @param services those that it affects, in the cluster's order
 * @param flows how the damage travels between services
 * @param outsideCount how many outside effects it sends or compensates: what an approval limits
 * @param relapses how many actions in doubt go back to a value that had been put right
 * @param withoutExamples the partitions that did not answer when asked for examples
 */
public record RepairSummary(
    RepairView repair,
    int verdicts,
    Tally.Actions actions,
    long published,
    long outsideCount,
    long wouldSucceed,
    long relapses,
    List<Impact> services,
    List<Flow> flows,
    List<String> withoutExamples)
    implements AuditLine {
  /**
   * One service's part.
   *
   * @param published how many of its actions are history
   * @param outside by kind of effect
   */
  public record Impact(
      String service,
      Tally.Actions actions,
      long published,
      Map<String, Tally.Actions> handlers,
      Map<String, Tally.Outside> outside,
      List<AffectedAction> examples) {}

  /** The amendments and notices that one service sent to another. */
  public record Flow(String from, String to, long messages) {}
}
