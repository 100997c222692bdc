package dev.unpick.core.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.exec.Program;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** Tells the repeat of a request from another request under the same idempotency key. */
final class Repeats {
  private static final int DIGEST_BYTES = 18;

  private static final int ERASED_SEARCHED = 1024;

  private Repeats() {}

  /**
   * The record has the say. Its hash of the request is short, and counts only for the input of a
   * failure that was too large to keep.
   *
   * @param task null if the request could not run now
   */
  static boolean isRepeat(Action first, Intake.Arrival arrival, Runner.@Nullable Task task) {
    String recorded = first.run().input();
    if (!first.handler().equals(arrival.handler())) {
      return false;
    }
    if (isSame(recorded, arrival.input()) || (task != null && isSame(recorded, task.input()))) {
      return true;
    }
    var earlier = (Origin.Request) first.origin();
    return earlier.digest().isEmpty()
        ? recorded.isEmpty() && earlier.fingerprint() == arrival.origin().fingerprint()
        : earlier.digest().equals(arrival.origin().digest());
  }

  /** The first request under a principal's key, after a clock value. */
  static @Nullable Action first(History history, String principal, String key, long afterClock) {
    return history.findLive(
        Terms.idempotency(principal, key), afterClock, action -> isUnder(action, principal, key));
  }

  /**
   * The erased action that a request repeats, though its idempotency key may have left the index.
   * To run it would bring the key back. Null also if the key has been used again.
   */
  static @Nullable Action erased(Parts parts, Intake.Arrival arrival, Runner.Task task) {
    if (!parts.erased().hides(task.key(), Position.START)
        || !parts.rows().under(task.key(), Quota.page(1), _ -> {})) {
      return null;
    }
    var terms = new LinkedHashSet<Long>();
    if (task.program() instanceof Program.Edit edit) {
      terms.add(
          Terms.row(
              new RowRef(
                  edit.release().ofPartition(parts.id()).tableNumberOrThrow(edit.table().name()),
                  edit.key())));
    } else {
      terms.addAll(Terms.ofKey(task.key(), parts.schema()));
    }
    Origin.Request request = arrival.origin();
    for (long term : terms) {
      Position at = Position.START;
      for (int left = ERASED_SEARCHED;
          left > 0
              && (at = parts.history().next(term, Cells.ALL >>> 1, at)) != null
              && parts.erased().hides(task.key(), at);
          left--) {
        Action earlier = parts.history().live(at);
        if (earlier != null
            && isUnder(earlier, request.principal(), request.idempotencyKey())
            && isRepeat(earlier, arrival, task)) {
          return earlier;
        }
      }
    }
    return null;
  }

  private static boolean isUnder(Action action, String principal, String key) {
    return action.origin() instanceof Origin.Request earlier
        && earlier.idempotencyKey().equals(key)
        && earlier.principal().equals(principal);
  }

  static String digest(String input) {
    try {
      byte[] whole =
          MessageDigest.getInstance("SHA-256").digest(Json.escapeSurrogates(input).getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(Arrays.copyOf(whole, DIGEST_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  /**
   * A model that retries writes its input afresh. If that were refused, it would take a new key.
   */
  private static boolean isSame(String recorded, String input) {
    return recorded.equals(input)
        || (!recorded.isEmpty() && Json.canonical(recorded).equals(Json.canonical(input)));
  }
}
