package dev.unpick.core.inspect;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.Why;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One walk from an effect back to a ruling, through as many partitions as it crosses. */
final class Tracing {
  private static final int MOST_STEPS = 100;

  /** Finding one step can take several queries, behind a counter with many sound adds. */
  private static final int MOST_QUERIES = 400;

  private static final int LOST_NEARBY = 500;

  private final Partitions partitions;
  private final List<Why.Step> steps = new ArrayList<>();
  private final Map<Long, List<Long>> redone = new HashMap<>();
  private @Nullable RepairView repair;

  Tracing(Partitions partitions, @Nullable Long repair) {
    this.partitions = partitions;
    this.repair = repair == null ? null : partitions.repair(repair);
  }

  Why from(Query.Clue start, String subject) {
    Query.Clue clue = start;
    var gathering = new Gathering(partitions);
    for (int queries = 0; queries < MOST_QUERIES && steps.size() < MOST_STEPS; queries++) {
      Query.Repair name =
          repair == null ? Query.Repair.LATEST : new Query.Repair(repair.id(), true);
      List<Long> earlier = steps.isEmpty() || repair == null ? null : redoneBy(repair);
      var ask = new Leaders.Ask(clue.partition(), new Query.Trace(name, earlier, clue));
      Query.Trail trail = gathering.askAll(List.of(ask), Query.Trail.class).getFirst();
      if (trail == null) {
        return gathering.wholeOrThrow(end("The path leads into a partition that is silent.", null));
      }
      steps.addAll(trail.steps());
      if (trail.repair() != name.id()) {
        repair = trail.repair() == 0 ? null : partitions.repair(trail.repair());
      }
      clue = trail.answered() == null ? trail.next() : behind(trail.answered());
      if (clue == null && steps.isEmpty()) {
        String which =
            repair == null ? "No published repair has" : "Repair " + repair.id() + " has not";
        String hint =
            start.row() == null ? "" : ". A compensation is a new write, which its sources show";
        throw new Refusal(Problem.NOT_FOUND, which + " changed " + subject + hint);
      }
      if (clue == null) {
        return end(trail.ruled() ? ruling() : gap(trail), null);
      }
    }
    if (steps.isEmpty()) {
      throw new Refusal(Problem.NOT_FOUND, "No repair has changed any recent write of " + subject);
    }
    return end("The path goes further back.", steps.getLast().affected().action().id());
  }

  private List<Long> redoneBy(RepairView view) {
    return redone.computeIfAbsent(view.id(), _ -> findRedone(view));
  }

  /** A redo also finishes the repairs whose ends the coordinator has lost, and cannot list them. */
  private List<Long> findRedone(RepairView view) {
    boolean redoes =
        view.redone() != null
            || has(view, "redo")
            || view.partitions().stream().anyMatch(share -> share.uncounted() != null);
    if (!redoes) {
      return List.of();
    }
    Stream<Long> lost =
        partitions.repairs(view.id() + LOST_NEARBY, 2 * LOST_NEARBY).stream()
            .filter(it -> has(it, "lost"))
            .filter(it -> view.doneMicros() == 0 || it.createdMicros() <= view.doneMicros())
            .map(RepairView::id);
    return Stream.concat(lost, Stream.ofNullable(view.redone()).flatMap(List::stream)).toList();
  }

  private static boolean has(RepairView view, String command) {
    return view.orders().stream().anyMatch(order -> order.command().equals(command));
  }

  /**
   * A follow-up rules on a result because an earlier repair changed its effect, so the path goes on
   * in that repair. Null if a person made the ruling.
   */
  private Query.@Nullable Clue behind(Query.Answered answered) {
    RepairView followUp = Objects.requireNonNull(repair);
    if (!followUp.orders().getFirst().principal().startsWith("$")) {
      return null;
    }
    for (long id : answered.repairs().reversed()) {
      RepairView earlier = partitions.repair(id);
      if (earlier.doneMicros() != 0 && earlier.doneMicros() <= followUp.createdMicros()) {
        String because =
            "It took a receiver's answer to an outside effect that has been compensated.";
        steps.add(new Why.Step(steps.removeLast().affected(), because, null));
        repair = earlier;
        return answered.action();
      }
    }
    return null;
  }

  private String gap(Query.Trail trail) {
    if (!trail.lost()) {
      return "The earlier steps have expired, or are being redrafted.";
    }
    boolean mayHaveExpired = repair != null && repair.expiredBeforeMicros() != 0;
    return "The earlier steps were lost in a resume or a restore"
        + (mayHaveExpired ? ", or have expired." : ".");
  }

  private Why end(String sentence, @Nullable ActionId next) {
    return new Why(repair == null ? 0 : repair.id(), steps, sentence, next);
  }

  /** A redo works under the rulings of others too. The last that names an action has reached it. */
  private RepairView rulerOf(ActionLabel action, RepairView view) {
    List<Long> others = redoneBy(view);
    if (others.isEmpty()) {
      return view;
    }
    var query = new Query.ShowAction(action.id().position());
    List<String> via =
        partitions.ask(action.id().partition(), query, Query.Records.class).items().stream()
            .flatMap(it -> it.via().stream())
            .toList();
    List<RepairView> all =
        Stream.concat(Stream.of(view), others.reversed().stream().map(partitions::repair)).toList();
    return all.stream()
        .filter(
            it ->
                it.rulings().stream().anyMatch(ruling -> names(ruling, action, via))
                    || !partitions
                        .verdicts(it.id(), action.id(), Paging.first(1))
                        .items()
                        .isEmpty())
        .findFirst()
        .or(() -> all.stream().filter(Tracing::mayHaveRuledUnnamed).findFirst())
        .orElse(view);
  }

  private static boolean mayHaveRuledUnnamed(RepairView view) {
    return isStandIn(view) || view.rulings().stream().anyMatch(Ruling.Relapses.class::isInstance);
  }

  private static boolean isStandIn(RepairView view) {
    return view.orders().getFirst().command().equals("lost");
  }

  private static boolean names(Ruling ruling, ActionLabel action, List<String> via) {
    return switch (ruling) {
      case Ruling.Unblock _ -> false;
      case Ruling.OnPrincipal on ->
          on.principal().equals(action.principal())
              || action.labels().contains(on.principal())
              || via.contains(on.principal());
      case Ruling.OnHandler on ->
          on.patch().service().equals(action.service())
              && on.patch().handler().equals(action.handler());
      default -> false;
    };
  }

  private String ruling() {
    ActionLabel action = steps.getLast().affected().action();
    RepairView view = rulerOf(action, Objects.requireNonNull(repair));
    repair = view;
    if (isStandIn(view)) {
      return "The coordinator lost this repair's order in a resume or a restore.";
    }
    List<Reply.Verdicts.Given> verdicts =
        Page.all(paging -> partitions.verdicts(view.id(), action.id(), paging));
    if (!verdicts.isEmpty()) {
      Ruling.Verdict verdict = verdicts.getLast().verdict();
      RepairView.Order order = verdicts.getLast().order();
      String choice = verdict.word();
      return order != null
          ? sentence(order, "decided to " + choice + " it")
          : "A decision on plan %d was to %s it.".formatted(view.id(), choice);
    }
    List<String> deeds =
        view.rulings().stream()
            .<String>mapMulti(
                (ruling, sink) -> {
                  switch (ruling) {
                    case Ruling.Revoke revoke -> sink.accept("revoked " + revoke.principal());
                    case Ruling.Reinstate back -> sink.accept("reinstated " + back.principal());
                    case Ruling.Patch patch ->
                        sink.accept(
                            "patched version %d of %s.%s"
                                .formatted(patch.from(), patch.service(), patch.handler()));
                    case Ruling.Unpatch stop -> sink.accept("stopped repair " + stop.repair());
                    case Ruling.Retract stop -> sink.accept("stopped repair " + stop.repair());
                    case Ruling.Restore stop -> sink.accept("stopped repair " + stop.repair());
                    case Ruling.TakeBack back ->
                        sink.accept(
                            (back.stopped() ? "stopped" : "reopened") + " repair " + back.repair());
                    case Ruling.Relapses held ->
                        sink.accept(
                            (held.accepted() ? "published the relapses of" : "stopped")
                                + " repair "
                                + held.repair());
                    case Ruling.Unblock _,
                        Ruling.Amend _,
                        Ruling.Verdict _,
                        Ruling.Decide _,
                        Ruling.Recall _ -> {}
                  }
                })
            .distinct()
            .toList();
    String otherwise = has(view, "redo") ? "did earlier work again" : "ordered this repair";
    return sentence(
        view.orders().getFirst(), deeds.isEmpty() ? otherwise : String.join(" and ", deeds));
  }

  private static String sentence(RepairView.Order order, String deed) {
    return "%s %s: %s".formatted(order.principal(), deed, order.reason());
  }
}
