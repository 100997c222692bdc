package dev.unpick.core.partition;

import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import java.util.stream.Stream;

/**
 * A leader that was replaced unnoticed can give an action the position that its successor gives
 * another. If a resume keeps the first and loses the second, only what they sent tells them apart.
 */
public final class Namesakes {
  private Namesakes() {}

  /** Of a call or a posting that has run. It is 0 if that was withdrawn first. */
  public static long digestOf(Action received) {
    return received.run().isCancelled() ? 0 : Hashes.of(0, received.run().input());
  }

  /**
   * Whether an action is one of such a leader's last, and has not sent what is said to come from
   * it.
   */
  public static boolean isOne(LastLoss loss, Action sender, long digest) {
    return digest != 0
        && loss.mayBeStray(sender.position().clock())
        && Stream.concat(
                sender.run().calls().stream().map(Call::input),
                sender.run().effects().stream().map(Run.Effect::payload))
            .noneMatch(input -> Hashes.of(0, input) == digest);
  }

  /** A lost repair may also have changed what was sent, so this is no proof. */
  public static Ruling.Verdict ask(ActionId received, ActionId sender) {
    return Ruling.Verdict.ask(
        received,
        ("Its sender may be lost, since %s now stands at that position and sends something else."
                + " Also check that what that action sends has arrived")
            .formatted(sender));
  }
}
