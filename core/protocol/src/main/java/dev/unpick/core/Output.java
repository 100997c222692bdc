package dev.unpick.core;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Reply;

/** Something that leaves a machine. */
public sealed interface Output {
  record Respond(long ticket, Reply reply) implements Output {}

  /** For the leader of a group, possibly this one. Best effort: the machine resends. */
  @SuppressWarnings("ArrayRecordComponent")
  record Send(int group, byte[] message) implements Output {}

  /** For a connector. What it learns comes back as an {@link OutboxCommand.Attempted}. */
  record Dispatch(Attempt attempt) implements Output {}

  /** A bundle from the coordinator, for a node that has sent it one. It may be lost. */
  @SuppressWarnings("ArrayRecordComponent")
  record ToNode(String node, byte[] bundle) implements Output {}
}
