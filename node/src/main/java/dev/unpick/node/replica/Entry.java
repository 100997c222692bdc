package dev.unpick.node.replica;

import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;

/**
 * What goes into a group's log.
 *
 * @param leaderApplied the last batch in the leader's store when it proposed this. A store that is
 *     behind it has diverged, and would otherwise take every later batch for void.
 */
record Entry(long leaderApplied, Batch batch) {
  private static final int FORMAT = 1;

  static final Codec<Entry> CODEC =
      new Codec<>(
          (out, entry) ->
              BatchCodec.BATCH
                  .writer()
                  .accept(out.number(FORMAT).number(entry.leaderApplied()), entry.batch()),
          in ->
              new Entry(
                  in.expectFormat("log entry", FORMAT).number(),
                  BatchCodec.BATCH.reader().apply(in)));
}
