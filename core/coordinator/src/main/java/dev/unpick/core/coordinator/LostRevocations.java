package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges into the coordinator's revocation log the changes that only a partition's copy has. Those
 * of a lineage that this history never had are from another side of a fork, and let nobody off.
 */
final class LostRevocations {
  private final RevocationLog log;

  /** The digests and the changes of other logs that have been merged, and its own lineages. */
  private final StateTable<Long, Long> merged;

  private final Register<Long> lineage;

  /**
   * @param changed the states that are new here
   * @param overruled those that stay stricter than another side has had them published
   * @param finished the repairs that had ended or begun to publish there, and now count as done
   * @param patched whether a patch, or the end of one, is new here
   */
  record Merge(
      List<PrincipalState> changed,
      List<PrincipalState> overruled,
      Set<Cut> finished,
      boolean patched) {}

  /** A repair that was cut short. */
  record Cut(long repair, long createdMicros) {
    static @Nullable Cut of(PrincipalState state) {
      PrincipalState.Pending pending = state.pending();
      return pending == null ? null : new Cut(pending.repair(), pending.createdMicros());
    }
  }

  LostRevocations(Staging staging, RevocationLog log) {
    this.log = log;
    merged =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.MERGED_REVOCATIONS,
            hash -> Keys.of(hash.longValue()),
            Codec.NUMBER);
    lineage = staging.register(Spaces.CONTROL, Tables.Control.LINEAGE, Codec.NUMBER, 0L);
    log.setLineage(lineage.get());
  }

  void resumed(long next) {
    if (!knows(next)) {
      merged.put(next, 0L);
      lineage.set(next);
      log.setLineage(next);
    }
  }

  /** Takes a digest, a change's hash or a lineage. */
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

    /** Those that are new here, each with whether it is of this side. */
    Map<RevocationLog.Discard, Boolean> discards() {
      var found = new LinkedHashMap<RevocationLog.Discard, Boolean>();
      for (Step step : steps) {
        step.change.discards().forEach(it -> found.putIfAbsent(it, knows(step.change.lineage())));
      }
      found.keySet().removeAll(log.discards());
      return found;
    }

    /** Every copy is then replaced with the result. */
    Merge merge(long digest) {
      Map<String, PrincipalState> states = new TreeMap<>();
      Map<String, PrincipalState> beforeOtherSide = new TreeMap<>();
      Map<String, @Nullable Cut> cutShort = new TreeMap<>();
      var patchings = new LinkedHashSet<RevocationLog.Patching>();
      var finished = new LinkedHashSet<Cut>();
      for (Step step : steps) {
        patchings.addAll(step.change.patchings());
        if (!knows(step.change.hash())) {
          merged.put(step.change.hash(), 0L);
          for (PrincipalState lost : step.change.states()) {
            String name = lost.principal();
            PrincipalState own =
                states.getOrDefault(name, log.current().of(name)).withoutEarlyBlock();
            if (!knows(step.change.lineage())) {
              beforeOtherSide.putIfAbsent(name, own);
            }
            PrincipalState before = step.before.of(name).withoutEarlyBlock();
            if (before.pending() != null && lost.inForce().equals(before.pending().inForce())) {
              finished.add(requireNonNull(Cut.of(before)));
            }
            PrincipalState next = settled(lost);
            states.put(
                name,
                own.equals(settled(before)) || bothWroteAhead(own, before, lost)
                    ? next
                    : stricter(own, next));
            cutShort.put(name, next.equals(lost) ? null : Cut.of(lost));
          }
        }
      }
      var overruled = new ArrayList<PrincipalState>();
      for (PrincipalState own : beforeOtherSide.values()) {
        PrincipalState other = requireNonNull(states.get(own.principal()));
        if ((own.isBlocked() && !other.isBlocked())
            || !other.inForce().containsAll(own.inForce())) {
          overruled.add(stricter(own, other));
          states.put(own.principal(), overruled.getLast());
        }
      }
      states.values().removeIf(state -> state.equals(log.current().of(state.principal())));
      log.patchings().forEach(patchings::remove);
      Set<RevocationLog.Discard> discards = discards().keySet();
      if (!states.isEmpty()
          || !discards.isEmpty()
          || !patchings.isEmpty()
          || (!log.hasHad(digest) && version >= log.firstVersion())) {
        log.replaceAll(version, List.copyOf(states.values()), patchings, discards);
      }
      merged.put(digest, 0L);
      states.keySet().stream().map(cutShort::get).filter(Objects::nonNull).forEach(finished::add);
      patchings.forEach(it -> finished.add(new Cut(it.repair(), it.createdMicros())));
      return new Merge(List.copyOf(states.values()), overruled, finished, !patchings.isEmpty());
    }
  }

  /** A repair that had begun to publish is finished, unless it is still publishing here. */
  private PrincipalState settled(PrincipalState state) {
    PrincipalState.Pending pending = state.pending();
    return pending == null
            || Objects.equals(Cut.of(state), Cut.of(log.current().of(state.principal())))
        ? state
        : state.with(pending.inForce());
  }

  /** For one repair, from the same state. That is no conflict. */
  private static boolean bothWroteAhead(
      PrincipalState own, PrincipalState before, PrincipalState lost) {
    return Objects.equals(Cut.of(own), Cut.of(lost)) && own.with(own.inForce()).equals(before);
  }

  /** Both histories have had their own orders about one principal. */
  private static PrincipalState stricter(PrincipalState own, PrincipalState lost) {
    return (own.isBlocked() ? own : lost)
        .with(Stream.concat(lost.inForce().stream(), own.inForce().stream()).distinct().toList());
  }
}
