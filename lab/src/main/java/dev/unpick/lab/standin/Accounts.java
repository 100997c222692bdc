package dev.unpick.lab.standin;

import dev.unpick.lab.standin.OutsideHistory.Course;
import dev.unpick.lab.standin.OutsideHistory.State;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * History as a provider sees it, which knows references and payloads but no actions. It covers the
 * references under which one action lost an effect and another gained one. For those only the net
 * change of each stage may show. After a loss it covers them all.
 */
final class Accounts {
  /** A receiver inside is not told the reference, so all of its kind's are one account. */
  record Name(String service, String kind, String reference) {}

  /** What one payload under one name may cause, and what it has caused. */
  static final class Item {
    final String payload;
    long sendsLeft;
    long takeBacksLeft;

    /** How often it has been wanted again after it was to be taken back. */
    long returns;

    long wanted;
    long held;

    private Item(String payload) {
      this.payload = payload;
    }
  }

  /** The changed effects of one name. */
  static final class Account {
    final Name name;
    final EffectKind<?> kind;
    final Set<Course> courses = new LinkedHashSet<>();

    /** By {@link Payloads#words}. */
    final Map<Object, Item> items = new LinkedHashMap<>();

    /** How many more may stand at once, if each is taken back before its successor is sent. */
    long room;

    /** What was to go in a stage in which another payload was wanted again. */
    final Set<Item> displaced = new HashSet<>();

    private Account(Name name, EffectKind<?> kind) {
      this.name = name;
      this.kind = kind;
    }

    Item item(String payload) {
      return items.computeIfAbsent(Payloads.words(kind, payload), _ -> new Item(payload));
    }

    boolean isInside() {
      return kind.route() instanceof EffectKind.Inside;
    }
  }

  private final Catalog catalog;
  private final Map<Name, Account> accounts = new LinkedHashMap<>();
  private final Map<String, Course> pooled = new HashMap<>();

  Accounts(Catalog catalog, OutsideHistory history) {
    this.catalog = catalog;
    var changed = new LinkedHashMap<Name, Set<Course>>();
    for (Course course : history.byToken().values()) {
      if (history.hasGaps() || course.from(0).size() > 1) {
        names(course)
            .forEach(name -> changed.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(course));
      }
    }
    var open = new ArrayDeque<Name>();
    changed.forEach(
        (name, courses) -> {
          if (history.hasGaps() || mayMove(name, courses)) {
            open.add(name);
          }
        });
    // An effect whose reference has changed brings its other references along.
    while (!open.isEmpty()) {
      Name name = open.remove();
      Set<Course> courses = changed.remove(name);
      if (courses != null) {
        var twins = new LinkedHashSet<>(courses);
        for (Course course : courses) {
          if (history.isErased.test(course.id.action())) {
            twins.remove(course);
            enter(name, Set.of(course));
          }
        }
        enter(name, twins);
        courses.forEach(course -> open.addAll(names(course)));
      }
    }
  }

  private List<Name> names(Course course) {
    return course.from(0).stream()
        .map(state -> name(course, state.effect()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private @Nullable Name name(Course course, Run.@Nullable Effect effect) {
    String service = catalog.ofPartition(course.id.action().partition()).name();
    return effect == null ? null : new Name(service, effect.kind(), effect.reference());
  }

  private boolean mayMove(Name name, Set<Course> courses) {
    boolean lost = false;
    boolean gained = false;
    for (Course course : courses) {
      List<State> states = course.from(0);
      for (int index = 0; index < states.size(); index++) {
        if (name.equals(name(course, states.get(index).effect()))) {
          gained |= index > 0;
          lost |= index < states.size() - 1;
        }
      }
    }
    return courses.size() > 1 && lost && gained;
  }

  /** Adds what one reference's effects may cause: whatever stands first, and each net change. */
  private void enter(Name name, Set<Course> courses) {
    Deployment service = catalog.serviceOrThrow(name.service);
    EffectKind<?> kind = Objects.requireNonNull(service.effect(name.kind));
    Account account = accounts.computeIfAbsent(visible(name, kind), key -> new Account(key, kind));
    var changes = new TreeMap<Long, Map<Item, Long>>();
    for (Course course : courses) {
      account.courses.add(course);
      pooled.put(course.id.token(), course);
      Item before = null;
      for (State state : course.from(0)) {
        Run.Effect effect = state.effect();
        Item after =
            effect != null && name.equals(name(course, effect))
                ? account.item(effect.payload())
                : null;
        Map<Item, Long> stage = changes.computeIfAbsent(state.stage(), _ -> new LinkedHashMap<>());
        if (before != null) {
          stage.merge(before, -1L, Long::sum);
        }
        if (after != null) {
          stage.merge(after, 1L, Long::sum);
        }
        before = after;
      }
    }
    for (Map<Item, Long> stage : changes.values()) {
      boolean anyReturns =
          stage.entrySet().stream()
              .anyMatch(it -> it.getValue() > 0 && it.getKey().takeBacksLeft > 0);
      stage.forEach(
          (item, change) -> {
            if (anyReturns && change < 0) {
              account.displaced.add(item);
            }
            item.wanted += change;
            item.returns = Math.min(item.takeBacksLeft, item.returns + Math.max(0, change));
            item.sendsLeft += Math.max(0, change);
            item.takeBacksLeft += Math.max(0, -change);
          });
      account.room += Math.max(0, stage.values().stream().reduce(0L, Long::sum));
    }
  }

  private static Name visible(Name name, EffectKind<?> kind) {
    return kind.route() instanceof EffectKind.Inside ? new Name(name.service, name.kind, "") : name;
  }

  @Nullable Account find(String service, EffectKind<?> kind, String reference) {
    return accounts.get(visible(new Name(service, kind.name(), reference), kind));
  }

  /** Null unless the effect is in some account. */
  @Nullable Course course(String token) {
    return pooled.get(token);
  }

  List<Account> all() {
    return new ArrayList<>(accounts.values());
  }
}
