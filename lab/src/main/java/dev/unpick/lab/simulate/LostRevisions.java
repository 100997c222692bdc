package dev.unpick.lab.simulate;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes to effects that only a lost repair had made. If no redo changes such an effect,
 * no outbox says what left for it. The question about the loss must then name that effect.
 */
final class LostRevisions {
  record Change(
      long repair, EffectId id, Run.@Nullable Effect before, Run.@Nullable Effect after) {}

  private final Set<Change> everMade = new LinkedHashSet<>();

  /** Those of every history, in the sequence in which they were first published. */
  List<Change> all() {
    return List.copyOf(everMade);
  }

  void note(ActionId id, Revised action) {
    everMade.addAll(changesOf(id, action));
  }

  static List<Change> changesOf(ActionId id, Revised action) {
    var changes = new ArrayList<Change>();
    Run before = action.action().run();
    for (Revision revision : action.revisions()) {
      Run after = revision.run();
      for (String name :
          Stream.concat(before.effects().stream(), after.effects().stream())
              .map(Run.Effect::name)
              .distinct()
              .toList()) {
        changes.add(
            new Change(
                revision.repair(),
                new EffectId(id, name),
                named(before, name),
                named(after, name)));
      }
      before = after;
    }
    changes.removeIf(it -> Objects.equals(it.before, it.after));
    return changes;
  }

  static Run.@Nullable Effect named(Run run, String name) {
    return run.effects().stream().filter(it -> it.name().equals(name)).findFirst().orElse(null);
  }

  /**
   * Those that an operator has been told to look for.
   *
   * @param coordinatorWasResumed it may then know nothing of the repair, and can name only the time
   */
  List<Change> told(
      MemoryCluster cluster,
      Replicas replicas,
      List<RepairView> repairs,
      boolean coordinatorWasResumed) {
    var inspector = cluster.inspector(Viewer.operator(Desk.OPERATOR));
    List<Question> asked =
        repairs.stream()
            .flatMap(repair -> repair.questions().stream())
            .filter(it -> it.kind() == Question.Kind.HISTORY_LOST)
            .toList();
    Set<Long> redos = asked.stream().map(it -> it.key().repair()).collect(Collectors.toSet());
    List<String> notes =
        asked.stream()
            .flatMap(it -> Page.all(paging -> inspector.questionItems(it.id(), paging)).stream())
            .map(QuestionItem::note)
            .toList();
    var told = new ArrayList<Change>();
    for (Change change : everMade) {
      ActionId action = change.id.action();
      String group = cluster.catalog().groupName(action.partition());
      Predicate<String> warns =
          note ->
              note.endsWith(", as " + change.id)
                  || (coordinatorWasResumed
                      && (note.startsWith(group + " may have lost what")
                          || note.startsWith(group + " has lost all")));
      Revised left =
          new Archive(replicas.stores().get(action.partition() - 1)).revised(action.position());
      boolean hasTrace =
          left != null
              && changesOf(action, left).stream()
                  .anyMatch(
                      it ->
                          it.equals(change)
                              || (it.id.equals(change.id) && redos.contains(it.repair)));
      if (!hasTrace && notes.stream().anyMatch(warns)) {
        told.add(change);
      }
    }
    return told;
  }
}
