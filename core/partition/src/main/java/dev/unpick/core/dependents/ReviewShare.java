package dev.unpick.core.dependents;

import dev.unpick.core.control.Version;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewMessage.Request;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.Register;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the coordinator's briefs about one kind of review: joins each, and takes its outcome. */
final class ReviewShare {
  /** Their senders repeat the rest. */
  private static final int MOST_EARLY_PACKETS = 256;

  private static final long ASK_AGAIN_MICROS = 200_000;

  /** The coordinator tells each partition only once that the review is over. */
  private static final long ASK_IF_OVER_MICROS = 5_000_000;

  /**
   * @param briefed no earlier brief may be followed
   * @param joined the review whose search is in the store
   * @param lapsedBefore see {@link StoredSearch}
   */
  private record Stored(Version briefed, @Nullable ReviewScope joined, long lapsedBefore) {}

  private final Parts parts;
  private final Outbox outbox;
  private final Outcomes outcomes;
  private final Review.Kind kind;
  private final int space;
  private final Register<Stored> stored;

  /** Leads of a review that has not been joined. */
  private final List<Links.Arrival> early = new ArrayList<>();

  private @Nullable StoredSearch search;
  private long droppedIn;
  private long askedAt;

  ReviewShare(Parts parts, Outbox outbox, Outcomes outcomes, Review.Kind kind) {
    this.parts = parts;
    this.outbox = outbox;
    this.outcomes = outcomes;
    this.kind = kind;
    boolean ofSteps = kind == Review.Kind.STEPS;
    space = ofSteps ? Spaces.SEARCH_OF_STEPS : Spaces.SEARCH_OF_DECISIONS;
    stored =
        parts
            .staging()
            .register(
                Spaces.POSTINGS,
                ofSteps ? Tables.Postings.REVIEW_OF_STEPS : Tables.Postings.REVIEW_OF_DECISIONS,
                Codec.json(Stored.class),
                new Stored(Version.NONE, null, 0));
    openSearch();
  }

  private void openSearch() {
    ReviewScope scope = stored.get().joined;
    if (scope != null) {
      Position lapsed = Position.before(stored.get().lapsedBefore);
      var opened =
          new StoredSearch(parts, outbox, space, scope, lapsed, outcomes.opened(scope.link()));
      early.stream()
          .filter(it -> it.packet().epoch() == scope.link())
          .forEach(it -> opened.links().receive(it.from(), it.packet()));
      early.clear();
      search = opened;
    }
  }

  /** Returns whether the outbox goes by another review now. */
  boolean follow(ReviewMessage.Brief brief, long lapsedBefore, long now) {
    Version briefed = stored.get().briefed;
    if (brief.lossFoundAt() < parts.loss().foundAt()
        || !(brief.version().equals(briefed) || brief.version().replaces(briefed))) {
      return false;
    }
    ReviewMessage.Outcome outcome = brief.outcome();
    boolean isNew = outcome != null && !outcome.id().equals(outcomes.last(kind));
    if (outcome != null && isNew) {
      outcomes.take(outcome);
    }
    ReviewScope open = brief.open();
    ReviewScope joined = stored.get().joined;
    boolean joins = brief.request() == Request.JOIN || brief.request() == Request.COUNT;
    ReviewScope next = joins || (joined != null && joined.equals(open)) ? open : null;
    if (next == null ? joined != null : !next.equals(joined)) {
      dropSearch();
      stored.set(new Stored(brief.version(), next, lapsedBefore));
      askedAt = now;
    } else if (isNew) {
      stored.set(new Stored(brief.version(), joined, stored.get().lapsedBefore));
    }
    if (search != null && brief.request() == Request.COUNT) {
      search.countAgain();
    } else if (open != null && brief.request() == Request.SURVEY) {
      send(new ReviewMessage.Surveyed(open.link(), parts.flows().since(0)));
    }
    return isNew;
  }

  private void dropSearch() {
    if (search != null) {
      outcomes.closed(search.link());
      parts.staging().drop(space);
      droppedIn = parts.staging().openBatch();
      search = null;
    }
  }

  void leave() {
    dropSearch();
    stored.set(new Stored(stored.get().briefed, null, 0));
  }

  void receive(int from, Frame.Packet packet, long now) {
    if (search != null && search.link() == packet.epoch()) {
      search.links().receive(from, packet);
      return;
    }
    boolean isNews = early.isEmpty() || early.getLast().packet().epoch() != packet.epoch();
    early.removeIf(it -> isNews);
    if (early.size() < MOST_EARLY_PACKETS) {
      early.add(new Links.Arrival(from, packet));
    }
    if (isNews || Math.abs(now - askedAt) >= ASK_AGAIN_MICROS) {
      ask(packet.epoch(), now);
    }
  }

  void receive(int from, Frame.Ack ack, long now) {
    if (search != null && search.link() == ack.epoch()) {
      search.acknowledged(from, ack.number(), now);
    }
  }

  @Nullable Links<?> links() {
    return search == null ? null : search.links();
  }

  boolean work() {
    // A batch clears a space after it has put its keys, so the next search waits for the next.
    if (search == null && stored.get().joined != null && droppedIn < parts.staging().openBatch()) {
      parts.staging().begin(space);
      openSearch();
    }
    return search != null && search.work();
  }

  void flush(long now) {
    if (search != null) {
      search.flush(now);
      if (Math.abs(now - askedAt) >= ASK_IF_OVER_MICROS) {
        ask(search.link(), now);
      }
    }
  }

  private void ask(long link, long now) {
    askedAt = now;
    send(new ReviewMessage.Question(link));
  }

  private void send(ReviewMessage message) {
    parts.post().send(Catalog.COORDINATOR, message.frame());
  }
}
