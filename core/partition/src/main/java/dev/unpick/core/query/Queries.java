package dev.unpick.core.query;

import dev.unpick.core.feed.ChangeLog;
import dev.unpick.core.history.History;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.CommitTime;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** Answers a partition's queries. */
public final class Queries {
  private final Parts parts;
  private final Repairs repairs;
  private final Outbox outbox;
  private final DependentEffects dependentEffects = new DependentEffects();
  private final ChangeLog changes;
  private final Predicate<String> blocked;

  public Queries(
      Parts parts, Repairs repairs, Outbox outbox, ChangeLog changes, Predicate<String> blocked) {
    this.parts = parts;
    this.repairs = repairs;
    this.outbox = outbox;
    this.changes = changes;
    this.blocked = blocked;
  }

  /** Throws an {@link IllegalArgumentException} that names what is wrong with the query. */
  public Reply answer(Query query, long now) {
    var evidence = new Evidence(parts, repairs, outbox, now);
    return new Hiding(evidence).apply(query, answer(query, evidence, now));
  }

  private Reply answer(Query query, Evidence evidence, long now) {
    return switch (query) {
      case Query.ShowErased show ->
          new Query.Erased(
              show.stamps().stream()
                  .map(parts.erased().progress()::of)
                  .filter(Objects::nonNull)
                  .toList());
      case Query.ListOwed list ->
          new OwedSteps(evidence, list.places(), list.keys()).list(list.cursor());
      case Query.FindErased find -> new Hiding(evidence).find(find.rows());
      case Query.ListEffects list -> new Affected(evidence).actions(list);
      case Query.ListExamples list -> new Affected(evidence).examples(list.repair());
      case Query.ListOutside list -> new Affected(evidence).outside(list);
      case Query.CountSettled count -> new Affected(evidence).settled(count);
      case Query.CountOutside count -> new Affected(evidence).outsideCounts(count.repair());
      case Query.SumCost sum -> new ChangedMoney(evidence).sum(sum);
      case Query.SumDependents sum -> dependentEffects.answer(evidence, sum);
      case Query.CountDecisions count ->
          decisions(evidence, count.selection(), open -> open.count(count.cursor()));
      case Query.ListOpen list ->
          decisions(evidence, list.selection(), open -> open.list(list.paging(), list.recast()));
      case Query.FindOpen find ->
          decisions(evidence, find.selection(), open -> open.find(find.ids(), find.patch()));
      case Query.ShowDecisions show ->
          decisions(evidence, show.selection(), open -> open.show(show.ids()));
      case Query.CheckAmendments check -> new AmendmentCheck(evidence).check(check);
      case Query.ShowCode _ ->
          new Query.ActiveCode(parts.code().releases().active(), parts.deployments().isPending());
      case Query.Locate locate -> evidence.words.database().locate(locate.cell());
      case Query.ShowTime _ -> new Query.Time(parts.clock().read());
      case Query.FindWriters find -> new Writers(evidence).find(find);
      case Query.Trace trace ->
          new Trails(evidence, trace.repair(), trace.redone()).follow(trace.clue());
      case Query.ListRows list -> new Provenance(evidence).rows(list);
      case Query.ReadChanges read ->
          new Query.ChangesUnder(
              parts.code().releases().active().fingerprint(),
              CommitTime.of(parts.staging().store()).origin(),
              changes.read(read.from(), read.bytes(), now));
      case Query.ShowQueues _ -> Queues.measure(evidence);
      case Query.ListItems list -> new QuestionItems(evidence, list).page();
      case Query.ShowRepairWaits _, Query.ListQuestions _, Query.ShowStanding _ ->
          throw new IllegalArgumentException("Ask the coordinator");
      case Query.ListVersions list -> new Provenance(evidence).versions(list);
      case Query.FindCallers find -> callers(find);
      case Query.ShowAction show -> new Provenance(evidence).action(show.position());
      case Query.ListAnswers list -> Answers.list(evidence, list);
      case Query.ListActions list -> new Provenance(evidence).actions(list);
      case Query.SumOutputs sum -> new Provenance(evidence).outputs(sum);
      case Query.FindSpan find -> new Senders(evidence).span(find.principal(), find.range());
      case Query.CountRequests count -> new Senders(evidence).histogram(count);
      case Query.SampleRequests sample -> new Senders(evidence).sample(sample, evidence.now);
    };
  }

  private Query.Callers callers(Query.FindCallers find) {
    History history = parts.history();
    var found = new ArrayList<Query.Called>();
    if (find.ifUnmarked() && !history.isUnmarked(repairs.standing().horizon())) {
      return new Query.Callers(found);
    }
    for (ActionId id : find.actions()) {
      Revised stored = history.get(id.position());
      boolean unmarked = history.isUnmarked(id.position().clock());
      if (stored != null && stored.action().isPosted()) {
        if (!find.ifUnmarked()) {
          found.add(new Query.Called(id, null, unmarked));
        }
      } else if (stored != null && stored.action().origin() instanceof Origin.Called call) {
        found.add(new Query.Called(id, new ActionId(call.source(), call.parent()), unmarked));
      }
    }
    return new Query.Callers(found);
  }

  /** Replacing an input is a write, so an agent that is revoked has no say in its decisions. */
  private Reply decisions(
      Evidence evidence, Query.Selection selection, Function<OpenDecisions, Reply> question) {
    Caller asker = selection.asker();
    return asker != null && asker.isAmong(blocked)
        ? asker.revoked()
        : question.apply(new OpenDecisions(evidence, selection));
  }
}
