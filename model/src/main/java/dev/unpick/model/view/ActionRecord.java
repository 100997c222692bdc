package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.history.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An action's provenance.
 *
 * @param via the principals and grants through which its principal got its authority
 * @param parent the action that called it, or whose outside effect it is the result of
 * @param first how it first ran; null if it exists only in a replay
 * @param repairs what each repair made of it, oldest first
 */
public record ActionRecord(
    ActionLabel action,
    int version,
    List<String> via,
    @Nullable ActionId parent,
    @Nullable Execution first,
    List<Repaired> repairs) {
  /**
   * One run.
   *
   * @param outcome done, rejected, failed or cancelled
   * @param answer its JSON answer, or why it was rejected or failed
   * @param writes {@code before} is the value that each replaced
   */
  public record Execution(
      String outcome,
      @Nullable JsonNode input,
      String answer,
      List<Read> reads,
      List<Change> writes,
      List<Sent> calls,
      List<Sent> outside) {}

  /** The fields that a run saw, or null for a row that it found absent. */
  public record Read(String table, String key, @Nullable ObjectNode fields, boolean cited) {}

  /** A call, named {@code service.handler}, or an outside effect, named by its kind. */
  public record Sent(String name, String reference, JsonNode payload) {}

  /**
   * A revision.
   *
   * @param decision keep, undo, replace, rerun, run or reconsider, if a decision is in force
   */
  public record Repaired(long repair, Status status, @Nullable String decision, Execution run) {}
}
