package dev.unpick.core.replay;

import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.RunCodec;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands for what a plan shows of an action. It is a difference of sums, so it does not depend on
 * what the two runs share. The older values that show again count only in its upper half.
 */
final class RunHash {
  private final Encoder part = new Encoder(256);
  private long seed;

  /** By how much it changes from one draft to another. Null is none. */
  long ofChange(Revised stored, @Nullable Revision old, @Nullable Revision now) {
    seed = 0;
    seed = take(part.position(stored.action().position()));
    Run published = stored.current();
    Run before = old == null ? published : old.run();
    Run after = now == null ? published : now.run();
    long change = of(after, awaitsDecision(stored, now)) - of(before, awaitsDecision(stored, old));
    List<Write> olds = before.writes();
    List<Write> writes = after.writes();
    for (int index = 0; index < Math.max(olds.size(), writes.size()); index++) {
      Write was = index < olds.size() ? olds.get(index).effect() : null;
      Write is = index < writes.size() ? writes.get(index).effect() : null;
      change += Objects.equals(was, is) ? 0 : of(is) - of(was);
    }
    return change + uncovered(published, now) - uncovered(published, old);
  }

  private static boolean awaitsDecision(Revised stored, @Nullable Revision draft) {
    return (draft == null ? stored.standing() : draft).awaitsDecision();
  }

  /** Without its writes. */
  private long of(Run run, boolean awaitsDecision) {
    long sum = take(part.constant(run.status()).text(run.input()));
    sum += awaitsDecision ? seed : 0;
    for (Run.Effect effect : run.effects()) {
      sum += take(part.text(effect.kind()).text(effect.reference()).text(effect.payload()));
    }
    return sum;
  }

  private long of(@Nullable Write effect) {
    if (effect == null) {
      return 0;
    }
    RunCodec.writeWrite(part, effect);
    return take(part);
  }

  private long uncovered(Run published, @Nullable Revision draft) {
    long sum = 0;
    for (int index = 0; draft != null && index < published.writes().size(); index++) {
      Write old = published.writes().get(index);
      Write now = old.setMask() == 0 ? null : draft.run().write(old.row());
      long uncovered = old.setMask() & ~(now == null ? 0 : now.setMask());
      if (uncovered != 0) {
        sum += take(part.row(old.row()).cells(old.before().only(uncovered))) << Integer.SIZE;
      }
    }
    return sum;
  }

  private long take(Encoder filled) {
    long hash = filled.hash(seed);
    filled.clear();
    return hash;
  }
}
