package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.OptionalLong;

/**
 * The jars that the coordinator's leader runs. Its store has this, so any time of a backup does.
 */
public final class RunningRelease {
  private final Register<Long> fingerprint;

  public RunningRelease(Staging staging) {
    fingerprint =
        staging.register(
            Spaces.BACKUP, Tables.Backup.RELEASE, new Codec<>(Encoder::fixed, Decoder::fixed), 0L);
  }

  /** Empty if release 0.5.0 wrote the store. */
  public static OptionalLong in(Store coordinator) {
    long noted = new RunningRelease(new Staging(coordinator, 0, 1)).fingerprint.get();
    return noted == 0 ? OptionalLong.empty() : OptionalLong.of(noted);
  }

  public void note(long running) {
    if (fingerprint.get() != running) {
      fingerprint.set(running);
    }
  }
}
