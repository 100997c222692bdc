package dev.unpick.lab.simulate;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.PrincipalState.InForce;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.oracle.GivenOrder;
import dev.unpick.oracle.Oracle;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The orders that count once the coordinator has been resumed, from what the simulator saw it
 * publish in any history. A repair that had ended stands, though its record is lost, and one that
 * never began to publish does not. What a repair orders about principals also stands if any
 * partition still has a revision of it.
 *
 * <p>The rest of a lost repair that was cut short, or of which partitions may have lost a part, may
 * or may not hold. So the stores say what does, for just the principals, actions and patches that
 * it was about. Even there no other repair's revocation may be dropped or revived.
 */
final class OrdersInForce {
  /** Above every repair's number. */
  private static final long NAMESAKES = 1_000_000;

  /** A repair that has begun to publish. */
  private record Published(RepairView view, List<GivenOrder> verdicts, boolean lost) {
    boolean isDone() {
      return view.doneMicros() != 0;
    }

    /** A cut-off leader's last batches can end a repair that its successor had ended too. */
    boolean hasEndedAs(RepairView again, List<GivenOrder> itsVerdicts) {
      return lost
          && isDone()
          && view.id() == again.id()
          && view.createdMicros() == again.createdMicros()
          && view.rulings().equals(again.rulings())
          && verdicts.equals(itsVerdicts)
          && again.orders().equals(view.orders());
    }

    Stream<String> principals() {
      return view.rulings().stream()
          .flatMap(
              it -> it instanceof Ruling.OnPrincipal on ? Stream.of(on.principal()) : Stream.of());
    }

    boolean takesBack(Published other) {
      return view.rulings().stream()
          .anyMatch(it -> it instanceof Ruling.TakeBack back && back.repair() == other.view.id());
    }

    List<String> authors() {
      return Stream.concat(
              view.orders().stream().map(RepairView.Order::principal),
              verdicts.stream().flatMap(it -> it.names().stream()))
          .toList();
    }
  }

  private final MemoryCluster cluster;
  private final Replicas replicas;
  private final Repairs repairs;
  private final OrdersAreAsGiven orders;

  /** In the sequence in which they ended. */
  private final List<Published> published = new ArrayList<>();

  private boolean partitionsWentBack;
  private long wentBackAt = Long.MAX_VALUE;

  OrdersInForce(
      MemoryCluster cluster, Replicas replicas, Repairs repairs, OrdersAreAsGiven orders) {
    this.cluster = cluster;
    this.replicas = replicas;
    this.repairs = repairs;
    this.orders = orders;
  }

  /** Call it when a repair begins to publish, when its rulings then change, and when it ends. */
  void note(RepairView repair) {
    if (onlyRecallsALostOne(repair)) {
      return;
    }
    if (repair.state() == RepairView.State.DISCARDED) {
      published.removeIf(it -> it.view.id() == repair.id() && !it.lost);
      return;
    }
    List<GivenOrder> verdicts = orders.find(repair);
    if (published.stream().anyMatch(it -> it.hasEndedAs(repair, verdicts))) {
      return;
    }
    published.removeIf(
        it ->
            it.view.id() == repair.id()
                && (!it.lost
                    || (!it.isDone()
                        && it.view.createdMicros() == repair.createdMicros()
                        && verdicts.containsAll(it.verdicts))));
    published.add(new Published(repair, verdicts, false));
  }

  /** One that the lost history had discarded counts as new, once somebody applies it again. */
  private boolean onlyRecallsALostOne(RepairView repair) {
    List<String> commands = repair.orders().stream().map(RepairView.Order::command).toList();
    int lost = commands.lastIndexOf("lost");
    int apply = commands.lastIndexOf("apply");
    // That may be before the coordinator has found out what it has lost.
    boolean isAppliedAgain =
        apply > lost || (apply >= 0 && repair.orders().get(apply).atMicros() > wentBackAt);
    return lost >= 0
        && (!isAppliedAgain
            || published.stream().anyMatch(it -> it.lost && it.view.id() == repair.id()));
  }

  void wentBack(int group) {
    if (group != Catalog.COORDINATOR) {
      partitionsWentBack = true;
      return;
    }
    wentBackAt = cluster.coordinator().wallClock();
    published.replaceAll(
        it ->
            repairs.has(it.view.id()) && repairs.of(it.view.id()).doneAt != Repairs.NEVER
                ? it
                : new Published(it.view, it.verdicts, true));
  }

  Oracle oracle(Catalog catalog) {
    List<Published> cutShort = published.stream().filter(this::mayBePartial).toList();
    var openPrincipals = new TreeSet<String>();
    Set<Long> revising = revisingRepairs();
    List<Published> unsure =
        cutShort.stream()
            .filter(it -> hasNamesake(it) || !revising.contains(it.view.id()))
            .toList();
    unsure.stream().flatMap(Published::principals).forEach(openPrincipals::add);
    openPrincipals.forEach(it -> checkBounds(it, unsure));
    var openActions = new HashSet<Position>();
    for (Published repair : published) {
      if (cutShort.contains(repair)
          || !Collections.disjoint(repair.authors(), openPrincipals)
          || isOutOfReach(repair)) {
        addActions(repair, openActions);
      }
    }

    var views = new LinkedHashMap<Long, RepairView>();
    var verdicts = new HashMap<Long, List<GivenOrder>>();
    long order = 0;
    for (RepairView repair : repairs.views()) {
      views.put(repair.id(), done(repair.id(), ++order, List.of(), List.of()));
    }
    for (Published repair : published) {
      if ((repair.isDone() || repair.lost) && !unsure.contains(repair)) {
        var rulings = new ArrayList<>(repair.view.rulings());
        rulings.removeIf(
            it -> it instanceof Ruling.OnPrincipal on && openPrincipals.contains(on.principal()));
        long id = repair.view.id();
        views.put(id, done(id, ++order, rulings, repair.view.orders()));
        verdicts.put(
            id,
            repair.verdicts.stream()
                .filter(it -> !openActions.contains(homeOf(it.verdict().action())))
                .toList());
      } else if (unsure.contains(repair) && isPatchLogged(repair.view)) {
        long id = numberOf(repair);
        views.put(id, done(id, ++order, patchesOf(repair), List.of()));
      }
    }
    long last = views.keySet().stream().reduce(0L, Math::max) + 1;
    views.put(last, done(last, order + 1, storedRevocations(openPrincipals), List.of()));
    verdicts.put(last, storedVerdicts(openActions));
    return Oracle.of(catalog, replicas.stores(), List.copyOf(views.values()))
        .withOrders(repair -> verdicts.getOrDefault(repair.id(), List.of()));
  }

  /** A patch is whole: it holds in every partition, or in none. */
  private boolean isPatchLogged(RepairView repair) {
    return log().patchings().stream()
        .anyMatch(it -> it.repair() == repair.id() && it.createdMicros() == repair.createdMicros());
  }

  /** Its own, unless a namesake has that too. */
  private long numberOf(Published repair) {
    return hasNamesake(repair) ? NAMESAKES + published.indexOf(repair) : repair.view.id();
  }

  private List<Ruling> patchesOf(Published repair) {
    var rulings = new ArrayList<Ruling>();
    for (Ruling ruling : repair.view.rulings()) {
      if (ruling instanceof Ruling.Patch) {
        rulings.add(ruling);
      } else if (ruling instanceof Ruling.Unpatch(long made, Ruling.Patch patch)) {
        published.stream()
            .filter(it -> it.view.id() == made && it.view.rulings().contains(patch))
            .forEach(it -> rulings.add(new Ruling.Unpatch(it.lost ? numberOf(it) : made, patch)));
      }
    }
    return rulings;
  }

  private boolean mayBePartial(Published repair) {
    return repair.lost && (!repair.isDone() || partitionsWentBack || hasNamesake(repair));
  }

  private boolean hasNamesake(Published repair) {
    return published.stream().filter(it -> it.view.id() == repair.view.id()).count() > 1;
  }

  private Set<Long> revisingRepairs() {
    var ids = new HashSet<Long>();
    for (MemoryStore store : replicas.stores()) {
      new Archive(store).forEachRevised(it -> it.revisions().forEach(one -> ids.add(one.repair())));
    }
    return ids;
  }

  /** What is stored lies between what the unsure repairs would leave if all or none stood. */
  private void checkBounds(String principal, List<Published> unsure) {
    var must = new TreeSet<Long>();
    var may = new HashMap<Long, Published>();
    var ever = new HashMap<Long, Published>();
    for (Published repair : published) {
      boolean stands = repair.isDone() && !unsure.contains(repair);
      for (Ruling ruling : repair.view.rulings()) {
        if (!(ruling instanceof Ruling.OnPrincipal on) || !on.principal().equals(principal)) {
          continue;
        }
        // Where two histories have ruled on one principal, the stricter wins.
        Predicate<Published> isEnded = it -> stands && (!it.lost || repair.lost);
        switch (on) {
          case Ruling.Revoke _ -> {
            may.put(repair.view.id(), repair);
            ever.putAll(may);
            if (stands) {
              must.add(repair.view.id());
            }
          }
          case Ruling.Reinstate _ -> {
            must.clear();
            may.values().removeIf(isEnded);
          }
          case Ruling.Retract(_, long stopped) -> {
            must.remove(stopped);
            may.computeIfPresent(stopped, (_, it) -> isEnded.test(it) ? null : it);
          }
          case Ruling.Restore _ -> may.putAll(ever);
          case Ruling.Unblock _ -> {}
        }
      }
    }
    List<Long> stored = stateOf(principal).inForce().stream().map(InForce::repair).toList();
    if (!stored.containsAll(must) || !may.keySet().containsAll(stored)) {
      throw new Violation(
          StateEqualsSerialReplay.class,
          "%s is revoked by %s, but must be by %s and may be by %s%s"
              .formatted(principal, stored, must, may.keySet(), repairs));
    }
  }

  private PrincipalState stateOf(String principal) {
    return log().current().of(principal);
  }

  private RevocationLog log() {
    return new RevocationLog(new Staging(cluster.coordinator().store(), 0, 1));
  }

  /** A later order about a lost repair, or about its author, cannot find its verdicts. */
  private boolean isOutOfReach(Published repair) {
    return repair.lost
        && published.stream()
            .skip(published.indexOf(repair) + 1L)
            .filter(it -> !it.lost)
            .anyMatch(
                it -> it.takesBack(repair) || it.principals().anyMatch(repair.authors()::contains));
  }

  /** Those of its verdicts, and of the verdicts that it takes back or restores. */
  private void addActions(Published repair, Set<Position> actions) {
    repair.verdicts.forEach(it -> actions.add(homeOf(it.verdict().action())));
    published.stream().filter(repair::takesBack).forEach(it -> addActions(it, actions));
  }

  private Position homeOf(ActionId id) {
    Revised action = new Archive(replicas.stores().get(id.partition() - 1)).revised(id.position());
    return action == null ? id.position() : action.action().home().position();
  }

  private List<Ruling> storedRevocations(Set<String> principals) {
    return principals.stream().<Ruling>flatMap(it -> stateOf(it).revocations().stream()).toList();
  }

  private List<GivenOrder> storedVerdicts(Set<Position> actions) {
    // A call that has moved has left its older logs where it was.
    Map<Position, Revised> byHome = new LinkedHashMap<>();
    var latest =
        Comparator.comparing((Revised it) -> it.offered() != null)
            .thenComparingInt(it -> it.verdicts().entries().size());
    for (MemoryStore store : replicas.stores()) {
      new Archive(store)
          .forEachRevised(
              it -> byHome.merge(it.action().home().position(), it, BinaryOperator.maxBy(latest)));
    }
    byHome.keySet().retainAll(actions);
    return byHome.values().stream()
        .flatMap(action -> action.verdicts().inForce().stream())
        .map(it -> new GivenOrder(it.verdict(), !it.verdict().answers(), List.of(), 0, 0))
        .toList();
  }

  private static RepairView done(
      long id, long order, List<Ruling> rulings, List<RepairView.Order> orders) {
    return new RepairView(
        id,
        RepairView.State.DONE,
        rulings,
        orders,
        order,
        null,
        null,
        1,
        1,
        1,
        0,
        0,
        List.of(),
        List.of(),
        0,
        true,
        List.of(),
        List.of(),
        null,
        List.of(),
        null,
        null,
        null,
        List.of(),
        null,
        null,
        null,
        null);
  }
}
