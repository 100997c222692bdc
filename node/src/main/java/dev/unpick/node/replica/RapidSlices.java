package dev.unpick.node.replica;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Store;
import java.util.concurrent.TimeUnit;

/**
 * Has slices of history close within seconds, so that a fault run meets that. It is off unless the
 * property is set, and is of no use in production: closed slices then keep their idempotency keys,
 * and there are thousands of them. See journal/history-in-slices.md.
 */
final class RapidSlices {
  private static final long MICROS =
      TimeUnit.SECONDS.toMicros(Long.getLong("unpick.lab.sliceSeconds", 0));

  private RapidSlices() {}

  static Batch ifWanted(Batch batch) {
    if (MICROS == 0) {
      return batch;
    }
    long closeBefore = batch.records().isEmpty() ? 0 : batch.records().getLast().clock() - MICROS;
    return new Batch(
        batch.id(),
        batch.follows(),
        batch.puts(),
        batch.clears(),
        batch.records().stream().map(RapidSlices::lasting).toList(),
        batch.expireBefore(),
        new Slicing(MICROS, closeBefore));
  }

  private static Batch.Append lasting(Batch.Append record) {
    long[] postings = record.postings().clone();
    for (int mask = 1; mask < postings.length; mask += 2) {
      postings[mask] &= ~Store.SHORT_LIVED;
    }
    return new Batch.Append(record.clock(), record.bytes(), postings);
  }
}
