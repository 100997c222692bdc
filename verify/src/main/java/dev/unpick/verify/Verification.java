package dev.unpick.verify;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the verification of one repair has found. Its own times are in ISO 8601.
 *
 * @param orders those that shaped the repair
 * @param asOf the moment of the state that was checked
 * @param historyFrom where the replay started. Null if at the cluster's first action
 * @param startingRowsAsOf the moment of the copy from which the rows at that point were derived
 * @param actions the repair's, by the status that it gave them
 * @param effects the outside effects that it changed, by their status
 * @param gaps why it is not wholly verified
 * @param trusted what was not checked, and that the checks rest on
 * @param untraced the tables of attached databases whose readers are not known. Null in a report of
 *     release 0.6.0 or before
 * @param examples the first few errors
 */
public record Verification(
    long repair,
    Result result,
    List<RepairView.Order> orders,
    String asOf,
    @Nullable String historyFrom,
    @Nullable String startingRowsAsOf,
    long replayedActions,
    long replayedRepairs,
    Map<Status, Long> actions,
    Map<Status, Long> effects,
    List<Check> checks,
    List<String> gaps,
    List<String> trusted,
    @Nullable List<String> untraced,
    List<String> examples) {

  /** The sum of it. */
  public enum Result {
    VERIFIED,
    /** No error was found, but there are gaps. */
    INCOMPLETE,
    WRONG;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One claim, and how often it does not hold. */
  public record Check(String name, String claim, long errors) {}
}
