package dev.unpick.oracle;

import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One action's handler as some release has it.
 *
 * @param byNumber see {@link Deployed#goesByNumber}
 */
record Code(
    World world,
    Deployed deployed,
    Subject subject,
    @Nullable Handler<?> handler,
    Oracle.Presence presence,
    boolean byNumber) {
  boolean isFact() {
    return handler != null && handler.isFact();
  }

  /** The same, if it is known whether the nodes had it. */
  Code assuming(Oracle.Presence either) {
    return presence == Oracle.Presence.EITHER
        ? new Code(world, deployed, subject, handler, either, byNumber)
        : this;
  }

  /** The same, as it was while the nodes had it, or had not. */
  Code once(Oracle.Presence then) {
    return handler == null ? this : new Code(world, deployed, subject, handler, then, byNumber);
  }

  /** Runs it on what some reads tell, and otherwise on the world as it is. */
  Run run(String input, List<Reads> earlier) {
    return subject.action().admit(execution(earlier).run(handler, input, null));
  }

  /** Makes a run again whose reads hold. Its verdict on its size stands. */
  Run repeat(Run standing) {
    return subject.action().admit(execution(List.of()).run(handler, standing.input(), standing));
  }

  private Execution execution(List<Reads> earlier) {
    deployed.beforeCode();
    return new Execution(
        new View(
            world,
            subject.partition(),
            earlier,
            subject.action().erased() ? subject.action() : null),
        subject,
        byNumber,
        kind -> deployed.declares(subject, handler, kind));
  }
}
