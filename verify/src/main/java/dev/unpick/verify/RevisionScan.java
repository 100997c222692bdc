package dev.unpick.verify;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.EffectViews;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes over what one repair has published, and finds each outside effect that it changed. */
final class RevisionScan {
  private static final int MOST_EXAMPLES = 10;

  private final ClusterCopy copy;
  private final long repair;

  final Map<Status, Long> actions = new EnumMap<>(Status.class);
  final Map<Status, Long> effects = new EnumMap<>(Status.class);
  final List<String> examples = new ArrayList<>();
  final LongAdder unsupportedEffects = new LongAdder();

  /** Those in which it has revised an action. */
  final Set<Integer> partitions = new TreeSet<>();

  long effectsWithoutStatus;
  long expiredEffects;
  long withoutCode;

  /** How many of its revisions later repairs have replaced. */
  long replaced;

  /** That of the last action which it has revised. */
  Position last = Position.START;

  RevisionScan(ClusterCopy copy, long repair) {
    this.copy = copy;
    this.repair = repair;
    IntStream.rangeClosed(1, copy.partitions().size()).parallel().forEach(this::scan);
  }

  long actionCount() {
    return actions.values().stream().mapToLong(Long::longValue).sum();
  }

  private void scan(int partition) {
    Store store = copy.partitions().get(partition - 1);
    Outbox outbox = Outbox.reading(store, copy.catalog(), partition);
    var erased = new ErasedKeys(new Staging(store, 0, 1), false);
    new Archive(store)
        .forEachRevised(
            entry -> {
              var id = new ActionId(partition, entry.action().position());
              Run before = entry.action().run();
              for (Revision revision : entry.revisions()) {
                if (revision.repair() == repair && id.position().clock() >= copy.firstClock()) {
                  countAction(partition, entry, revision);
                  for (String name : changedEffects(before, revision.run())) {
                    var effect = new EffectId(id, name);
                    countEffect(effect, outbox.views().find(repair, effect));
                    outbox
                        .views()
                        .offshootsOf(repair, effect)
                        .forEach(it -> countEffect(it.id(), it));
                    boolean isErased = erased.hides(entry.action());
                    if (!isBorneOut(outbox.views(), effect, entry.current(), isErased)) {
                      unsupportedEffects.increment();
                    }
                  }
                }
                before = revision.run();
              }
            });
  }

  /**
   * Unless a later repair has taken it over, the outbox must aim at what history has now. Only a
   * person or an erasure can close a status short of that.
   */
  private boolean isBorneOut(EffectViews views, EffectId effect, Run current, boolean isErased) {
    EffectView listed = views.find(repair, effect);
    if (listed == null || !views.wasLastChangedBy(effect, repair)) {
      return true;
    }
    String right =
        current.effects().stream()
            .filter(it -> it.name().equals(effect.name()))
            .map(Run.Effect::payload)
            .findFirst()
            .orElse(null);
    Status unmet = views.unmet(effect);
    return Objects.equals(listed.right(), right)
        && (unmet == null
            || isErased
            || unmet == Status.PENDING
            || unmet == Status.AWAITING_DECISION
            || Stream.concat(Stream.of(listed), views.offshootsOf(repair, effect).stream())
                .anyMatch(it -> !it.decisions().isEmpty()));
  }

  private static List<String> changedEffects(Run before, Run after) {
    var changed = new LinkedHashSet<>(before.effects());
    for (Run.Effect effect : after.effects()) {
      if (!changed.remove(effect)) {
        changed.add(effect);
      }
    }
    return changed.stream().map(Run.Effect::name).distinct().toList();
  }

  private synchronized void countAction(int partition, Revised entry, Revision revision) {
    partitions.add(partition);
    int resolving = entry.resolving(entry.revisions().indexOf(revision));
    actions.merge(entry.revisions().get(resolving).status(), 1L, Long::sum);
    withoutCode += revision.awaitsCode() ? 1 : 0;
    if (entry.revisions().getLast().repair() != repair) {
      replaced++;
    }
    last = Position.max(last, entry.action().position());
  }

  private synchronized void countEffect(EffectId effect, @Nullable EffectView listed) {
    if (listed != null) {
      effects.merge(listed.status(), 1L, Long::sum);
    } else if (effect.action().position().clock() < copy.horizon()) {
      expiredEffects++;
    } else if (effectsWithoutStatus++ < MOST_EXAMPLES) {
      examples.add("unlisted_effect: " + effect + " has changed, and has no status");
    }
  }
}
