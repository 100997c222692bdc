package dev.unpick.node.http;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.replica.Groups;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a group's answers from those who are revoked. The check travels with the command, so it
 * costs no round trip, is as fresh as the answer, and needs no group but that one.
 */
public final class Vouched {
  private Vouched() {}

  /** The command runs either way, so one that changes anything must check its author itself. */
  public static CompletableFuture<Reply> ask(
      Groups groups, int group, Identity asker, Command command) {
    return groups
        .execute(group, List.of(new Command.Vouch(asker.caller()), command))
        .thenApply(
            replies ->
                replies.getFirst() instanceof Reply.Refused refusal ? refusal : replies.getLast());
  }
}
