package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Merges into the coordinator's revocation log the changes that only a partition's copy has. */
final class LostRevocations {
  private final RevocationLog log;

  /** The digests and the changes of other logs that have been merged. */
  private final StateTable<Long, Long> merged;

  LostRevocations(Staging staging, RevocationLog log) {
    this.log = log;
    merged =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.MERGED_REVOCATIONS,
            hash -> Keys.of(hash.longValue()),
            Codec.NUMBER);
  }

  /** Takes a digest, or a change's hash. */
  boolean knows(long hash) {
    return log.hasHad(hash) || merged.get(hash) != null;
  }

  /** A partition's log, read from its start. */
  final class Reading {
    private final List<Step> steps = new ArrayList<>();
    private Revocations theirs = Revocations.NONE;
    private long version;

    private record Step(RevocationLog.Change change, Revocations before) {}

    long version() {
      return version;
    }

    void take(RevocationLog.Change change) {
      // Each group made its first whole change for itself, when it converted value format 1.
      if (!knows(change.hash()) && !(change.whole() && change.version() <= log.firstVersion())) {
        steps.add(new Step(change, theirs));
      }
      theirs = (change.whole() ? Revocations.NONE : theirs).with(change.states());
      version = change.version();
    }

    /** Returns the states that it has changed. Every copy is then replaced with the result. */
    List<PrincipalState> merge(long digest) {
      Map<String, PrincipalState> states = new TreeMap<>();
      for (Step step : steps) {
        if (!knows(step.change.hash())) {
          merged.put(step.change.hash(), 0L);
          for (PrincipalState lost : step.change.states()) {
            String name = lost.principal();
            PrincipalState own = states.getOrDefault(name, log.current().of(name));
            states.put(name, own.equals(step.before.of(name)) ? lost : stricter(own, lost));
          }
        }
      }
      states.values().removeIf(state -> state.equals(log.current().of(state.principal())));
      if (!states.isEmpty() || (!log.hasHad(digest) && version >= log.firstVersion())) {
        log.replaceAll(version, List.copyOf(states.values()));
      }
      merged.put(digest, 0L);
      return List.copyOf(states.values());
    }
  }

  /** Both histories have had their own orders about one principal. */
  private static PrincipalState stricter(PrincipalState own, PrincipalState lost) {
    return (own.isBlocked() ? own : lost)
        .with(Stream.concat(lost.inForce().stream(), own.inForce().stream()).distinct().toList());
  }
}
