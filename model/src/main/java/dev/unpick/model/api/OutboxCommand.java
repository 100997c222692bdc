package dev.unpick.model.api;

/** A command to a partition's outbox. Answered with {@link Reply.Accepted}. */
public sealed interface OutboxCommand extends Command {
  /** What a connector learned from an {@link Attempt}. */
  record Attempted(String key) implements OutboxCommand {}
}
