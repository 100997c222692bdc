package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.ReadAges;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Readers;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyView;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.replay.Surveyor;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.scout.Signal;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has jobs find what scouts ask of this partition. None of it is stored. */
final class Surveys {
  private static final int MAX_WAITING = 256;

  private final History history;
  private final Readers readers;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final Drafts drafts;
  private final JobContexts contexts;
  private final Publisher publisher;
  private final List<Survey> waiting = new ArrayList<>();

  private record Survey(String key, Signal.Found found, Consumer<Surveyor> search, Receiver to) {}

  /** Gets what was found, on the partition's thread. */
  interface Receiver {
    void accept(Signal.Found found, long now);
  }

  Surveys(
      History history,
      Readers readers,
      OpenKeys keys,
      RepairQueue queue,
      Drafts drafts,
      JobContexts contexts,
      Publisher publisher) {
    this.history = history;
    this.readers = readers;
    this.keys = keys;
    this.queue = queue;
    this.drafts = drafts;
    this.contexts = contexts;
    this.publisher = publisher;
  }

  void find(Signal.NeedRow need, Receiver to, long now) {
    if (need.source() != Signal.OWN) {
      findLookUps(need, to, now);
      return;
    }
    add(
        RowRef.partitionKey(need.row().key()),
        nothing(need.scout(), need.request()),
        surveyor -> surveyor.addPage(need.row(), need.from(), need.steps()),
        to);
  }

  private void findLookUps(Signal.NeedRow need, Receiver to, long now) {
    Signal.Found found = nothing(need.scout(), need.request());
    long term = Terms.remote(need.source(), need.row(), false);
    Position first = history.ceiling(term, ReadAges.any(Cells.ALL), need.from());
    Action reader = first == null ? null : drafts.action(first);
    if (first != null && reader != null) {
      add(reader.key(), found, surveyor -> surveyor.addLookUps(need, first), to);
    } else {
      Position until = Objects.requireNonNullElse(first, Position.END);
      found
          .pages()
          .add(new Signal.Page(need.source(), need.row(), Cells.EMPTY, need.from(), until, true));
      to.accept(found, now);
    }
  }

  void find(Signal.NeedCall need, Receiver to, long now) {
    find(
        nothing(need.scout(), need.request()),
        history.call(need.parent(), need.index(), 0),
        to,
        now);
  }

  /** The action that a scout starts from. */
  void findStart(Position scout, Receiver to, long now) {
    find(nothing(scout, 0), drafts.action(scout), to, now);
  }

  private void find(Signal.Found found, @Nullable Action action, Receiver to, long now) {
    if (action == null) {
      to.accept(found, now);
    } else {
      add(action.key(), found, surveyor -> surveyor.addAction(action.position()), to);
    }
  }

  private static Signal.Found nothing(Position scout, int request) {
    return new Signal.Found(scout, request, new ArrayList<>(), new ArrayList<>());
  }

  private void add(String key, Signal.Found found, Consumer<Surveyor> search, Receiver to) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Survey(key, found, search, to));
    }
  }

  Jobs.@Nullable Job next(long through) {
    for (var rest = waiting.iterator(); rest.hasNext(); ) {
      Survey survey = rest.next();
      OpenKey key = keys.open(survey.key);
      if (!key.busy && keys.isSettled(key) && !key.progress.switching()) {
        rest.remove();
        Lease lease = keys.lend(key, through);
        queue.review(key);
        return new SurveyJob(survey, lease, contexts.forJob(through));
      }
    }
    return null;
  }

  private final class SurveyJob implements Jobs.Job {
    private final Survey survey;
    private final Lease lease;
    private final Setting setting;

    SurveyJob(Survey survey, Lease lease, Setting setting) {
      this.survey = survey;
      this.lease = lease;
      this.setting = setting;
    }

    @Override
    public void run(JobStore store) {
      var view = new KeyView(new JobResources(setting, store), lease.open(store));
      survey.search.accept(new Surveyor(view, survey.found));
    }

    @Override
    public void merge(long now) {
      keys.takeBack(lease);
      queue.review(lease.key);
      publisher.review(lease.key);
      survey.found.steps().replaceAll(this::withQueuedOffer);
      survey
          .found
          .pages()
          .replaceAll(
              it -> it.source() != Signal.OWN ? it : it.readBy(readers.of(it.row(), Cells.ALL)));
      survey.to.accept(survey.found, now);
    }

    private Signal.Step withQueuedOffer(Signal.Step step) {
      Visit.Offer offer = queue.offer(step.action().position());
      return offer == null ? step : new Signal.Step(step.partition(), step.action(), offer.input());
    }
  }
}
