package dev.unpick.core.outbox;

import dev.unpick.core.state.QueueSample;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operators and monitoring read of an outbox. */
public final class EffectViews {
  private final OutboxStore store;
  private final Listings listings;
  private final CausedEffects caused;
  private final Questions questions;
  private final Sampler sampler;
  private final Family family;
  private final Lanes lanes;
  private final Rounds rounds;

  /** An effect of an epoch that is done, which waits for nothing but the work after that epoch. */
  public record Pause(EffectId effect, long epoch, Reason reason) {
    /** That work. */
    public enum Reason {
      NETTING,
      REVIEW,
      RESULTS
    }
  }

  EffectViews(OutboxParts parts) {
    family = parts.reconciler.family;
    lanes = parts.lanes;
    rounds = parts.rounds;
    store = parts.store;
    listings = parts.listings;
    caused = parts.causedEffects;
    questions = parts.questions;
    sampler = new Sampler(parts.store, parts.lanes, parts.clock);
  }

  /**
   * A page of the effects that a repair has published, in the order of their actions. One that it
   * has changed twice, across a loss, is there twice, and counts once towards the limit.
   *
   * @param after the last effect of the page before; null to start. A short page is the last
   */
  public List<EffectView> listed(long repair, @Nullable EffectId after, int limit) {
    var entries = new ArrayList<>(store.answeredAndExpired(repair, after, limit));
    // Entries expire oldest first, so those that are gone are skipped in one step.
    EffectId start = store.firstRetained();
    boolean resumes =
        after != null && start.action().position().isBefore(after.action().position());
    for (EffectId id : listings.page(repair, resumes ? after : start, limit - entries.size())) {
      entries.add(store.get(id));
    }
    return entries.stream()
        .flatMap(
            entry ->
                entry.listings.stream()
                    .filter(it -> it.repair() == repair)
                    .map(it -> questions.view(entry, it)))
        .toList();
  }

  /** How many of a repair's {@link #listedOrCaused} effects have each status, by kind. */
  public Map<String, Map<Status, Long>> counts(long repair) {
    Map<String, Map<Status, Long>> counts = listings.counts(repair);
    caused
        .countsByKind(repair)
        .forEach(
            (kind, count) ->
                counts
                    .computeIfAbsent(kind, _ -> new TreeMap<>())
                    .merge(Status.PENDING, count, Long::sum));
    return counts;
  }

  /** As {@link #listed}, with the {@link CausedEffects} that wait for the repair's approval. */
  public List<EffectView> listedOrCaused(long repair, @Nullable EffectId after, int limit) {
    Stream<EffectView> waiting =
        caused.page(repair, after, limit).stream()
            .map(store::get)
            .map(it -> questions.view(it, Entry.Listing.pending(repair, it.subject(), it.wanted)));
    var ids = new HashSet<EffectId>();
    return Stream.concat(listed(repair, after, limit).stream(), waiting)
        .sorted(Comparator.comparing(EffectView::id, OutboxStore.ORDER))
        .takeWhile(it -> !ids.add(it.id()) || ids.size() <= limit)
        .toList();
  }

  /** A page of the effects that wait for a person, live ones too, oldest first. */
  public List<EffectView> awaitingDecision(@Nullable EffectId after, int limit) {
    return store.queues.page(Stage.PARKED, 0, after, limit).stream()
        .map(store::get)
        .map(questions::view)
        .toList();
  }

  /**
   * Takes erased data out of what is listed for ever. Returns where to go on, or null at the end.
   */
  public byte @Nullable [] forgetErased(byte @Nullable [] from) {
    return store.forgetErased(from);
  }

  /** A page of all the effects that are not settled. */
  public List<EffectId> open(@Nullable EffectId after, int limit) {
    return store.queues.open(lanes.count(), after, limit);
  }

  /** For checks: it reads all such effects. */
  public List<Pause> pauses() {
    return Stream.of(
            pauses(Stage.AWAITING_TWINS, Pause.Reason.NETTING),
            pauses(Stage.AWAITING_REVIEW, Pause.Reason.REVIEW),
            pauses(Stage.GATHERING, Pause.Reason.RESULTS))
        .flatMap(it -> it)
        .toList();
  }

  private Stream<Pause> pauses(Stage stage, Pause.Reason reason) {
    return store.queues.page(stage, 0, null, Integer.MAX_VALUE).stream()
        .map(id -> new Pause(id, store.get(id).epoch, reason))
        .filter(it -> it.epoch <= rounds.lastDone());
  }

  /** Whether a posting or a step with a result has yet to be answered. */
  public boolean awaitsResults() {
    return store.queues.awaited() > 0 || !store.queues.slowRepairs().isEmpty();
  }

  /** One effect, or null unless it waits for a person. */
  public @Nullable EffectView awaiting(EffectId id) {
    Entry entry = store.find(id);
    return entry == null || entry.stage() != Stage.PARKED ? null : questions.view(entry);
  }

  /** Adds those that are on their way, and returns the error of the one that has failed longest. */
  public String sample(QueueSample waiting, QueueSample failing, long now) {
    return sampler.sample(waiting, failing, now);
  }

  public void sampleAwaitingDecision(QueueSample decisions) {
    sampler.sampleParked(decisions);
  }

  public long awaitingDecisionCount() {
    return store.queues.parked();
  }

  /** The last repair that has changed an effect, or 0. */
  public long repairOf(EffectId id) {
    List<Entry.Listing> all = store.get(id).listings;
    return all.isEmpty() ? 0 : all.getLast().repair();
  }

  public boolean wasLastChangedBy(EffectId id, long repair) {
    return find(repair, id) != null && repairOf(id) == repair;
  }

  /** The status of an effect whose receiver lacks what repairs have made of it. Otherwise null. */
  public @Nullable Status unmet(EffectId id) {
    Entry entry = store.find(id);
    if (entry == null || entry.listings.isEmpty()) {
      return null;
    }
    Stream<Entry> failed = entry.wanted == null ? family.offshootsOf(entry).stream() : Stream.of();
    return Stream.concat(Stream.of(entry), failed)
        .filter(it -> !it.isRight() && !it.listings.isEmpty())
        .map(it -> it.listings.getLast().status())
        .findFirst()
        .orElse(null);
  }

  /** One effect as a repair lists it, or null if that repair has not published it. */
  public @Nullable EffectView find(long repair, EffectId id) {
    Entry entry = store.find(id);
    Entry.Listing listing = entry == null ? null : entry.listing(repair);
    return entry == null || listing == null ? null : questions.view(entry, listing);
  }

  /** What a repair lists beside an effect, such as its compensation that has failed. */
  public List<EffectView> offshootsOf(long repair, EffectId id) {
    Entry entry = store.find(id);
    return entry == null
        ? List.of()
        : family.offshootsOf(entry).stream()
            .flatMap(it -> Stream.ofNullable(find(repair, it.id)))
            .toList();
  }
}
