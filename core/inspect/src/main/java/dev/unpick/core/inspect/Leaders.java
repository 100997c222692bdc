package dev.unpick.core.inspect;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import java.util.List;

/** The way to every group's leader. */
@FunctionalInterface
public interface Leaders {
  /**
   * Sends the commands side by side, and waits for all of them. A group that cannot be reached is a
   * refusal in its place, never an exception.
   */
  List<Reply> ask(List<Ask> asks);

  record Ask(int group, Command command) {}
}
