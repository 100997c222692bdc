package dev.unpick.core.dependents;

import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Lead;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes a partition's part in the coordinator's reviews, and tells the outbox what they found. */
public final class PartitionReviews {
  /** A whole step would keep live writes waiting for tens of milliseconds. */
  private static final int TASKS_PER_SLICE_STEP = 2;

  private final Parts parts;
  private final Outbox outbox;
  private final Map<Review.Kind, Open> open = new EnumMap<>(Review.Kind.class);
  private final Map<Review.Kind, Version> ended = new EnumMap<>(Review.Kind.class);

  private final Map<Review.Kind, ReviewMessage.Step> unfinished = new EnumMap<>(Review.Kind.class);

  private record Open(Version id, DependentSearch search, Found found) {}

  public PartitionReviews(Parts parts, Outbox outbox) {
    this.parts = parts;
    this.outbox = outbox;
  }

  public ReviewStatus status() {
    return new ReviewStatus(
        outbox.holds().wantsReviewFrom(),
        new ReviewStatus.Part(
            parts.listings().nextUndecidedSince(0, List.of(), Position.START) != null,
            lastOf(Review.Kind.DECISIONS)),
        new ReviewStatus.Part(outbox.holds().nextStep(null) != null, lastOf(Review.Kind.STEPS)),
        outbox.holds().stepsEnded());
  }

  /** Does a slice of each step that is under way, and returns whether any still is. */
  public boolean work() {
    if (!unfinished.isEmpty()) {
      unfinished.values().removeIf(this::advance);
    }
    return !unfinished.isEmpty();
  }

  /** Returns whether the step has been answered. */
  private boolean advance(ReviewMessage.Step step) {
    DependentSearch search = Objects.requireNonNull(open.get(step.scope().kind())).search;
    var result = search.advance(step.step(), TASKS_PER_SLICE_STEP * parts.settings().sliceSteps());
    if (result != null) {
      reply(new ReviewMessage.Stepped(step.scope(), result));
    }
    return result != null;
  }

  private Version lastOf(Review.Kind kind) {
    return ended.getOrDefault(kind, Version.NONE);
  }

  /**
   * The decisions from before a clock value are about to lapse, which no later review would follow.
   */
  public void receive(ReviewMessage message, long lapsedBefore) {
    ReviewMessage.Scope scope = message.scope();
    if (message instanceof ReviewMessage.Survey) {
      reply(new ReviewMessage.Surveyed(scope, parts.flows().since(0)));
      return;
    }
    Open review = open.get(scope.kind());
    if (review == null || !review.id.equals(scope.id())) {
      if (!scope.id().replaces(review == null ? lastOf(scope.kind()) : review.id)) {
        return;
      }
      if (message instanceof ReviewMessage.End end && end.tookPart()) {
        reply(new ReviewMessage.Forgotten(scope));
        return;
      }
      review = begin(scope, Position.before(lapsedBefore));
      open.put(scope.kind(), review);
      unfinished.remove(scope.kind());
    }
    if (message instanceof ReviewMessage.Step step) {
      if (!unfinished.containsKey(scope.kind()) && !advance(step)) {
        unfinished.put(scope.kind(), step);
      }
    } else if (message instanceof ReviewMessage.End end) {
      open.remove(scope.kind());
      unfinished.remove(scope.kind());
      ended.put(scope.kind(), scope.id());
      outbox
          .holds()
          .reviewed(
              scope.kind(),
              new Review(
                  scope.epoch(),
                  List.copyOf(scope.stoppable().keySet()),
                  end.extent(),
                  review.found.actions,
                  review.found.addressees,
                  review.found.tellingOfLeft));
    }
  }

  private void reply(ReviewMessage message) {
    parts.post().send(Catalog.COORDINATOR, message.frame());
  }

  private Open begin(ReviewMessage.Scope scope, Position lapsed) {
    var found = new Found(parts.id(), new HashMap<>(), new HashMap<>(), new HashMap<>());
    var search =
        new DependentSearch(
            parts,
            outbox,
            parts.history()::get,
            scope.throughClock(),
            scope.kind() == Review.Kind.STEPS
                ? new OpenSteps()
                : DependentSearch.decisions(
                    after ->
                        parts
                            .listings()
                            .nextUndecidedSince(
                                scope.epoch(),
                                scope.stoppable().values(),
                                Position.max(after, lapsed)),
                    _ -> true),
            found::add);
    return new Open(scope.id(), search, found);
  }

  private record Found(
      int partition,
      Map<Position, Lead.Source> actions,
      Map<String, Lead.Source> addressees,
      Map<String, Set<EffectId>> tellingOfLeft) {
    void add(Revised action, Lead.Source source) {
      for (Run.Effect effect : DependentSearch.effectsOf(action).toList()) {
        // Nobody is asked about a message while another step may still change the answer.
        actions.merge(
            action.action().position(), source, (first, next) -> first.left() ? next : first);
        if (source.left()) {
          tellingOfLeft
              .computeIfAbsent(Review.addresseeOf(effect), _ -> new LinkedHashSet<>())
              .add(
                  new EffectId(new ActionId(partition, action.action().position()), effect.name()));
        } else {
          addressees.putIfAbsent(Review.addresseeOf(effect), source);
        }
      }
    }
  }

  private final class OpenSteps implements DependentSearch.Sources {
    private @Nullable EffectId last;

    @Override
    public boolean addNext(DependentSearch search) {
      last = outbox.holds().nextStep(last);
      if (last != null) {
        search.addEffect(last, outbox.holds().isLeft(last));
      }
      return last != null;
    }
  }
}
