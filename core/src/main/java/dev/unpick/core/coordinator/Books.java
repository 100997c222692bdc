package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.control.Directive;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The coordinator's stored state, apart from the repairs themselves. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Books {
  long lastRepair;
  long lastOrder;
  long lastEpoch;
  long lastDone;
  long released;
  long settled;
  long horizon;

  /** The repairs that are neither done nor discarded, oldest first. */
  List<Long> open = new ArrayList<>();

  /** The approved ones among them. The first is being applied, or is next. */
  List<Long> approved = new ArrayList<>();

  /** The repairs whose outside effects wait, for a higher limit or to be taken back. */
  List<Long> withheld = new ArrayList<>();

  /** Finished repairs whose effects were withheld, and have not all been answered since. */
  List<Long> resumed = new ArrayList<>();

  /** The repairs whose corrections wait for results that are slow to come. */
  List<Long> awaitingResults = new ArrayList<>();

  /** The follow-ups that were made meanwhile. Those results may change their effects too. */
  List<Long> followUpsMeanwhile = new ArrayList<>();

  TreeMap<Integer, Long> followUpsTaken = new TreeMap<>();

  /** See {@link Directive#changedEffects}. An epoch is kept until every partition knows it done. */
  TreeMap<Long, List<Integer>> changedEffects = new TreeMap<>();

  /** By partition, see {@link Directive#nettingLostThrough}. */
  TreeMap<Integer, Long> nettingLostThrough = new TreeMap<>();

  Directive.Standing standing(long blockVersion) {
    return new Directive.Standing(
        blockVersion, lastEpoch, lastDone, released, horizon, List.copyOf(open));
  }
}
