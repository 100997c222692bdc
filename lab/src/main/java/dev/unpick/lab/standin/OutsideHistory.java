package dev.unpick.lab.standin;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each outside effect should have been, stage by stage. Stage 0 is as first requested, and
 * each later one follows a repair. A receiver may skip a stage, and may never go back.
 */
final class OutsideHistory {
  /**
   * What was right from one stage until the next state's.
   *
   * @param effect null if nothing should stand
   * @param claimedBy the repair whose revision says so; 0 if it is first requested or replayed so
   */
  record State(long stage, Run.@Nullable Effect effect, long claimedBy) {}

  /** One effect's states. No two neighbours are equal. */
  static final class Course {
    final EffectId id;
    private final List<State> states = new ArrayList<>(1);
    private long replayedAt;

    private Course(EffectId id, Run.@Nullable Effect first) {
      this.id = id;
      states.add(new State(0, first, 0));
    }

    State last() {
      return states.getLast();
    }

    /** The state at a stage, and all that follow it. */
    List<State> from(long stage) {
      int index = states.size() - 1;
      while (states.get(index).stage() > stage) {
        index--;
      }
      return states.subList(index, states.size());
    }

    private void add(State state) {
      if (!Objects.equals(state.effect(), last().effect())) {
        states.add(state);
      }
    }
  }

  private final Map<String, Course> byToken = new HashMap<>();
  private long stage = 1;
  private boolean hasGaps;

  /** Takes the stages so far from the engine's revisions. Call it before any replay is noted. */
  void readRevisions(List<? extends Store> stores, List<RepairView> repairs) {
    Map<Long, Long> orders =
        repairs.stream().collect(Collectors.toMap(RepairView::id, RepairView::order));
    for (int partition = 1; partition <= stores.size(); partition++) {
      int number = partition;
      new Archive(stores.get(partition - 1))
          .forEachRevised(revised -> noteRevisions(number, revised, orders));
    }
    stage += orders.values().stream().reduce(0L, Math::max);
  }

  void startOver() {
    byToken.clear();
    hasGaps = true;
  }

  /** Notes what was right next, in a history of which a part is lost. */
  void wasOnceRight(EffectId id, Run.@Nullable Effect effect) {
    open(id, effect).add(new State(stage++, effect, 0));
  }

  /** If so, an action may have taken over what a lost one had sent. */
  boolean hasGaps() {
    return hasGaps;
  }

  /** Notes one effect of a replay. */
  void replayed(Oracle.Effect effect) {
    Course course = open(effect.id(), effect.first());
    course.add(new State(stage, effect.right(), 0));
    course.replayedAt = stage;
  }

  /** What the replay has not shown should not stand. */
  void endReplay() {
    for (Course course : byToken.values()) {
      if (course.replayedAt != stage) {
        course.add(new State(stage, null, 0));
      }
    }
    stage++;
  }

  /**
   * Forgets the effects that have had one of these references. Their other references are added to
   * the set, and forgotten too.
   */
  void forget(Set<List<String>> kindsAndReferences) {
    int known;
    do {
      known = kindsAndReferences.size();
      for (Course course : List.copyOf(byToken.values())) {
        List<List<String>> own =
            course.states.stream()
                .flatMap(it -> Stream.ofNullable(it.effect()))
                .map(it -> List.of(it.kind(), it.reference()))
                .toList();
        if (own.stream().anyMatch(kindsAndReferences::contains)) {
          kindsAndReferences.addAll(own);
          byToken.remove(course.id.token());
        }
      }
    } while (kindsAndReferences.size() > known);
  }

  @Nullable Course find(String token) {
    return byToken.get(token);
  }

  /** An erased action's effect is paired with no other. */
  Predicate<ActionId> isErased = _ -> false;

  Map<String, Course> byToken() {
    return Collections.unmodifiableMap(byToken);
  }

  private void noteRevisions(int partition, Revised revised, Map<Long, Long> orders) {
    var action = new ActionId(partition, revised.action().position());
    Run first = revised.action().run();
    List<String> names =
        Stream.concat(Stream.of(first), revised.revisions().stream().map(Revision::run))
            .flatMap(run -> run.effects().stream())
            .map(Run.Effect::name)
            .distinct()
            .toList();
    for (String name : names) {
      Course course = open(new EffectId(action, name), named(first, name));
      for (Revision revision : revised.revisions()) {
        long order = orders.getOrDefault(revision.repair(), 0L);
        course.add(new State(order, named(revision.run(), name), revision.repair()));
      }
    }
  }

  private Course open(EffectId id, Run.@Nullable Effect first) {
    return byToken.computeIfAbsent(id.token(), _ -> new Course(id, first));
  }

  private static Run.@Nullable Effect named(Run run, String name) {
    return run.effects().stream().filter(one -> one.name().equals(name)).findFirst().orElse(null);
  }
}
