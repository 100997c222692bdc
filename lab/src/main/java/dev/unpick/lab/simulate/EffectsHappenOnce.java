package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.lab.standin.OutsideAudit;
import dev.unpick.lab.standin.Received;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Decision;
import dev.unpick.oracle.Oracle;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Promises 3 and 4, outside. A repair that is done lists every effect that it changed. In the end
 * each receiver holds what the oracle says, once, unless a person has been asked, or a repair has
 * changed an effect of an erased key.
 *
 * <p>It must come after the checker that runs the oracle.
 */
final class EffectsHappenOnce implements Checker, Consumer<Oracle.Effect> {
  private final Catalog heard;
  private final Checker changes;
  private final List<Decision> left = new ArrayList<>();

  private final MemoryCluster cluster;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Losses losses;
  private final Predicate<ActionId> isErased;
  private final List<Map.Entry<EffectId, Long>> words = new ArrayList<>();

  /** Changed effects whose listings may have expired, or have been lost. */
  private final Set<EffectId> perhapsLeft = new HashSet<>();

  private final OutsideAudit audit = new OutsideAudit();

  EffectsHappenOnce(
      Application application,
      MemoryCluster cluster,
      Replicas replicas,
      Repairs repairs,
      Rollout rollout,
      Losses losses,
      Predicate<ActionId> isErased) {
    this.isErased = isErased;
    audit.erased(isErased);
    this.losses = losses;
    heard = application.asHeard();
    changes =
        application.changesKinds()
            ? new EffectsOutliveDeployments(application, cluster, replicas, rollout, left)
            : new Checker() {};
    this.cluster = cluster;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  /**
   * Each change that any history made may have left, once. What only lost actions wanted is beyond
   * any repair, unless an action that ran in their place asked for the same.
   */
  void allowForLosses() {
    audit.startOver();
    losses.effects().keySet().forEach(id -> audit.wasOnceRight(id, losses.asRecorded(id)));
    losses.revisions.all().forEach(change -> audit.wasOnceRight(change.id(), change.after()));
    losses
        .revisions
        .told(cluster, replicas, repairs.views(), losses.includeOrders())
        .forEach(change -> audit.lost(change.id(), change.before(), change.after()));
    var wanted = new HashSet<List<Object>>();
    losses
        .effects()
        .forEach(
            (id, forms) -> {
              Position action = id.action().position();
              if (!losses.has(action) && !isLostReplay(id.action())) {
                wanted.add(List.of(losses.lineage(action), forms.iterator().next()));
              }
            });
    losses
        .effects()
        .forEach(
            (id, forms) -> {
              Position action = id.action().position();
              for (Run.Effect form : forms) {
                if (losses.has(action) && !wanted.contains(List.of(losses.lineage(action), form))) {
                  audit.lost(id, null, form);
                }
              }
            });
  }

  /** A call that only a lost replay made has run in nobody's place, though its caller is left. */
  private boolean isLostReplay(ActionId call) {
    return losses.wasAddedInLostTime(call)
        && new Archive(replicas.stores().get(call.partition() - 1)).revised(call.position())
            == null;
  }

  /** A listing expires with its history, so an old change need not be listed any more. */
  @Override
  public void accept(Oracle.Effect effect) {
    long age = cluster.timeline().now() - effect.id().action().position().clock();
    boolean expired = age > TimeUnit.MICROSECONDS.convert(cluster.settings().retention());
    if ((expired || losses.any()) && !Objects.equals(effect.first(), effect.right())) {
      perhapsLeft.add(effect.id());
    }
    if (expired) {
      audit.acceptExpired(effect);
    } else {
      audit.accept(effect);
    }
  }

  /** A person has said that an effect's receiver is to stay as it is. */
  void left(Decision question) {
    EffectId effect = EffectId.parse(question.id());
    audit.resolved(effect);
    left.add(question);
    if (question.repair() != 0) {
      words.add(Map.entry(effect, question.repair()));
    }
  }

  /** Who said so stays in its repair's listing, also once its action has expired. */
  private void checkListed(EffectId effect, long repair) {
    int partition = effect.action().partition();
    require(
        Outbox.reading(cluster.group(partition).store(), cluster.catalog(), partition)
            .views()
            .listed(repair, null, Integer.MAX_VALUE)
            .stream()
            .anyMatch(view -> view.id().equals(effect) && !view.decisions().isEmpty()),
        () -> "Repair " + repair + " no longer says who left " + effect + repairs);
  }

  @Override
  public void repairDone(RepairView repair) {
    if (repair.overtakes()) {
      takeEffectsWithout(Objects.requireNonNull(repair.turn()).ahead());
    }
    OutsideAudit.Report report = audit();
    require(report.unlisted() == 0, () -> "Done, with effects unlisted: " + report);
  }

  /** No replay gives what is right while a repair is half published, so the record has to. */
  private void takeEffectsWithout(long publishing) {
    var effects = new TreeMap<Position, List<Oracle.Effect>>();
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      for (Revised action : Replicas.history(replicas.stores().get(partition - 1)).values()) {
        var id = new ActionId(partition, action.action().position());
        Run first = action.action().run();
        Run right =
            action.revisions().stream()
                .filter(it -> it.repair() != publishing)
                .map(Revision::run)
                .reduce(first, (_, later) -> later);
        effects.put(
            id.position(),
            Stream.concat(first.effects().stream(), right.effects().stream())
                .map(Run.Effect::name)
                .distinct()
                .map(
                    name ->
                        new Oracle.Effect(
                            new EffectId(id, name), named(first, name), named(right, name)))
                .toList());
      }
    }
    effects.values().forEach(own -> own.forEach(this));
  }

  private static Run.@Nullable Effect named(Run run, String name) {
    return run.effects().stream().filter(it -> it.name().equals(name)).findFirst().orElse(null);
  }

  /** An erased key's effect may stay wrong, if its repair says that it was kept. */
  private void allowForErasures() {
    losses.revisions.all().forEach(it -> perhapsLeft.add(it.id()));
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      var views =
          Outbox.reading(replicas.stores().get(partition - 1), cluster.catalog(), partition)
              .views();
      for (RepairView repair : repairs.views()) {
        views.listed(repair.id(), null, Integer.MAX_VALUE).stream()
            .filter(it -> it.status() == Status.KEPT)
            .forEach(it -> perhapsLeft.add(it.id()));
      }
    }
    perhapsLeft.stream().filter(it -> isErased.test(it.action())).forEach(audit::resolved);
  }

  @Override
  public void ended() {
    allowForErasures();
    changes.ended();
    words.forEach(word -> checkListed(word.getKey(), word.getValue()));
    OutsideAudit.Report report = audit();
    require(report.isClean(), () -> report.examples().getFirst() + "\n  " + report + repairs);
  }

  private OutsideAudit.Report audit() {
    List<Received> received =
        cluster.receivers().log().stream().map(attempt -> Received.of(attempt, 0)).toList();
    return audit.check(heard, replicas.stores(), repairs.views(), received);
  }
}
