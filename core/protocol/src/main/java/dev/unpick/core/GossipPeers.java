package dev.unpick.core;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells a leader whom to ask who is revoked. A host with many leaders finds that out once for all
 * of them. What it says is only a hint: revocations themselves come from a peer, once committed
 * there.
 */
@FunctionalInterface
public interface GossipPeers {
  /** For a host that knows nothing of its peers. */
  static GossipPeers all(int partitions) {
    return _ -> IntStream.rangeClosed(1, partitions).boxed().toList();
  }

  /** Partitions that between them have all that is known to follow this version of the log. */
  List<Integer> mayKnowMoreThan(long version);

  /** Whether that list rests on the word of every partition, given since this leader began. */
  default boolean hasHeardAll() {
    return true;
  }

  /** Has the host look afresh: everywhere if it is urgent, and otherwise in the next few places. */
  default void refresh(boolean urgent) {}

  /** Says which version this leader has. */
  default void advertise(long version) {}
}
