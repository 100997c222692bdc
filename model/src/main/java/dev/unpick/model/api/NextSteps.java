package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Enums;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a repair needs, and what can be ordered about it now. Clients only show it.
 *
 * @param orders those that the coordinator would take, and that would do something
 * @param need why its outside effects wait, in sentences. Null unless it needs approval
 * @param approvals where its approvers stand, in sentences. Null unless it awaits a second one
 * @param stopOrdered whether one operator has ordered a stop that takes two
 * @param toApprove the part of its total that has not been let go
 * @param outsideLimit the limit that an approval gets by default
 * @param moneyLimit the sums to name, if it is past its limit in money. Otherwise it is empty
 * @param revoked those of its principals that can be reinstated
 * @param blocked those that can be unblocked
 */
public record NextSteps(
    List<Verb> orders,
    @Nullable String need,
    @Nullable String approvals,
    boolean stopOrdered,
    RepairView.Total toApprove,
    long outsideLimit,
    Map<String, BigDecimal> moneyLimit,
    List<String> revoked,
    List<String> blocked) {
  /** For a repair in an export of an earlier release. */
  public static final NextSteps NONE =
      new NextSteps(
          List.of(), null, null, false, RepairView.Total.NONE, 0, Map.of(), List.of(), List.of());

  /** An order about one repair. */
  public enum Verb {
    APPLY,
    DISCARD,
    STOP,
    REOPEN;

    @JsonValue
    @Override
    public String toString() {
      return Enums.word(this);
    }
  }
}
