package dev.unpick.lab.load;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import java.util.concurrent.CompletableFuture;

/** Where tasks go: a running cluster, or the machines that load its history. */
@FunctionalInterface
public interface Gateway {
  /** Performs a task, retrying for as long as that makes sense. */
  CompletableFuture<Result> perform(Task task, String idempotencyKey);

  /** How a task ended. */
  sealed interface Result {}

  record Saved(ActionId action) implements Result {}

  /** With a retryable problem, the client gave up, and the write may or may not have been saved. */
  record Refused(Problem problem, String detail) implements Result {
    /** An attempt was cut off, and the next met a block, which says nothing of the first. */
    boolean isRevokedInDoubt() {
      return problem == Problem.UNAVAILABLE && detail.contains(" is revoked. The write may have");
    }
  }
}
