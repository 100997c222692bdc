package dev.unpick.core.replay;

import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.RunCodec;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Stands for what a plan shows of an action. It is a difference of sums, so it does not depend on
 * what the two runs share. The older values that show again count only in its upper half.
 */
final class RunHash {
  private RunHash() {}

  static long ofChange(Revised stored, @Nullable Revision draft) {
    if (draft == null) {
      return 0;
    }
    var part = new Encoder();
    long seed = take(0, part.position(stored.action().position()));
    Run published = stored.current();
    long change =
        of(seed, draft.run(), draft.awaitsDecision())
            - of(seed, published, stored.standing().awaitsDecision());
    for (Write old : published.writes()) {
      Write now = draft.run().write(old.row());
      long uncovered = old.setMask() & ~(now == null ? 0 : now.setMask());
      if (uncovered != 0) {
        change +=
            take(seed, part.row(old.row()).cells(old.before().only(uncovered))) << Integer.SIZE;
      }
    }
    return change;
  }

  private static long of(long seed, Run run, boolean awaitsDecision) {
    var part = new Encoder();

    long sum = take(seed, part.constant(run.status()).text(run.input()));
    sum += awaitsDecision ? seed : 0;
    for (Write write : run.writes()) {
      RunCodec.writeWrite(part, write.effect());
      sum += take(seed, part);
    }
    for (Run.Effect effect : run.effects()) {
      sum += take(seed, part.text(effect.kind()).text(effect.reference()).text(effect.payload()));
    }
    return sum;
  }

  private static long take(long seed, Encoder part) {
    long hash = Hashes.of(seed, new String(part.toBytes(), StandardCharsets.ISO_8859_1));
    part.clear();
    return hash;
  }
}
