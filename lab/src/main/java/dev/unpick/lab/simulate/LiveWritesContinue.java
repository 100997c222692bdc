package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.http.Exchange;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Promise 5. A sound request is refused only for a reason that holds: a repair is being applied,
 * its principal is revoked, what it cites may be stale, its handler comes with a deployment, or it
 * may repeat a lost request of an erased key.
 */
final class LiveWritesContinue implements Checker {
  /** How long a partition may take to hear that a repair is over, faults included. */
  private static final long STALE_NEWS_MICROS = 10_000_000;

  private final Repairs repairs;
  private final Losses losses;
  private final Catalog firstRelease;

  /** Whether a revocation may name a principal that no repair shows, being lost or only saved. */
  private final Predicate<String> isNamedUnrecorded;

  LiveWritesContinue(
      Repairs repairs, Catalog firstRelease, Predicate<String> isNamedUnrecorded, Losses losses) {
    this.losses = losses;
    this.isNamedUnrecorded = isNamedUnrecorded;
    this.firstRelease = firstRelease;
    this.repairs = repairs;
  }

  @Override
  public void answered(Exchange exchange) {
    if (exchange.reply() instanceof Reply.Refused refusal) {
      require(isJustified(refusal, exchange), () -> "Refused for no reason: " + exchange);
    }
  }

  private boolean isJustified(Reply.Refused refusal, Exchange exchange) {
    if (!(exchange.command() instanceof Command.Write write)) {
      return refusal.problem() == Problem.UNAVAILABLE;
    }
    return switch (refusal.problem()) {
      case UNAVAILABLE -> true;
      case REJECTED, HANDLER_FAILED -> refusal.action() != null;
      case UNDER_REPAIR -> wasApplyingSince(exchange.sentAt() - STALE_NEWS_MICROS);
      case STALE_RECEIPT ->
          !write.receipts().isEmpty()
              && (isAnythingFinal()
                  || citesOld(write, exchange)
                  || write.receipts().stream()
                      .anyMatch(it -> losses.span(it.partition(), it.clock())));
      case REVOKED ->
          write.caller().isAmong(isNamedUnrecorded)
              || repairs.views().stream()
                  .anyMatch(view -> RevokedAgentsAreBlocked.names(view, write.caller()));
      // OnlyNamedKeysAreErased checks the key, the loss and the day.
      case FORBIDDEN -> losses.any() && refusal.detail().contains("has been erased");
      case NOT_FOUND ->
          write instanceof Command.Invoke invoke
              && firstRelease.ofPartition(exchange.partition()).latest(invoke.handler()) == null;
      default -> false;
    };
  }

  /** No draft is final, and so no receipt wrong for good, until its repair is applied. */
  private boolean isAnythingFinal() {
    return repairs.all().stream().anyMatch(repair -> repair.appliedAt != Repairs.NEVER);
  }

  private boolean wasApplyingSince(long time) {
    return repairs.all().stream()
        .anyMatch(repair -> repair.appliedAt != Repairs.NEVER && repair.doneAt >= time);
  }

  private static boolean citesOld(Command.Write write, Exchange exchange) {
    long oldest = exchange.sentAt() - TimeUnit.MICROSECONDS.convert(Limits.RECEIPT_LIFETIME);
    return write.receipts().stream().anyMatch(receipt -> receipt.clock() < oldest);
  }
}
