package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The coordinator's stored state, apart from the repairs themselves. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
@JsonIgnoreProperties("unconfirmedThrough") // Release 0.7.0 stored it.
final class CoordinatorState {
  long lastRepair;
  long lastApproval;
  long lastOrder;
  long lastEpoch;

  /** See {@link Epochs}. Earlier releases stored none. */
  @Nullable Long lastOddEpoch;

  /** See {@link Directive#patchesDone}. Null while that is {@link #lastDone}. */
  @Nullable Long patchesDone;

  long lastDone;
  long released;
  long settled;
  long horizon;

  /** These three are the parts of a {@link dev.unpick.core.control.Lapse}. */
  long lapsedBefore;

  long lapsedBy;
  long listsFrom;

  /** When a partition last showed that the coordinator had lost some of its history, or 0. */
  long wentBackMicros;

  /** That of the last resume, or 0. */
  long lineage;

  /** It rises whenever any group turns out to have lost some of its history. */
  long losses;

  /** An index of the {@linkplain Repair#isActive active} repairs, which a new leader loads. */
  TreeSet<Long> active = new TreeSet<>();

  /** The repairs whose corrections wait for results that are slow to come. */
  List<Long> awaitingResults = new ArrayList<>();

  /** The follow-ups that were made meanwhile. Those results may change their effects too. */
  List<Long> followUpsMeanwhile = new ArrayList<>();

  /** By partition, how many of the verdicts that it has asked for it may forget. */
  TreeMap<Integer, Long> followUpsTaken = new TreeMap<>();

  /** The same once the open follow-up is done. A resume of the coordinator could lose that. */
  TreeMap<Integer, Long> followUpsUnderWay = new TreeMap<>();

  /** See {@link Directive#changedEffects}. An epoch is kept until every partition knows it done. */
  TreeMap<Long, List<Integer>> changedEffects = new TreeMap<>();

  /** By partition, see {@link Directive#nettingLostThrough}. */
  TreeMap<Integer, Long> nettingLostThrough = new TreeMap<>();

  /** The sum of the digests of all published repairs. Earlier releases stored none. */
  @Nullable Long publishedHash;

  long publishedHash() {
    return Objects.requireNonNullElse(publishedHash, 0L);
  }

  long lastOddEpoch() {
    return Objects.requireNonNullElse(lastOddEpoch, lastEpoch);
  }

  long patchesDone() {
    return Objects.requireNonNullElse(patchesDone, lastDone);
  }

  void done(long epoch, boolean mayHavePatched) {
    patchesDone = mayHavePatched ? null : patchesDone();
    lastDone = epoch;
  }

  /** Notes that epochs have begun up to these. */
  void begun(long even, long odd) {
    lastOddEpoch = Math.max(lastOddEpoch(), odd);
    lastEpoch = Math.max(lastEpoch, even);
  }
}
