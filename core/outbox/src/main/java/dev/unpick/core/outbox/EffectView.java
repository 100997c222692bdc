package dev.unpick.core.outbox;

import dev.unpick.model.Hashes;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.history.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outside effect as listings show it.
 *
 * @param repair the repair that the status belongs to; 0 for a live effect that no repair changed
 * @param sent the payload that reached the receiver, or may have, and is wrong or in doubt
 * @param right the payload that should stand, or null if nothing should
 * @param note what it waits for, or what the receiver said
 * @param steps the step that a person is asked about and what follows it, or else empty
 * @param cause set while it waits for a person
 * @param resolutions what a person may now say about it
 * @param linkedTo the effect that had held what this one takes back, if that is another
 * @param maybeTold what the recipient believes if a correction that is in doubt has arrived
 */
public record EffectView(
    EffectId id,
    long repair,
    String kind,
    String reference,
    Status status,
    @Nullable String sent,
    @Nullable String right,
    String note,
    String steps,
    @Nullable Cause cause,
    List<Resolution> resolutions,
    List<Decision> decisions,
    @Nullable EffectId linkedTo,
    @Nullable String maybeTold) {
  /** A hash of what a person is asked. It differs for each new question about the same effect. */
  public long seen() {
    return Hashes.of(decisions.size(), cause + " " + sent + " " + right + " " + steps);
  }

  /** What a person said about an effect. */
  public record Decision(
      Resolution resolution,
      String principal,
      String reason,
      String idempotencyKey,
      long atMicros) {
    static Decision of(Resolution word, Control.Author author, long atMicros) {
      return new Decision(
          word, author.principal(), author.reason(), author.idempotencyKey(), atMicros);
    }
  }
}
