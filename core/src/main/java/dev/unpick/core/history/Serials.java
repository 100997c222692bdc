package dev.unpick.core.history;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import java.util.Objects;

/** Sequences. Each partition of a service issues every n-th number, and never takes one back. */
public final class Serials {
  private final Shelf<String, Long> issued;
  private final Shelf<Claim, Long> replayed;
  private final int shard;
  private final int shards;

  private record Claim(long action, String sequence, String name) {}

  public Serials(Staging staging, Deployment service, int partition) {
    issued =
        staging.shelf(
            Spaces.SERIALS, 's', name -> new Encoder().text(name).toBytes(), Codec.NUMBER);
    replayed =
        staging.shelf(
            Spaces.SERIALS,
            'r',
            claim ->
                new Encoder().fixed(claim.action).text(claim.sequence).text(claim.name).toBytes(),
            Codec.NUMBER);
    shard = partition - service.firstPartition();
    shards = service.partitions();
  }

  /**
   * The number that would be issued after skipping some. A live run that is dropped leaves no gap.
   */
  public long peek(String sequence, int skipped) {
    return (count(sequence) + skipped) * shards + shard + 1;
  }

  public long issue(String sequence) {
    long number = peek(sequence, 0);
    issued.put(sequence, count(sequence) + 1);
    return number;
  }

  /** The number that an action took under a name in any run, or else a new one. */
  public long forReplay(Action action, String sequence, String name) {
    Run.Serial first = action.run().serial(sequence, name);
    if (first != null) {
      return first.number();
    }
    var claim = new Claim(action.random(""), sequence, name);
    Long number = replayed.get(claim);
    if (number == null) {
      number = issue(sequence);
      replayed.put(claim, number);
    }
    return number;
  }

  private long count(String sequence) {
    return Objects.requireNonNullElse(issued.get(sequence), 0L);
  }
}
