package dev.unpick.verify.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a partition's history says has become of one journal's commits. */
final class Claims {
  private static final int PAGE = 1000;

  /**
   * That of one commit.
   *
   * @param question its answer, or empty if nobody is asked
   * @param calls each as {@link SendAudit#digest} gives it
   */
  record Claim(
      boolean cancelled,
      @Nullable Recast recast,
      List<Attached.Derived> values,
      String question,
      List<Long> calls) {
    static final Claim PLAIN = new Claim(false, null, List.of(), "", List.of());

    boolean changesRows() {
      return cancelled || recast != null || !values.isEmpty();
    }
  }

  private final long journal;
  private final ErasedKeys erased;
  private final Map<Long, Claim> byNumber = new HashMap<>();
  private final Set<RowName> noticed = new HashSet<>();
  private long first = Long.MAX_VALUE;
  private long lastErased;

  Claims(Store store, long journal) {
    this.journal = journal;
    erased = new ErasedKeys(new Staging(store, 0, 1), true);
    var archive = new Archive(store);
    for (List<Action> page = archive.actions(0, PAGE);
        !page.isEmpty();
        page = archive.actions(page.getLast().position().clock(), PAGE)) {
      page.forEach(action -> add(action, action.run()));
    }
    // Revisions can outlast the start of history.
    long start = first;
    archive.forEachRevised(entry -> add(entry.action(), entry.current()));
    first = start;
  }

  private void add(Action action, Run now) {
    if (!action.isReported() || !action.handler().equals(Attached.TRANSACTION)) {
      return;
    }
    Attached.Stands commit = effect(action.run(), Attached.COMMIT);
    if (commit == null) {
      Json.read(action.run().input(), Transaction.class)
          .rows()
          .forEach(row -> noticed.add(row.row()));
    } else if (commit.journal() == journal) {
      Attached.Stands recast = effect(now, Attached.RECAST);
      Attached.Stands values = effect(now, Attached.VALUES);
      var claim =
          new Claim(
              !now.isDone(),
              recast == null ? null : recast.as(),
              values == null ? List.of() : requireNonNull(values.values()),
              now.answer(),
              now.calls().stream().map(SendAudit::digest).toList());
      byNumber.compute(commit.number(), (_, _) -> claim.equals(Claim.PLAIN) ? null : claim);
      first = Math.min(first, commit.number());
      if (erased.mayHaveRowsOf(action.position())) {
        lastErased = Math.max(lastErased, commit.number());
      }
    }
  }

  private static Attached.@Nullable Stands effect(Run run, String name) {
    return run.effects().stream()
        .filter(it -> it.name().equals(name))
        .map(it -> Json.read(it.payload(), Attached.Stands.class))
        .findFirst()
        .orElse(null);
  }

  Claim of(long number) {
    return byNumber.getOrDefault(number, Claim.PLAIN);
  }

  /** The earliest commit that has not expired from history. */
  long first() {
    return first;
  }

  /** False if it has expired, or an erasure may have taken rows out of it. */
  boolean canJudge(long number) {
    return number >= first && number > lastErased;
  }

  /** Whether a decision that belongs to no transaction names a row. */
  boolean isNoticed(RowName row) {
    return noticed.contains(row);
  }
}
