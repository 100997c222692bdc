package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * What no report can tell a new leader about the epoch that is being applied. Each part names its
 * epoch, and has one writer.
 */
record StoredProgress(
    Register<Sealing.Seal> seal,
    Register<Turns.Row> turns,
    Register<Long> losingEpoch,
    OwedSwitches owed) {
  StoredProgress(Staging staging) {
    this(
        staging.register(
            Spaces.CONTROL, Tables.Control.SEAL, Sealing.Seal.CODEC, Sealing.Seal.NONE),
        staging.register(Spaces.CONTROL, Tables.Control.TURNS, Turns.Row.CODEC, Turns.Row.NONE),
        staging.register(Spaces.CONTROL, Tables.Control.LOSING_EPOCH, Codec.NUMBER, 0L),
        new OwedSwitches(staging));
  }
}
