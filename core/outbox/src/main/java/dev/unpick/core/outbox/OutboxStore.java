package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outbox's stored state: the entries, and the queues and counts that follow from them. The
 * queues are on disk, so a backlog costs no memory and a new leader need not read it.
 */
final class OutboxStore {
  static final int ENTRIES = Spaces.OUTBOX;
  static final int QUEUES = Spaces.OUTBOX + 1;
  static final int LISTINGS = Spaces.OUTBOX + 2;
  static final int NETTING = Spaces.OUTBOX + 3;
  static final int OFFERS = Spaces.OUTBOX + 4;
  static final int HOLDS = Spaces.OUTBOX + 5;
  static final int STATED = Spaces.OUTBOX + 6;

  static final Comparator<EffectId> ORDER =
      Comparator.comparing((EffectId id) -> id.action().position()).thenComparing(EffectId::name);

  private record Queue(Stage stage, int lane) {
    static Queue of(Stage stage, int lane) {
      return new Queue(stage, stage.isInLane() ? lane : 0);
    }
  }

  /** See {@link Outbox#takeRefiled}. */
  final Set<Position> refiled = new TreeSet<>();

  private final Staging staging;
  private final int partition;
  private final StateTable<EffectId, Entry> entries;

  /** Copies of the entries that people have answered. Unlike the others, they never expire. */
  private final StateTable<EffectId, Entry> answered;

  private final EffectSets<Long> answeredByRepair;
  private final EffectSets<Queue> queues;

  /** Settled, but with a person's word that they are to be left. It holds no history. */
  private final EffectSets<Boolean> left;

  private final Register<Map<Long, Long>> slowResults;
  private final EffectSets<String> recipients;
  private final EffectSets<String> corrections;
  private final Timelines<Boolean, EffectId> timers;
  private final Register<Long> unanswered;
  private final Register<Long> awaited;
  private final Register<Long> parked;
  private final Register<Long> everParked;
  private final Register<Long> expiredBefore;

  /** For each resume of the partition, the time from which it may have lost its history. */
  private final Register<List<Long>> resumes;

  private final Supplier<Outbox.LostTime> lostTime;

  OutboxStore(Staging staging, int partition, Supplier<Outbox.LostTime> lostTime) {
    this.lostTime = lostTime;
    this.staging = staging;
    this.partition = partition;
    entries = staging.table(ENTRIES, OutboxStore::key, EntryCodec.ENTRY);
    queues =
        new EffectSets<>(
            staging,
            QUEUES,
            Tables.OutboxQueues.BY_LANE,
            partition,
            (out, q) -> out.constant(q.stage()).number(q.lane()));
    answered =
        staging.table(LISTINGS, Tables.OutboxListings.ANSWERED, OutboxStore::key, EntryCodec.ENTRY);
    answeredByRepair =
        new EffectSets<>(
            staging,
            LISTINGS,
            Tables.OutboxListings.ANSWERED_BY_REPAIR,
            partition,
            Encoder::number);
    slowResults =
        staging.register(
            QUEUES,
            Tables.OutboxQueues.SLOW_RESULTS,
            new Codec<>(
                (out, all) -> out.map(all, Encoder::number, Encoder::number),
                in -> in.map(Decoder::number, Decoder::number)),
            Map.of());
    left = new EffectSets<>(staging, QUEUES, Tables.OutboxQueues.LEFT, partition, (_, _) -> {});
    recipients =
        new EffectSets<>(
            staging, QUEUES, Tables.OutboxQueues.BY_RECIPIENT, partition, Encoder::text);
    corrections =
        new EffectSets<>(
            staging, QUEUES, Tables.OutboxQueues.CORRECTIONS, partition, Encoder::text);
    timers =
        new Timelines<>(staging, QUEUES, Tables.OutboxQueues.TIMERS, (_, _) -> {}, EntryCodec.ID);
    unanswered = staging.register(QUEUES, Tables.OutboxQueues.UNANSWERED, Codec.NUMBER, 0L);
    awaited = staging.register(QUEUES, Tables.OutboxQueues.AWAITED, Codec.NUMBER, 0L);
    parked = staging.register(QUEUES, Tables.OutboxQueues.PARKED, Codec.NUMBER, 0L);
    everParked = staging.register(QUEUES, Tables.OutboxQueues.EVER_PARKED, Codec.NUMBER, 0L);
    expiredBefore = staging.register(QUEUES, Tables.OutboxQueues.EXPIRED_BEFORE, Codec.NUMBER, 0L);
    resumes = staging.register(QUEUES, Tables.OutboxQueues.RESUMES, Codec.NUMBERS, List.of());
  }

  /** Keys start with the action's clock, so that old entries can be cleared as one range. */
  static byte[] key(EffectId id) {
    Position position = id.action().position();
    return new Encoder()
        .fixed(position.clock())
        .number(position.issuer())
        .text(position.suffix())
        .text(id.name())
        .toBytes();
  }

  @Nullable Entry find(EffectId id) {
    // The key leaves the partition out, and an id from elsewhere must not find a namesake here.
    return id.action().partition() != partition
            || id.action().position().clock() < expiredBefore.get()
        ? null
        : load(id);
  }

  /** For an id from a peer. A leader that has been replaced also hears of its successor's. */
  Entry findOrDelivered(EffectId id) {
    return Objects.requireNonNullElseGet(find(id), () -> Entry.delivered(id));
  }

  /** An entry with all that history implies, given the effect as history has it. */
  Entry spelledOut(EffectId id, Run.@Nullable Effect recorded) {
    Entry entry = find(id);
    if (entry == null) {
      entry = recorded == null ? new Entry(id) : Entry.delivered(id);
      entry.unheard = unheardOf(id);
    }
    if (entry.implied) {
      entry.unheard = unheardOf(id);
      entry.held = recorded;
      entry.wanted = recorded;
      entry.implied = false;
    }
    return entry;
  }

  /** For an effect that no stored entry speaks of. */
  @Nullable Unheard unheardOf(EffectId id) {
    Position position = id.action().position();
    if (position.clock() > lostTime().rerunThrough()) {
      return null;
    }
    // A call that ran again, or that only replays make, may have had another position.
    return position.isLive() && position.clock() <= lostTime().through()
        ? Unheard.OWN_KEYS
        : Unheard.ANY_KEY;
  }

  Entry get(EffectId id) {
    return Objects.requireNonNull(load(id), "A queued effect has no entry");
  }

  /** An entry learns of a resume when it is next read, so a backlog needs no pass. */
  private @Nullable Entry load(EffectId id) {
    Entry entry = entries.get(id);
    if (entry != null && entry.predatesUnheard) {
      entry.predatesUnheard = false;
      entry.unheard =
          entry.unheard == null && unheardOf(id) != null ? Unheard.ANY_KEY : entry.unheard;
    }
    if (entry != null && entry.resumes < resumes.get().size()) {
      if (entry.stage != Stage.SETTLED) {
        long since = Collections.min(resumes.get().subList(entry.resumes, resumes.get().size()));
        entry.unsureSinceMicros =
            entry.isUnsure() ? Math.min(entry.unsureSinceMicros, since) : since;
        if (entry.operation != null) {
          // Its key is no safer to repeat for having been in doubt already.
          entry.operation.firstSeenMicros = Math.min(entry.operation.firstSeenMicros, since);
        }
      }
      if (entry.unheard == null) {
        entry.unheard = id.action().position().isLive() ? Unheard.OWN_KEYS : Unheard.ANY_KEY;
      }
      entry.resumes = resumes.get().size();
    }
    return entry;
  }

  /** Every effect that is open now may have gone on, in a history that is lost from a time on. */
  void resumed(long lostSinceMicros) {
    resumes.set(Entry.plus(resumes.get(), lostSinceMicros));
  }

  int losses() {
    return resumes.get().size();
  }

  Outbox.LostTime lostTime() {
    return lostTime.get();
  }

  /** Whether a key has the token of an effect of this partition. */
  boolean isOwnKey(String key) {
    return EffectId.tokenOf(key).startsWith(partition + "-");
  }

  /** Most effects go out at the first try. Such an entry says nothing that history does not. */
  void save(Entry entry) {
    entry.resumes = resumes.get().size();
    boolean needless =
        entry.implied && entry.operations == 1 && entry.result == null && entry.release == null;

    entries.put(entry.id, needless ? null : entry);
    if (entry.stage == Stage.SETTLED && entry.isLeftAlone()) {
      left.add(true, entry.id);
    } else if (!entry.decisions.isEmpty() || entry.movedBy != 0) {
      left.remove(true, entry.id);
    }
    keepIfAnswered(entry);
  }

  long everParked() {
    return everParked.get();
  }

  /** Copies an entry to where it does not expire. */
  void keepIfAnswered(Entry entry) {
    if (!entry.decisions.isEmpty() && !entry.listings.isEmpty()) {
      answered.put(entry.id, entry);
      entry.listings.forEach(listing -> answeredByRepair.add(listing.repair(), entry.id));
    }
  }

  /** A page of a repair's effects that people have answered, and whose actions have expired. */
  List<Entry> answeredAndExpired(long repair, @Nullable EffectId after, int limit) {
    return answeredByRepair.page(repair, after, expiredBefore.get() == 0 ? 0 : limit).stream()
        .takeWhile(id -> id.action().position().clock() < expiredBefore.get())
        .map(id -> Objects.requireNonNull(answered.get(id)))
        .toList();
  }

  /** Moves an entry to another queue. The time matters only for {@link Stage#DELAYED}. */
  void file(Entry entry, Stage stage, int lane, long dueMicros) {
    long timer = stage == Stage.DELAYED ? dueMicros : 0;
    if (timer != entry.timerMicros) {
      if (entry.timerMicros != 0) {
        timers.remove(true, timerOf(entry));
      }
      entry.timerMicros = timer;
      if (timer != 0) {
        timers.put(true, timerOf(entry), 1, entry.id);
      }
    }
    if (stage != entry.stage || (stage.isInLane() && lane != entry.lane)) {
      if (entry.stage != Stage.SETTLED) {
        queues.remove(Queue.of(entry.stage, entry.lane), entry.id);
      }
      if (stage != Stage.SETTLED) {
        queues.add(Queue.of(stage, lane), entry.id);
      }
      recount(parked, entry.stage == Stage.PARKED, stage == Stage.PARKED);
      recount(everParked, false, stage == Stage.PARKED);
      entry.stage = stage;
      entry.lane = lane;
    }
  }

  private static Position timerOf(Entry entry) {
    return new Position(entry.timerMicros, 0, entry.id.toString());
  }

  /** Notes whose correction the entry is waiting to be part of, if anyone's. */
  void gather(Entry entry, @Nullable String recipient) {
    if (!Objects.equals(recipient, entry.recipient)) {
      if (entry.recipient != null) {
        recipients.remove(entry.recipient, entry.id);
      }
      if (recipient != null) {
        recipients.add(recipient, entry.id);
      }
      entry.recipient = recipient;
    }
  }

  /** Notes that several effects were compensated by the one message with this key. */
  void corrected(List<Entry> group, String key) {
    group.forEach(member -> corrections.add(key, member.id));
  }

  List<Entry> correctedBy(String key) {
    return retained(corrections.page(key, null, Integer.MAX_VALUE));
  }

  /** Without those that have expired. */
  List<Entry> retained(List<EffectId> ids) {
    return ids.stream().map(this::find).filter(Objects::nonNull).toList();
  }

  void count(Entry entry, boolean isUnanswered, boolean isAwaited) {
    recount(unanswered, entry.countsAsUnanswered, isUnanswered);
    recount(awaited, entry.countsAsAwaited, isAwaited);
    entry.countsAsUnanswered = isUnanswered;
    entry.countsAsAwaited = isAwaited;
  }

  /** Notes the repair, or 0, whose corrections wait for an entry that its receiver is slow with. */
  void countSlow(Entry entry, long repair) {
    if (repair != entry.slowFor) {
      var counts = new TreeMap<>(slowResults.get());
      counts.merge(repair, 1L, Long::sum);
      counts.computeIfPresent(entry.slowFor, (_, count) -> count == 1 ? null : count - 1);
      counts.remove(0L);
      slowResults.set(counts);
      entry.slowFor = repair;
    }
  }

  List<Long> slowRepairs() {
    return slowResults.get().keySet().stream().sorted().toList();
  }

  private static void recount(Register<Long> count, boolean before, boolean after) {
    if (before != after) {
      count.set(count.get() + (after ? 1 : -1));
    }
  }

  @Nullable EffectId first(Stage stage, int lane) {
    return queues.next(Queue.of(stage, lane), null);
  }

  /** The next in a queue, which starts again after its end. */
  @Nullable EffectId after(Stage stage, int lane, @Nullable EffectId last) {
    EffectId next = last == null ? null : queues.next(Queue.of(stage, lane), last);
    return next == null ? first(stage, lane) : next;
  }

  List<EffectId> page(Stage stage, int lane, @Nullable EffectId after, int limit) {
    return queues.page(Queue.of(stage, lane), after, limit);
  }

  /** A page of all the effects that are not settled. */
  List<EffectId> open(int lanes, @Nullable EffectId after, int limit) {
    return queues(lanes)
        .flatMap(queue -> queues.page(queue, after, limit).stream())
        .sorted(ORDER)
        .limit(limit)
        .toList();
  }

  private static Stream<Queue> queues(int lanes) {
    return Stream.of(Stage.values())
        .flatMap(
            stage ->
                IntStream.range(0, stage.isInLane() ? lanes : 1)
                    .mapToObj(lane -> new Queue(stage, lane)));
  }

  /** A page of the effects that wait for a person, or that one has left. */
  List<EffectId> withPeople(@Nullable EffectId after, int limit) {
    EffectId start = firstRetained();
    EffectId from = after == null || ORDER.compare(after, start) < 0 ? start : after;
    return Stream.concat(
            page(Stage.PARKED, 0, after, limit).stream(), left.page(true, from, limit).stream())
        .sorted(ORDER)
        .distinct()
        .limit(limit)
        .toList();
  }

  int size(Stage stage, int lane, int limit) {
    return queues.count(Queue.of(stage, lane), limit);
  }

  List<EffectId> gathered(String recipient, int limit) {
    return recipients.page(recipient, null, limit);
  }

  @Nullable EffectId due(long now) {
    var timer = timers.ceiling(true, Position.START, 1);
    return timer != null && timer.position().clock() <= now ? timer.value() : null;
  }

  long unanswered() {
    return unanswered.get();
  }

  long awaited() {
    return awaited.get();
  }

  long parked() {
    return parked.get();
  }

  /** The oldest effect in each queue of some stages. */
  List<EffectId> heads(int lanes, Predicate<Stage> wanted) {
    return queues(lanes)
        .filter(queue -> wanted.test(queue.stage))
        .flatMap(queue -> Stream.ofNullable(queues.next(queue, null)))
        .toList();
  }

  /** Sorts before every effect that has not expired. */
  EffectId firstRetained() {
    return new EffectId(new ActionId(partition, Position.before(expiredBefore.get())), "");
  }

  long expiredBefore() {
    return expiredBefore.get();
  }

  void expire(long clock) {
    if (clock > expiredBefore.get()) {
      expiredBefore.set(clock);
      staging.clearBelow(ENTRIES, Keys.of(clock));
    }
  }
}
