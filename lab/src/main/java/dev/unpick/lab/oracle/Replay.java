package dev.unpick.lab.oracle;

import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The serial order: merges the partitions' records with the calls that the replay creates. */
final class Replay {
  /** One partition's actions, in position order. */
  interface Source {
    int partition();

    /** The next action, or null at the end. */
    @Nullable Revised next();
  }

  private record Head(Position position, Revised entry, Source feed) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return position.compareTo(other.position);
    }
  }

  private final World world;
  private final Calls calls;
  private final Judge judge;
  private final Audit audit;
  private final Predicate<Revised> audited;
  private final Consumer<Oracle.Effect> effects;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  Replay(
      World world,
      Calls calls,
      Judge judge,
      Audit audit,
      Predicate<Revised> audited,
      Consumer<Oracle.Effect> effects) {
    this.world = world;
    this.calls = calls;
    this.judge = judge;
    this.audit = audit;
    this.audited = audited;
    this.effects = effects;
  }

  void run(List<? extends Source> feeds) {
    feeds.forEach(this::advance);
    while (!heads.isEmpty() || calls.nextCreated() != null) {
      play(next());
    }
  }

  private void advance(Source feed) {
    Revised entry = feed.next();
    if (entry != null) {
      heads.add(new Head(entry.action().position(), entry, feed));
    }
  }

  private Subject next() {
    Head head = heads.peek();
    Calls.Created created = calls.nextCreated();
    if (head == null || (created != null && created.action().position().isBefore(head.position))) {
      Calls.Created unknown = calls.takeCreated();
      return new Subject(unknown.partition(), Revised.never(unknown.action()), unknown.input());
    }
    advance(heads.remove().feed);
    int partition = head.feed.partition();
    Action action = head.entry.action();
    if (created != null && created.action().position().equals(head.position)) {
      calls.takeCreated();
      if (audited.test(head.entry)) {
        audit.checkCreated(created, partition, head.entry);
      }
      return new Subject(partition, head.entry, created.input());
    }
    String offered = action.run().input();
    if (action.origin() instanceof Origin.Called origin) {
      offered = head.position.isLive() ? calls.arrive(partition, action, origin) : null;
    }
    return new Subject(partition, head.entry, offered);
  }

  private void play(Subject subject) {
    Judgement right = judge.judge(subject);
    if (audited.test(subject.recorded())) {
      audit.check(subject, right);
    }
    world.apply(subject.partition(), subject.action().position(), right.run());
    calls.send(subject.partition(), subject.action(), right.run().calls());
    if (!subject.action().run().effects().isEmpty() || !right.run().effects().isEmpty()) {
      pair(subject, subject.action().run(), right.run()).forEach(effects);
    }
  }

  /** The effects of two runs of an action, lined up by name. */
  static List<Oracle.Effect> pair(Subject subject, Run first, Run right) {
    var unpaired = new LinkedHashMap<String, Run.Effect>();
    right.effects().forEach(effect -> unpaired.put(effect.name(), effect));
    var pairs = new ArrayList<Oracle.Effect>();
    for (Run.Effect effect : first.effects()) {
      var id = new EffectId(subject.id(), effect.name());
      pairs.add(new Oracle.Effect(id, effect, unpaired.remove(effect.name())));
    }
    unpaired.forEach(
        (name, effect) ->
            pairs.add(new Oracle.Effect(new EffectId(subject.id(), name), null, effect)));
    return pairs;
  }
}
