package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outbox's stored state: the entries, and the {@link Queues} that follow from them. */
final class OutboxStore {
  static final int ENTRIES = Spaces.OUTBOX;
  static final int QUEUES = Spaces.OUTBOX + 1;
  static final int LISTINGS = Spaces.OUTBOX + 2;
  static final int NETTING = Spaces.OUTBOX + 3;
  static final int OFFERS = Spaces.OUTBOX + 4;
  static final int HOLDS = Spaces.OUTBOX + 5;
  static final int STATED = Spaces.OUTBOX + 6;

  private static final int COPIES_PER_STEP = 64;

  static final Comparator<EffectId> ORDER =
      Comparator.comparing((EffectId id) -> id.action().position()).thenComparing(EffectId::name);

  /** See {@link Outbox#takeRefiled}. */
  final Set<Position> refiled = new TreeSet<>();

  final Queues queues;
  private final Staging staging;
  private final int partition;
  private final StateTable<EffectId, Entry> entries;

  /** Copies of the entries that people have answered. Unlike the others, they never expire. */
  private final StateTable<EffectId, Entry> answered;

  private final EffectSets<Long> answeredByRepair;

  /** Settled, but with a person's word that they are to be left. It holds no history. */
  private final EffectSets<Boolean> left;

  /** By the key of a correction that they share. */
  private final EffectSets<String> corrections;

  /** The effects that {@link Repeats} watches, by a hash of what they would leave standing. */
  final EffectSets<Long> maybeRepeats;

  private final Register<Long> expiredBefore;

  /** For each resume of the partition, the time from which it may have lost its history. */
  private final Register<List<Long>> resumes;

  private final Supplier<Outbox.LostTime> lostTime;
  private final BiPredicate<String, Position> mayHaveErasedData;

  OutboxStore(Staging staging, int partition, Supplier<Outbox.LostTime> lostTime) {
    this(staging, partition, lostTime, (_, _) -> false);
  }

  OutboxStore(
      Staging staging,
      int partition,
      Supplier<Outbox.LostTime> lostTime,
      BiPredicate<String, Position> mayHaveErasedData) {
    this.mayHaveErasedData = mayHaveErasedData;
    this.lostTime = lostTime;
    this.staging = staging;
    this.partition = partition;
    entries = staging.table(ENTRIES, OutboxStore::key, EntryCodec.ENTRY);
    queues = new Queues(staging, partition);
    answered =
        staging.table(LISTINGS, Tables.OutboxListings.ANSWERED, OutboxStore::key, EntryCodec.ENTRY);
    answeredByRepair =
        new EffectSets<>(
            staging,
            LISTINGS,
            Tables.OutboxListings.ANSWERED_BY_REPAIR,
            partition,
            Encoder::number);
    left = new EffectSets<>(staging, QUEUES, Tables.OutboxQueues.LEFT, partition, (_, _) -> {});
    corrections =
        new EffectSets<>(
            staging, QUEUES, Tables.OutboxQueues.CORRECTIONS, partition, Encoder::text);
    maybeRepeats =
        new EffectSets<>(
            staging, QUEUES, Tables.OutboxQueues.MAYBE_REPEATS, partition, Encoder::fixed);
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
      entry.doubts.doubt(unheardOf(id));
    }
    if (entry.implied) {
      entry.doubts.doubt(unheardOf(id));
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
    if (entry != null) {
      entry.doubts.catchUp(entry, resumes.get(), this::unheardOf);
      nameLender(entry);
    }
    return entry;
  }

  /** Release 0.7.0 kept no lender's key. A giver with the taker's own key is in this partition. */
  private void nameLender(Entry taker) {
    Transfers.Loan loan = taker.transfers.loan();
    if (loan == null
        || !loan.key().isEmpty()
        || loan.lender().partition() != partition
        || !taker.holdsALoan()) {
      return;
    }
    String token = EffectId.tokenOf(taker.key("", taker.heldOperation));
    long clock = loan.lender().position().clock();
    entries.visit(
        Keys.of(clock),
        Keys.of(clock + 1),
        1,
        found -> {
          Entry giver = found.value();
          boolean isIt = giver.id.token().equals(token);
          if (isIt) {
            taker.transfers.lend(
                giver.key.equals(taker.key)
                    ? null
                    : new Transfers.Loan(giver.id.action(), giver.key, 0));
          }
          return !isIt;
        });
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
    entry.doubts.savedAfter(losses());
    boolean needless =
        entry.implied && entry.operations == 1 && entry.result == null && entry.release == null;

    entries.put(entry.id, needless ? null : entry);
    if (entry.stage() == Stage.SETTLED && entry.words.isLeftAlone()) {
      left.add(true, entry.id);
    } else if (!entry.words.decisions().isEmpty() || entry.transfers.repair() != 0) {
      left.remove(true, entry.id);
    }
    keepIfAnswered(entry);
  }

  /** Copies an entry to where it does not expire. */
  void keepIfAnswered(Entry entry) {
    if (!entry.words.decisions().isEmpty() && !entry.listings.isEmpty()) {
      answered.put(entry.id, isErased(entry) ? ErasedEntries.blankCopyOf(entry) : entry);
      entry.listings.forEach(listing -> answeredByRepair.add(listing.repair(), entry.id));
    }
  }

  /** Whether what is shown of an entry must leave out its data. */
  boolean isErased(Entry entry) {
    return !ErasedEntries.isBlank(entry) && mayHaveErasedData.test(entry.key, entry.position());
  }

  /**
   * Blanks some of the copies whose keys are erased. Returns where to go on, or null at the end.
   */
  byte @Nullable [] forgetErased(byte @Nullable [] from) {
    char tag = Tables.OutboxListings.ANSWERED;
    return answered.visitPage(
        from == null ? new byte[] {(byte) tag} : from,
        new byte[] {(byte) (tag + 1)},
        COPIES_PER_STEP,
        found -> {
          if (isErased(found.value())) {
            answered.put(found.value().id, ErasedEntries.blankCopyOf(found.value()));
          }
        });
  }

  /** A page of a repair's effects that people have answered, and whose actions have expired. */
  List<Entry> answeredAndExpired(long repair, @Nullable EffectId after, int limit) {
    return answeredByRepair.page(repair, after, expiredBefore.get() == 0 ? 0 : limit).stream()
        .takeWhile(id -> id.action().position().clock() < expiredBefore.get())
        .map(id -> Objects.requireNonNull(answered.get(id)))
        .toList();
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

  /** A page of the effects that wait for a person, or that one has left. */
  List<EffectId> withPeople(@Nullable EffectId after, int limit) {
    EffectId start = firstRetained();
    EffectId from = after == null || ORDER.compare(after, start) < 0 ? start : after;
    return Stream.concat(
            queues.page(Stage.PARKED, 0, after, limit).stream(),
            left.page(true, from, limit).stream())
        .sorted(ORDER)
        .distinct()
        .limit(limit)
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
