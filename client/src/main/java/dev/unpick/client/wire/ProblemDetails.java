package dev.unpick.client.wire;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.model.ActionId;
import dev.unpick.model.Enums;
import dev.unpick.model.api.Partial;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refusal as RFC 9457 has it.
 *
 * @param action set if the refusal was recorded
 * @param partial set if a listing lacks only the groups that are silent
 * @param receipt set if there is an action
 * @param stale which receipts are, if that is the problem
 * @param didNothing set if a write is unavailable, and this attempt can never take effect
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ProblemDetails(
    String type,
    String title,
    int status,
    String detail,
    boolean retryable,
    @Nullable ActionId action,
    @Nullable Partial partial,
    @Nullable String receipt,
    @Nullable List<Reply.Stale> stale,
    @Nullable Boolean didNothing) {
  public static final String MEDIA_TYPE = "application/problem+json";

  private static final Map<String, Problem> BY_TYPE =
      Arrays.stream(Problem.values()).collect(toMap(problem -> type(problem), problem -> problem));

  public static ProblemDetails of(Reply.Refused refusal) {
    Problem problem = refusal.problem();
    String title = problem.name().charAt(0) + slug(problem).substring(1).replace('-', ' ');
    return new ProblemDetails(
        type(problem),
        title,
        problem.httpStatus(),
        refusal.detail(),
        problem.retryable(),
        refusal.action(),
        refusal.partial(),
        refusal.receipt(),
        refusal.stale(),
        refusal.didNothing());
  }

  /** A type from a later release is known only by whether it may be retried. */
  public Reply.Refused toRefusal() {
    Problem problem =
        BY_TYPE.getOrDefault(type, retryable ? Problem.UNAVAILABLE : Problem.BAD_REQUEST);
    return new Reply.Refused(problem, detail, action, partial, receipt, stale, didNothing);
  }

  public static String slug(Problem problem) {
    return Enums.word(problem);
  }

  private static String type(Problem problem) {
    return "urn:unpick:problem:" + slug(problem);
  }
}
