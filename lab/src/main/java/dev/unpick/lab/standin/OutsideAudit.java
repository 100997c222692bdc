package dev.unpick.lab.standin;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole check of a drained cluster's outside effects. Pass it to {@link Oracle#onEffect}, run
 * the oracle, and then call {@link #check}. With several repairs, do so after each: it remembers
 * what was right before, to explain the corrections of that time.
 */
public final class OutsideAudit implements Consumer<Oracle.Effect> {
  private static final int PAGE = 4096;
  private static final int MAX_EXAMPLES = 10;

  /**
   * What the audit found.
   *
   * @param unlisted effects that changed and that no repair lists
   * @param pending listed effects that have neither ended nor gone to a person
   * @param decisions the effects that wait for a person. The caller knows which causes it provoked
   */
  public record Report(
      EffectCheck.Result receivers,
      long unlisted,
      long pending,
      Map<Cause, Long> decisions,
      List<String> examples) {
    public boolean isClean() {
      return receivers.isClean() && unlisted + pending == 0;
    }
  }

  private final OutsideHistory history = new OutsideHistory();
  private final Set<EffectId> changed = new LinkedHashSet<>();

  private final Set<EffectId> resolved = new HashSet<>();
  private final Map<String, List<OpenQuestions.LostChange>> lost = new HashMap<>();

  @Override
  public void accept(Oracle.Effect effect) {
    history.replayed(effect);
    if (!Objects.equals(effect.first(), effect.right())) {
      changed.add(effect.id());
    }
  }

  /** Like {@link #accept}, for an effect so old that its listings have expired. */
  public void acceptExpired(Oracle.Effect effect) {
    history.replayed(effect);
  }

  /**
   * For a run that could not be checked after each repair: takes what stood then from the engine's
   * revisions. Call it first, and pass the result's claims to {@link Oracle#checkEarlier}.
   */
  public void recall(List<? extends Store> stores, List<RepairView> repairs) {
    history.readRevisions(stores, repairs);
  }

  /** After a loss, forgets what the replays have shown, since they have missed the lost work. */
  public void startOver() {
    history.startOver();
  }

  /** Then notes an effect as first requested, and each change that any history has made to it. */
  public void wasOnceRight(EffectId id, Run.@Nullable Effect effect) {
    history.wasOnceRight(id, effect);
  }

  /** Notes a change that may have reached its receiver, though no record is left of it. */
  public void lost(EffectId id, Run.@Nullable Effect before, Run.@Nullable Effect after) {
    lost.computeIfAbsent(id.token(), _ -> new ArrayList<>())
        .add(new OpenQuestions.LostChange(before, after));
  }

  /**
   * For a run that cannot know what its restores have lost. Leaves out each reference for which a
   * lost history has sent anything but the first request of an action that is left. Call it after
   * the replay.
   *
   * @return the requests that are still to be checked
   */
  public List<Received> leaveOutLostWork(List<Received> all, Predicate<Received> cameInLostTime) {
    var references = new HashSet<List<String>>();
    for (Received request : all) {
      if (cameInLostTime.test(request)
          && (!request.key().endsWith(".0")
              || history.find(EffectId.tokenOf(request.key())) == null)) {
        references.add(List.of(request.kind(), request.reference()));
      }
    }
    history.forget(references);
    return all.stream()
        .filter(it -> !references.contains(List.of(it.kind(), it.reference())))
        .toList();
  }

  /** Notes that a person has settled an effect, so that its receiver may differ from history. */
  public void resolved(EffectId effect) {
    resolved.add(effect);
  }

  /** These actions' keys have been erased, so each of their effects may be corrected by itself. */
  public void erased(Predicate<ActionId> actions) {
    history.isErased = actions;
  }

  /**
   * Compares the receivers and the listings with what the oracle has just shown.
   *
   * @param stores one replica of each partition, from partition 1 on
   * @param outside what the connectors' receivers logged; those inside are read from the stores
   */
  public Report check(
      Catalog catalog,
      List<? extends Store> stores,
      List<RepairView> repairs,
      List<Received> outside) {
    var received = new ArrayList<>(outside);
    var asked = new ArrayList<EffectView>();
    var decisions = new EnumMap<Cause, Long>(Cause.class);
    var pending = new ArrayList<EffectView>();
    for (int partition = 1; partition <= stores.size(); partition++) {
      Store store = stores.get(partition - 1);
      Outbox outbox = Outbox.reading(store, catalog, partition);
      forEach(
          after -> outbox.views().awaitingDecision(after, PAGE),
          view -> {
            asked.add(view);
            decisions.merge(Objects.requireNonNull(view.cause()), 1L, Long::sum);
          });
      for (RepairView repair : repairs) {
        forEach(
            after -> outbox.views().listed(repair.id(), after, PAGE),
            view -> {
              changed.remove(view.id());
              if (view.status() == Status.PENDING) {
                pending.add(view);
              }
            });
      }
    }
    received.addAll(
        IntStream.rangeClosed(1, stores.size())
            .parallel()
            .filter(partition -> receivesEffects(catalog, catalog.ofPartition(partition)))
            .mapToObj(partition -> readInside(stores.get(partition - 1), catalog))
            .flatMap(List::stream)
            .toList());
    history.endReplay();
    // An effect may be reversed in one partition and sent again to another.
    received.subList(outside.size(), received.size()).sort(Received.BY_OPERATION);
    EffectCheck.Result receivers =
        EffectCheck.of(
            catalog, history, received, new OpenQuestions(asked, resolved).withLost(lost));
    var examples = new ArrayList<>(receivers.examples());
    changed.stream().limit(MAX_EXAMPLES).forEach(id -> examples.add("Not listed: " + id));
    pending.stream().limit(MAX_EXAMPLES).forEach(view -> examples.add("Still pending: " + view));
    var report = new Report(receivers, changed.size(), pending.size(), decisions, examples);
    changed.clear();
    return report;
  }

  private static void forEach(
      Function<@Nullable EffectId, List<EffectView>> pages, Consumer<EffectView> visitor) {
    for (var page = pages.apply(null); !page.isEmpty(); page = pages.apply(page.getLast().id())) {
      page.forEach(visitor);
    }
  }

  private static boolean receivesEffects(Catalog catalog, Deployment receiver) {
    return catalog.services().stream()
        .flatMap(sender -> sender.service().effects().stream())
        .anyMatch(
            kind ->
                kind.route() instanceof EffectKind.Inside<?> inside
                    && inside.endpoint().service().equals(receiver.name()));
  }

  private static List<Received> readInside(Store store, Catalog catalog) {
    var received = new ArrayList<Received>();
    var archive = new Archive(store);
    List<Action> page = archive.actions(0, PAGE);
    while (!page.isEmpty()) {
      page.forEach(action -> Received.of(action, catalog).ifPresent(received::add));
      page = archive.actions(page.getLast().position().clock(), PAGE);
    }
    return received;
  }
}
