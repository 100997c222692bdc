package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Enums;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Standing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stored repairs. Every change of phase goes through it, or through its {@link Attempts}. */
final class RepairStore {
  private final Register<CoordinatorState> coordinatorState;

  private final StateTable<Long, Repair> stored;
  private final RevocationLog revocations;
  private final Verdicts verdicts;
  private final Reinstated reinstated;
  private final AuthorIndex deciders;
  private final RepairQuestions questions;
  private final MoveCopies moves;
  private final HeededLosses heededLosses;
  private final StateTable<String, Long> revokedAt;
  private final LostAuthors lostAuthors = new LostAuthors(this);
  private final ActiveRepairs active = new ActiveRepairs();
  private final RepairRange range = new RepairRange(this);
  private final Attempts attempts = new Attempts(this);

  /** Those whose claims {@link Accounts} does not grant. */
  Set<Long> overLimit = Set.of();

  /** See {@link Directive#reviewedFrom}. {@link Maintenance} sets it in each step. */
  long reviewedFrom;

  RepairStore(Staging staging) {
    coordinatorState = stateIn(staging);
    stored = staging.table(Spaces.REPAIRS, id -> Keys.of(id.longValue()), Repair.CODEC);
    revocations = new RevocationLog(staging);
    verdicts = new Verdicts(staging, id -> Objects.requireNonNull(find(id)));
    reinstated = new Reinstated(staging);
    deciders = new AuthorIndex(staging, Tables.Control.REPAIRS_BY_DECIDER);
    questions = new RepairQuestions(staging, this);
    moves = new MoveCopies(staging, this);
    heededLosses = new HeededLosses(staging);
    revokedAt =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REVOKED_AT,
            name -> new Encoder().text(name).toBytes(),
            Codec.NUMBER);
    coordinatorState
        .get()
        .active
        .forEach(id -> active.note(Objects.requireNonNull(stored.get(id))));
  }

  static Register<CoordinatorState> stateIn(Staging staging) {
    return staging.register(
        Spaces.META,
        Tables.Meta.COORDINATOR_STATE,
        Codec.json(CoordinatorState.class),
        new CoordinatorState());
  }

  /** To read. */
  CoordinatorState coordinatorState() {
    return coordinatorState.get();
  }

  /** To change. */
  CoordinatorState amend() {
    coordinatorState.set(coordinatorState.get());
    return coordinatorState.get();
  }

  RevocationLog revocations() {
    return revocations;
  }

  Attempts attempts() {
    return attempts;
  }

  Verdicts verdicts() {
    return verdicts;
  }

  Reinstated reinstated() {
    return reinstated;
  }

  HeededLosses heededLosses() {
    return heededLosses;
  }

  RepairQuestions questions() {
    return questions;
  }

  MoveCopies moves() {
    return moves;
  }

  /** The repairs in which each has given decisions or amendments. */
  AuthorIndex deciders() {
    return deciders;
  }

  /** What a repair would do to the revocations, if it were done now. */
  RevocationDelta deltaOf(Repair repair) {
    return new RevocationDelta(repair, repair.isWithheld(), revocations.current(), reinstated);
  }

  PrincipalState stateOf(String principal) {
    return revocations.current().of(principal);
  }

  /** The repair that began a principal's present block. */
  long firstBlock(PrincipalState state) {
    return findOrThrow(state.blockedBy())
        .blockedSince
        .getOrDefault(state.principal(), state.blockedBy());
  }

  /** The same for those of some principals that are blocked. */
  Map<String, Long> firstBlocks(Collection<String> principals) {
    var firsts = new TreeMap<String, Long>();
    principals.stream()
        .map(name -> stateOf(name).withoutEarlyBlock())
        .filter(PrincipalState::isBlocked)
        .forEach(state -> firsts.put(state.principal(), firstBlock(state)));
    return firsts;
  }

  /** Notes where the order of a new revocation fell. */
  void place(Repair repair, Ruling.Moment moment, Map<String, Long> blockedSince) {
    repair.moment = moment;
    repair.blockedSince = new TreeMap<>(blockedSince);
    save(repair);
  }

  Standing standing(String principal) {
    for (String name : Authority.withDelegators(principal)) {
      PrincipalState state = stateOf(name);
      if (state.isBlocked()) {
        long repair = state.withoutEarlyBlock().blockedBy();
        return new Standing(state.principal(), repair, state.blockedMicros());
      }
    }
    return new Standing(null, 0, 0);
  }

  @Nullable Repair find(long id) {
    Repair repair = active.find(id);
    return repair != null ? repair : stored.get(id);
  }

  Repair findOrThrow(long id) {
    Repair repair = find(id);
    if (repair == null) {
      throw new Refusal(Problem.NOT_FOUND, "There is no repair " + id);
    }
    return repair;
  }

  /** The repair whose approval one is charged to. */
  Repair payerOf(Repair repair) {
    return repair.payer == null ? repair : findOrThrow(repair.payer);
  }

  void charge(Repair followUp, Repair payer) {
    followUp.payer = payer.id;
    payer.followUps.add(followUp.id);
    save(payer);
  }

  /** Unlike a follow-up, it is not listed with its payer. */
  void chargeTakeBack(Repair takeBack, Repair stopped) {
    takeBack.payer = stopped.id;
  }

  void discardFollowUp(Long followUp, Repair holder) {
    discard(findOrThrow(followUp));
    holder.followUps.remove(followUp);
  }

  /** Oldest first, as are the other lists unless they say otherwise. */
  List<Repair> active(Predicate<Repair> wanted) {
    return active.all(wanted);
  }

  /** See {@link ActiveRepairs#inHand}. A step asks for no others. */
  List<Repair> inHand(Predicate<Repair> wanted) {
    return active.inHand(wanted);
  }

  List<Repair> openInHand() {
    return inHand(repair -> repair.phase().isOpen());
  }

  /** See {@link ActiveRepairs#blocking}. */
  List<Repair> blocking(Predicate<Repair> wanted) {
    return active.blocking(wanted);
  }

  List<Long> openIds() {
    return active.openIds();
  }

  List<Repair> open() {
    return active(repair -> repair.phase().isOpen());
  }

  List<Ruling.Revoke> openRevocations() {
    return open().stream().flatMap(it -> it.rulingsOf(Ruling.Revoke.class).stream()).toList();
  }

  /** Whether a repair is active, and in such a phase. It reads nothing from the store. */
  boolean is(long id, Predicate<Phase> wanted) {
    Repair repair = active.find(id);
    return repair != null && wanted.test(repair.phase());
  }

  /** See {@link ActiveRepairs#approved}. */
  SequencedCollection<Repair> approved() {
    return active.approved();
  }

  /** The repair that is being applied, or is next. */
  @Nullable Repair applying() {
    return approved().isEmpty() ? null : approved().getFirst();
  }

  /** The repair that has its turn beside another, if any. */
  @Nullable Repair overtaker() {
    List<Repair> found = inHand(repair -> repair.phase().isApplying() && repair.overtakes());
    return found.isEmpty() ? null : found.getFirst();
  }

  /** See {@link Repair#unfinishedIn}. */
  List<Repair> unfinished() {
    return inHand(repair -> !repair.unfinishedIn.isEmpty());
  }

  List<Long> withheld() {
    var ids = new TreeSet<>(overLimit);
    inHand(Repair::isWithheld).forEach(repair -> ids.add(repair.id));
    return List.copyOf(ids);
  }

  /** What every partition is told. */
  Directive.Standing summary() {
    CoordinatorState coordinatorState = coordinatorState();
    return new Directive.Standing(
        revocations.version(),
        coordinatorState.lastEpoch,
        coordinatorState.lastDone,
        coordinatorState.released,
        coordinatorState.horizon,
        openIds(),
        coordinatorState.lastOddEpoch());
  }

  void save(Repair repair) {
    stored.put(repair.id, repair);
    if (active.note(repair)) {
      var _ = repair.isActive() ? amend().active.add(repair.id) : amend().active.remove(repair.id);
    }
    questions.review(repair.id);
  }

  void move(Repair repair, Phase next) {
    repair.moveTo(next);
    save(repair);
  }

  Repair create(List<? extends Ruling> rulings, String command, Control.Author author, long now) {

    var repair = new Repair();
    CoordinatorState coordinatorState = amend();
    repair.id = ++coordinatorState.lastRepair;
    repair.add(rulings, 0);
    repair.createdMicros = now;
    RepairRange.begin(repair);
    repair.record(command, author, now);
    new DecisionReviews(this).addTo(repair);
    List<PrincipalState> blocked =
        repair.rulingsOf(Ruling.Revoke.class).stream()
            .map(Ruling.Revoke::principal)
            .distinct()
            .map(principal -> stateOf(principal).block(repair.id, now))
            .toList();
    revocations.append(blocked);
    blocked.forEach(state -> voidApprovals(state.principal(), now));
    repair.blockVersion = blocked.isEmpty() ? 0 : revocations.version();
    range.noteExpiry(repair, deltaOf(repair));

    save(repair);
    EarlierGrants.ask(this, repair, now);
    lostAuthors.ask(repair, now);
    return repair;
  }

  /** One that nobody ordered as such. Its kind names its first order. */
  Repair create(Repair.Kind kind, List<? extends Ruling> rulings, Control.Author author, long now) {
    Repair repair = create(rulings, Enums.word(kind), author, now);
    repair.kind = kind;
    save(repair);
    return repair;
  }

  /**
   * A record in place of the next, which a resume has lost. It is discarded until more is known.
   */
  Repair standIn(Control.Author author, long now) {
    var repair = new Repair();
    repair.id = ++amend().lastRepair;
    repair.createdMicros = now;
    repair.record("lost", author, now);
    repair.kind = Repair.Kind.LOST;
    repair.approved.allowNoMore();
    move(repair, Phase.DISCARDED);
    return repair;
  }

  /** It has ended in a history that is lost. */
  void endUnseen(Repair repair, long now) {
    repair.doneMicros = now;
    move(repair, Phase.DONE);
  }

  /** After a merge of revocation logs, in which a partition's version has counted other changes. */
  void recountBlock(Repair repair) {
    if (repair.blockVersion != 0 && repair.blockedMicros == 0) {
      repair.blockVersion = revocations.version();
      save(repair);
    }
  }

  /** Every partition lets in whom it has unblocked. */
  void confirmUnblocking(Repair repair) {
    repair.unblockVersion = 0;
    save(repair);
  }

  /** When a revocation of a principal or of one of its delegators was last ordered, or 0. */
  long lastRevokedMicros(String principal) {
    return Authority.withDelegators(principal).stream()
        .mapToLong(name -> Objects.requireNonNullElse(revokedAt.get(name), 0L))
        .reduce(0, Math::max);
  }

  /** They stay void when their author is let in again. */
  private void voidApprovals(String principal, long now) {
    revokedAt.put(principal, now);
    for (Repair repair : active.approvedThrough(principal)) {
      if (repair.approved.withdraw(name -> Authority.withDelegators(name).contains(principal))) {
        save(repair);
      }
    }
  }

  /** Adds a page of decisions that one of a repair's orders has given. */
  void addDecisions(Repair repair, List<Ruling.Verdict> page, int order) {
    repair.add(List.of(new Ruling.Decide(page.size())), order);
    verdicts.putLast(repair, page);
    save(repair);
  }

  void approve(Repair plan) {
    new ApprovalQueue(this).add(plan);
    int roomAsPlan = EpochNumbers.roomToOvertake(plan);
    move(plan, Phase.QUEUED);
    if (plan.attempt != null
        && !plan.overtakes()
        && EpochNumbers.roomToOvertake(plan) > roomAsPlan) {
      attempts.redraft(plan);
    }
  }

  /** Whether others have published since a queued repair was shown, so that it may have grown. */
  boolean mayHaveOutgrown(Repair repair) {
    return repair.phase() == Phase.QUEUED
        && repair.approved.draft() != null
        && repair.approved.draft().after() != coordinatorState().lastDone
        // Either of these means that it has already published, in a lost history.
        && !repair.isWithheld()
        && !repair.endedBefore;
  }

  /** Has an open repair's outside effects wait, or not. */
  void hold(Repair repair, Repair.Hold hold) {
    if (repair.hold != hold) {
      repair.hold = hold;
      save(repair);
    }
  }

  /** Lets go the outside effects of a repair that was withheld when it ended. */
  void release(Repair repair) {
    repair.hold = Repair.Hold.LIFTED;
    move(repair, repair.phase().isStopped() ? Phase.STOPPED : Phase.DONE);
    confirmReinstatements(repair);
    LostOrders.restoreVerdicts(this, repair);
  }

  /** A reinstatement that was withheld unblocks only once it can no longer be stopped. */
  private void confirmReinstatements(Repair repair) {
    for (Ruling.Reinstate ruling : repair.rulingsOf(Ruling.Reinstate.class)) {
      PrincipalState state = stateOf(ruling.principal());
      reinstated.confirm(repair.id, ruling.principal());
      if (state.isBlocked() && repair.mayUnblock(state)) {
        changeBlocks(repair, List.of(state.unblock()));
        save(repair);
      }
    }
  }

  private void changeBlocks(Repair repair, List<PrincipalState> states) {
    boolean letsIn =
        states.stream().anyMatch(it -> !it.isBlocked() && stateOf(it.principal()).isBlocked());
    revocations.append(states);
    if (letsIn) {
      repair.unblockVersion = revocations.version();
    }
  }

  /** The log notes it, or a coordinator that loses this could not tell it from an end. */
  void discard(Repair repair) {
    move(repair, Phase.DISCARDED);
    verdicts.dropPages(repair);
    long at = repair.orders.getLast().atMicros();
    revocations.append(new RevocationLog.Discard(repair.id, repair.createdMicros, at));
  }

  /** Every partition has reported its clock since it blocked the principals that this unblocks. */
  void endRevocations(Repair repair, long furthestClock) {
    repair.rulings.replaceAll(
        ruling ->
            ruling instanceof Ruling.Unblock(String principal, _)
                    && stateOf(principal).isBlocked()
                    && repair.mayUnblock(stateOf(principal))
                ? new Ruling.Unblock(principal, furthestClock)
                : ruling);
  }

  /** The counts with which an overtaker publishes, since a voter may be away when it ends. */
  void noteVotes(Repair overtaker, List<RepairView.Share> shares) {
    overtaker.shares = shares;
  }

  void finish(Repair repair, List<RepairView.Share> shares, long now) {
    CoordinatorState coordinatorState = amend();
    RevocationDelta delta = deltaOf(repair);
    range.noteExpiry(repair, delta);
    changeBlocks(repair, delta.after());
    delta.keepEndedIn(reinstated);
    coordinatorState.done(repair.epoch(), repair.redo != null || !repair.patches().isEmpty());
    List<Integer> changed =
        shares.stream()
            .filter(share -> !share.tally().outside().isEmpty())
            .map(RepairView.Share::partition)
            .toList();
    if (changed.size() > 1) {
      coordinatorState.changedEffects.put(repair.epoch(), changed);
    }
    for (long id : repair.redo == null ? List.<Long>of() : repair.redo.repairs()) {
      Repair redone = findOrThrow(id);
      redone.redoneBy.add(repair.id);
      save(redone);
    }
    repair.shares = shares;
    repair.doneMicros = now;
    Phase ended = repair.isWithheld() ? Phase.WITHHELD : Phase.DONE;
    repair.hold = Repair.Hold.NONE;
    move(repair, repair.phase().isStopped() ? Phase.TAKING_BACK : ended);
  }
}
