package dev.unpick.model.api;

import org.jspecify.annotations.Nullable;

/** Asks any group about the last restore. Answered with {@link Reply.Restored}. */
public sealed interface RestoreCommand extends Command {
  /** With a page of the effects that may have left. */
  record ShowRestore(@Nullable EffectId after, int limit) implements RestoreCommand {}

  /** Ends the hold on outside effects. */
  record ReleaseRestore() implements RestoreCommand {}
}
