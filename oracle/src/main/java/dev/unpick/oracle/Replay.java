package dev.unpick.oracle;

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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The serial order: merges the partitions' records with the calls that the replay creates. */
final class Replay {
  /** Actions of one partition, in position order. */
  interface Source {
    int partition();

    /** The next action, or null at the end. */
    @Nullable Revised next();
  }

  private record Head(Position position, Revised entry, Source source) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return position.compareTo(other.position);
    }
  }

  private final Calls calls;
  private final Serials serials;
  private final Audit audit;
  private final Consumer<Oracle.Effect> effects;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  Replay(Serials serials, Calls calls, Audit audit, Consumer<Oracle.Effect> effects) {
    this.calls = calls;
    this.serials = serials;
    this.audit = audit;
    this.effects = effects;
  }

  /** Whether it has any use for an action. Its sources may leave out the others. */
  static boolean concerns(Subject subject, Run right) {
    Action action = subject.action();
    return action.origin() instanceof Origin.Called
        || !action.position().isLive()
        || reachesOut(action.run())
        || reachesOut(right)
        || !subject.serials().isEmpty();
  }

  private static boolean reachesOut(Run run) {
    return !run.calls().isEmpty() || !run.effects().isEmpty();
  }

  /** Plays the sources to their ends. It can then go on with later ones. */
  void run(List<? extends Source> sources, Function<Subject, Judgement> player) {
    sources.forEach(this::advance);
    while (!heads.isEmpty() || calls.nextCreated() != null) {
      Subject subject = next();
      passOn(subject, player.apply(subject));
    }
  }

  private void advance(Source source) {
    Revised entry = source.next();
    if (entry != null) {
      heads.add(new Head(entry.action().position(), entry, source));
    }
  }

  private Subject next() {
    Head head = heads.peek();
    Calls.Created created = calls.nextCreated();
    if (head == null || (created != null && created.action().position().isBefore(head.position))) {
      Calls.Created unknown = calls.takeCreated();
      return new Subject(unknown.partition(), Revised.never(unknown.action()), unknown.input());
    }
    advance(heads.remove().source);
    int partition = head.source.partition();
    Action action = head.entry.action();
    if (created != null && created.action().position().equals(head.position)) {
      audit.checkCreated(calls.takeCreated(), partition, head.entry);
      return new Subject(partition, head.entry, created.input());
    }
    String offered = action.run().input();
    if (action.origin() instanceof Origin.Called origin) {
      offered = calls.offerTo(partition, head.entry, origin);
    }
    return new Subject(partition, head.entry, offered);
  }

  private void passOn(Subject subject, Judgement right) {
    audit.checkSerials(subject, right, serials);
    calls.send(subject.partition(), subject.recorded(), right.run().calls());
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
