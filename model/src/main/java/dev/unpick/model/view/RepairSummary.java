package dev.unpick.model.view;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.attach.Attached;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A plan or a repair at a glance. Counts include drafts.
 *
 * @param repair without its verdicts, which are only counted
 * @param services those that it affects, in the cluster's order
 * @param flows how the damage travels between services
 * @param outsideCount how many outside effects it sends or compensates: what an approval limits
 * @param relapses how many actions in doubt go back to a value that had been put right
 * @param withoutExamples the partitions that did not answer when asked for examples, or for what
 *     has been decided since
 * @param kept as in {@code actions}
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
    List<String> withoutExamples,
    @Nullable Long kept)
    implements AuditLine {

  @Override
  public Long kept() {
    return kept == null ? 0 : kept; // Earlier exports lack it.
  }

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
      List<AffectedAction> examples) {
    /** What the repair cannot see in this service. Null unless it is an attached database. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public @Nullable String blindSpot() {
      return outside.containsKey(Attached.EFFECT)
          ? (service
              + " is an attached database. Its rows change as the compensations are carried out."
              + " Beyond its rules, its reads are unknown: work that only read a wrong value is not"
              + " found.")
          : null;
    }
  }

  /** The amendments and notices that one service sent to another. */
  public record Flow(String from, String to, long messages) {}
}
