package dev.unpick.core.machine;

import dev.unpick.core.exec.Program;
import dev.unpick.core.partition.EarlierFailures;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Walks the open decisions, and asks for a repair of those whose missing code has come. */
final class CodeWatch {
  private static final int STEPS_PER_TICK = 32;
  private static final long PAUSE_MICROS = 500_000;

  private final Parts parts;
  private final Consumer<Ruling.Verdict> followUps;

  /** By action, the repair whose question was retried. A retry may find the code no good. */
  private final Map<Position, Long> retried = new HashMap<>();

  private @Nullable Position reached;
  private boolean due = true;
  private long lastDone;
  private long endedAt;

  CodeWatch(Parts parts, Consumer<Ruling.Verdict> followUps) {
    this.parts = parts;
    this.followUps = followUps;
  }

  /** Another release has become active. */
  void activated() {
    retried.clear();
    due = true;
  }

  /** The epoch is the last that was published in full. Each may have raised new questions. */
  void tick(long epoch, long now) {
    Position at = reached;
    if (at == null && (due || epoch != lastDone) && Math.abs(now - endedAt) >= PAUSE_MICROS) {
      due = false;
      lastDone = epoch;
      at = Position.START;
    }
    for (int step = 0; at != null && step < STEPS_PER_TICK; step++) {
      at = parts.listings().nextUndecided(at);
      Revised stored = at == null ? null : parts.history().get(at);
      if (stored != null && EarlierFailures.question(stored, parts).awaitsCode()) {
        look(stored);
      }
      endedAt = now;
    }
    reached = at;
  }

  private void look(Revised stored) {
    Position position = stored.action().position();
    Revision asked = stored.standing();
    // A copy can come and go without an activation, so look again until the question has gone.
    due = true;
    Program program =
        parts
            .code()
            .forReplay(
                stored.action(),
                asked.verdicts().sum().codeClock(),
                asked.run().input(),
                _ -> true);
    if (program instanceof Program.Missing) {
      retried.remove(position);
    } else if (!Long.valueOf(asked.repair()).equals(retried.put(position, asked.repair()))) {
      // The repair that asked pays for it. See OutboxHost.requestVerdict.
      followUps.accept(
          new Ruling.Verdict(
              new ActionId(parts.id(), position), Ruling.Choice.RETRY, "", asked.repair()));
    }
  }
}
