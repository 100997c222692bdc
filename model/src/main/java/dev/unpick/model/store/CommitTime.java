package dev.unpick.model.store;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * When a batch was proposed, by its node's {@link CommitClock}. It is above the time of every batch
 * that the leader can have heard of, so all groups' batches up to one time are a state that a power
 * cut could have left. It is the batch's last put, and a store therefore knows that of its last.
 *
 * @param origin the first commit time of the group, which tells it from other clusters' groups
 */
public record CommitTime(long origin, long micros) {
  /** Of an empty store, and of what a release before 0.5.0 wrote. */
  public static final CommitTime NONE = new CommitTime(0, 0);

  private static final byte[] KEY = {Tables.Backup.COMMIT_TIME};

  public static CommitTime of(Batch batch) {
    Batch.Put last = batch.puts().isEmpty() ? null : batch.puts().getLast();
    return last != null && last.space() == Spaces.BACKUP && Arrays.equals(last.key(), KEY)
        ? decode(last.value())
        : NONE;
  }

  public static CommitTime of(StoreReader store) {
    return decode(store.get(Spaces.BACKUP, KEY));
  }

  private static CommitTime decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    var in = new Decoder(value);
    return new CommitTime(in.number(), in.number());
  }

  /** That of the group's next batch. */
  public CommitTime next(CommitClock clock, long now) {
    long time = clock.next(Math.max(now, micros + 1));
    return new CommitTime(origin == 0 ? time : origin, time);
  }

  public Batch stamp(Batch batch) {
    var puts = new ArrayList<Batch.Put>(batch.puts().size() + 1);
    puts.addAll(batch.puts());
    puts.add(
        new Batch.Put(Spaces.BACKUP, KEY, new Encoder().number(origin).number(micros).toBytes()));
    return batch.withPuts(puts);
  }
}
