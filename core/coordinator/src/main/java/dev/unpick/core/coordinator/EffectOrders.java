package dev.unpick.core.coordinator;

import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import java.util.List;

/**
 * The coordinator's part in the orders about outside effects, which the partitions carry out. A
 * node asks here first, and goes on only if the order is admitted.
 */
record EffectOrders(
    FirstAnswers answers, Endorsements endorsements, StandingOrders standing, AuditTrail trail) {
  /** A retry of an order about a group can be about other effects, so each has its own answer. */
  Reply endorse(Command.Endorse order, long now) {
    answers.requireUnrefused(order.author());
    var _ =
        answers.once(
            "endorse " + order.subject() + " ",
            order.author(),
            "",
            () -> {
              if (endorsements.submit(order, now) instanceof Reply.Refused refused) {
                throw new Refusal(refused);
              }
              return 0;
            });
    return new Reply.Accepted();
  }

  /** A release is admitted by its entry. The other entries tell of what has happened already. */
  Reply record(AuditCommand.Note note, long now) {
    answers.requireUnrefused(note.author());
    long number =
        note.action().equals("release")
            ? answers.once("release ", note.author(), note, () -> standing.record(note, now))
            : standing.record(note, now);
    return new Reply.Audit(List.of(trail.entry(number)));
  }
}
