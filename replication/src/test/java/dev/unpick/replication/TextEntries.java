package dev.unpick.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.CompletableFuture;

/** Proposes texts as a log's entries. */
public final class TextEntries {
  private TextEntries() {}

  /** Completes with whether the entry committed, and applies it first if so. */
  public static CompletableFuture<Boolean> propose(
      ReplicatedLog log, long term, String entry, Runnable apply) {
    var outcome = new CompletableFuture<Boolean>();
    log.propose(
        term,
        entry.getBytes(UTF_8),
        new ReplicatedLog.Proposal() {
          @Override
          public void committed(long index) {
            apply.run();
            outcome.complete(true);
          }

          @Override
          public void failed(String reason) {
            outcome.complete(false);
          }
        });
    return outcome;
  }
}
