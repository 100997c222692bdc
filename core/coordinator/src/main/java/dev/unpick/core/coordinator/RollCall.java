package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator that may have lost history hears every partition before it acts again. Any one of
 * them may be the last to know of a revocation, or of a repair and its number. So while the roll
 * call is open, the coordinator takes no order but a block, makes no repair, and directs nobody.
 *
 * <p>Each partition's answer is stored, so no two need be up together. See journal/roll-call.md.
 */
final class RollCall {
  private static final int MOST_NAMED = 5;

  /** What the partitions have shown so far. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Findings {
    /** The last repair that the coordinator had kept. */
    long lastKeptRepair;

    TreeSet<Integer> heard = new TreeSet<>();

    /** The principals whose blocks or revocations the lost history had changed. */
    TreeSet<String> principals = new TreeSet<>();

    /** The first epoch that some partition may lack a part of. Null if no redo is needed. */
    @Nullable Long redoFrom;

    /** Whether the redo finishes work that is not on record. */
    boolean unrecorded;

    boolean followsAResume;

    /** Whether pages have given the books back, and nothing suggests that any are missing. */
    boolean isWhole;
  }

  /**
   * @param lineage that of the last resume or restore that has had a roll call
   * @param open null once every partition has been heard
   */
  private record Stored(long lineage, @Nullable Findings open) {}

  private final Register<Stored> stored;
  private final RepairStore repairStore;
  private final Reports reports;

  RollCall(Staging staging, RepairStore repairStore, Reports reports) {
    this.repairStore = repairStore;
    this.reports = reports;
    stored =
        staging.register(
            Spaces.CONTROL,
            Tables.Control.ROLL_CALL,
            Codec.json(Stored.class),
            new Stored(0, null));
  }

  boolean isOpen() {
    return stored.get().open != null;
  }

  /** See {@link Findings#isWhole}. */
  boolean isWhole() {
    Findings findings = stored.get().open;
    return findings == null || findings.isWhole;
  }

  /** Opens it for a resume or a restore, once. Whoever was heard before that is asked again. */
  void openFor(long lineage) {
    if (lineage > stored.get().lineage) {
      Findings findings = open();
      findings.heard.clear();
      findings.isWhole = false;
      stored.set(new Stored(lineage, findings));
    }
  }

  /** Opens it, unless it is open, and returns the findings to change. */
  Findings open() {
    Findings findings = stored.get().open;
    if (findings == null) {
      findings = new Findings();
      findings.lastKeptRepair = repairStore.coordinatorState().lastRepair;
    }
    stored.set(new Stored(stored.get().lineage, findings));
    return findings;
  }

  /** The repairs after this one stand for lost ones. */
  long lastKeptRepair() {
    Findings findings = stored.get().open;
    return findings == null ? repairStore.coordinatorState().lastRepair : findings.lastKeptRepair;
  }

  /** The coordinator has all that a partition knows of its history. */
  void hear(int partition) {
    Findings findings = stored.get().open;
    if (findings != null && findings.heard.add(partition)) {
      stored.set(stored.get());
    }
  }

  /** Whether a block could reach any partition. */
  boolean hasHeardAny() {
    Findings findings = stored.get().open;
    return findings == null || !findings.heard.isEmpty();
  }

  /** Closes it if every partition has been heard, and only then returns the findings. */
  @Nullable Findings close() {
    Findings findings = stored.get().open;
    if (findings == null || !findings.heard.containsAll(reports.partitions())) {
      return null;
    }
    stored.set(new Stored(stored.get().lineage, null));
    return findings;
  }

  /** The answer to what has to wait for the end. */
  Refusal notYet(String meanwhile) {
    Findings findings = stored.get().open;
    Collection<Integer> heard = findings == null ? List.of() : findings.heard;
    List<Integer> unheard =
        reports.partitions().stream().filter(it -> !heard.contains(it)).toList();
    return notYet(reports.catalog(), unheard, meanwhile);
  }

  static Refusal notYet(Catalog catalog, Collection<Integer> unheard, String meanwhile) {
    String names =
        unheard.stream()
            .limit(MOST_NAMED)
            .map(catalog::groupName)
            .collect(Collectors.joining(", "));
    if (unheard.size() > MOST_NAMED) {
      names += " and " + (unheard.size() - MOST_NAMED) + " more";
    }
    return new Refusal(
        Problem.UNAVAILABLE,
        "The coordinator may have lost orders in a resume or a restore, and has yet to hear from %s. %s"
            .formatted(unheard.isEmpty() ? "a partition" : names, meanwhile));
  }
}
