package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.Position;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored record of one repair. Times are microseconds, and 0 until they happen. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
@JsonIgnoreProperties("approvedRelapses") // Release 0.5.0 stored it.
final class Repair {
  static final Codec<Repair> CODEC = Codec.json(Repair.class);

  /** Why there is a repair. */
  enum Kind {
    /** A person ordered it. */
    ORDERED,
    /** It reverses a repair that a person stopped. */
    TAKE_BACK,
    /** It applies the verdicts that partitions have asked for, such as a compensation's result. */
    FOLLOW_UP,
    /** It only does again what a resume or a restore may have lost. */
    REDO,
    /** A plan of release 0.4.0 that only looked for lost outside effects. */
    PROBE,
    /** It stands for one whose record the coordinator has lost. */
    LOST
  }

  /** What keeps its outside effects back, apart from its phase. */
  enum Hold {
    NONE,
    /** It is open, and has outgrown its approval. That is judged again when it ends. */
    OVER_LIMIT,
    /**
     * It is open, and needs another approval: a resume has lost count of its effects, or one of two
     * operators has stopped it.
     */
    UNCOUNTED,
    /** They were let go after it had ended, and have not all been answered since. */
    LIFTED
  }

  /**
   * One try at drafting it in the partitions. Only a frontier lets them publish any of that.
   *
   * @param ahead the epoch that it would overtake, if any
   */
  record Attempt(long epoch, boolean hasFrontier, @Nullable Long ahead) {}

  long id;
  Kind kind = Kind.ORDERED;
  private Phase phase = Phase.PLAN;
  Hold hold = Hold.NONE;
  List<Ruling> rulings = new ArrayList<>();
  List<RepairView.Order> orders = new ArrayList<>();

  /** Null while it waits to be drafted, and if it ended in a lost history. */
  @Nullable Attempt attempt;

  int attempts;

  /** The repair that was publishing when it did. */
  @Nullable Long overtook;

  /** Only from release 0.5.0: by partition, the last overtaker that has left it work there. */
  TreeMap<Integer, Long> overtakenIn = new TreeMap<>();

  /** The absent partitions that have voted for this overtaker, and have yet to publish it. */
  TreeSet<Integer> unfinishedIn = new TreeSet<>();

  /** Its place among the approved repairs, which publish in that order unless they overtake. */
  long approval;

  long order;

  @JsonUnwrapped Approval approved = new Approval();
  @JsonUnwrapped OpenCascades cascading = new OpenCascades();

  /** The attempt whose drafts are all final, so that its keys may switch. */
  private long finalEpoch;

  /** No partition's clock was past this when that attempt came to rest. */
  private long finalClock;

  /** Null until it has been drafted whole. */
  @Nullable LastDraft lastDraft;

  /** The later repairs that have ended or restored some of its rulings. */
  List<Long> reversedBy = new ArrayList<>();

  /** The follow-up that publishes its relapses, once an operator has accepted those. */
  @Nullable Long acceptedBy;

  /** It is approved, and its outside effects wait only for that follow-up. */
  boolean awaitsRelapses;

  /** See {@link RepairView#withheldBefore}. It holds for a whole attempt. */
  @Nullable List<Long> withheldBefore;

  /** Only from release 0.6.0: the repairs that were taken back while its effects waited. */
  TreeSet<Long> takenBackMeanwhile = new TreeSet<>();

  /** Where the partitions were when its revocation was ordered. Null in an earlier format. */
  Ruling.@Nullable Moment moment;

  /**
   * The partitions whose cuts it puts in force, since requests may have slipped in there. Null for
   * all. Every partition stores these, and there would otherwise be one for each.
   */
  @Nullable Set<Integer> cutIn;

  /** For each of its principals that was blocked already, the repair that began that. */
  TreeMap<String, Long> blockedSince = new TreeMap<>();

  /** Of the revocation log, if it has let a principal in. It is 0 once every partition has that. */
  long unblockVersion;

  /** Of the revocation log, once that says what it will leave in force. */
  long pendingVersion;

  long blockVersion;
  long createdMicros;
  long blockedMicros;
  long doneMicros;
  long expiredBeforeMicros;

  /** Null unless it also does again what a resume or a restore may have lost. */
  Redos.@Nullable Redo redo;

  /** The repairs that have done it again. */
  List<Long> redoneBy = new ArrayList<>();

  /**
   * It has ended once, in a lost history. The revocation log has what it did, and what followed.
   */
  boolean endedBefore;

  /** Partitions may list work under its number that a lost history has published. */
  boolean mayHaveRunBefore;

  /** The stopped repair that a take-back reverses, or the redo that a probe follows. */
  @Nullable Long follows;

  /** No action that a person decided about or amended in it is earlier. */
  long earliestClock;

  /** Nor is any later. It is 0 if an earlier release took the orders. */
  long latestClock;

  /** The last repair that took its decisions back. */
  @Nullable Long reopenedBy;

  /** Only from value format 2: the earlier rulings that it ended, while it may be taken back. */
  List<Ruling> overruled = new ArrayList<>();

  /** By the first of a run of rulings, the place of the order that gave them. */
  TreeMap<Integer, Integer> givenBy = new TreeMap<>();

  /** By the place of an order, the grants that it was given through. */
  TreeMap<Integer, List<String>> via = new TreeMap<>();

  /** By the place of an order that gave verdicts, the last repair that there was then. */
  TreeMap<Integer, Long> lastRepairs = new TreeMap<>();

  /** More amendments are on their way. */
  boolean incomplete;

  /** The repair whose approval a follow-up or a take-back is charged to. */
  @Nullable Long payer;

  /** The automatic follow-ups that are charged to it. */
  List<Long> followUps = new ArrayList<>();

  /** By repair and partition, what has been granted on its approval. */
  TreeMap<String, Claimed> granted = new TreeMap<>();

  /** Other orders were published while it could still be taken back. */
  boolean mayHideOrders;

  /** See {@link RepairView#needed}. */
  RepairView.@Nullable Total needed;

  int fences;
  List<RepairView.Share> shares = new ArrayList<>();

  <T extends Ruling> List<T> rulingsOf(Class<T> kind) {
    return rulings.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  Set<String> principalsOf(Class<? extends Ruling.OnPrincipal> kind) {
    return rulingsOf(kind).stream().map(Ruling.OnPrincipal::principal).collect(Collectors.toSet());
  }

  Claimed allGranted() {
    return granted.values().stream().reduce(Claimed.NONE, Claimed::plus);
  }

  Phase phase() {
    return phase;
  }

  /** Throws unless the move is legal. Only {@link RepairStore#move} also stores it. */
  void moveTo(Phase next) {
    if (!phase.successors().contains(next)) {
      throw new IllegalStateException(
          "Repair %d cannot go from %s to %s".formatted(id, phase, next));
    }
    phase = next;
  }

  /** Throws unless it has an attempt. */
  long epoch() {
    return Objects.requireNonNull(attempt).epoch();
  }

  /** All that is before this is final. It is the start until its attempt has come to rest. */
  Position finalBefore() {
    return finalEpoch == epoch() ? Position.before(finalClock + 1) : Position.START;
  }

  void cameToRest(long furthestClock) {
    finalEpoch = epoch();
    finalClock = furthestClock;
  }

  /** Whether its attempt is beside another's. */
  boolean overtakes() {
    return attempt != null && attempt.ahead != null;
  }

  /** Whether its outside effects wait, for an approval or to be taken back. */
  boolean isWithheld() {
    return switch (phase) {
      case WITHHELD, STOPPING, TAKING_BACK -> true;
      case QUEUED, STARTING, PUBLISHING -> hold != Hold.NONE;
      case PLAN, DONE, DISCARDED, STOPPED -> false;
    };
  }

  /** In this history, or in a lost one. */
  boolean mayHavePublishedAnywhere() {
    return phase.mayHavePublished() || endedBefore || hold == Hold.UNCOUNTED;
  }

  /** Whether it has ended with news that every partition must have before it is shown as done. */
  boolean isUnconfirmed() {
    return unblockVersion != 0;
  }

  /** Those that it makes or ends. */
  List<Ruling> patches() {
    return List.copyOf(rulingsOf(Ruling.OnHandler.class));
  }

  /** Whether the coordinator still has anything to do for it. */
  boolean isActive() {
    return phase.isOpen()
        || isWithheld()
        || hold == Hold.LIFTED
        || isUnconfirmed()
        || !unfinishedIn.isEmpty()
        || needed != null;
  }

  /**
   * How many rulings a partition has to be told of. A redo counts as one more, and so does having
   * none.
   */
  int briefed() {
    return redo == null ? Math.max(1, rulings.size()) : rulings.size() + redo.rulings() + 1;
  }

  /** Not if the principal has been revoked again since this was ordered. */
  boolean mayUnblock(PrincipalState state) {
    return state.blockedBy() < id && !phase.isStopped();
  }

  /** Adds rulings that one of its orders has given. */
  void add(List<? extends Ruling> given, int byOrder) {
    givenBy.put(rulings.size(), byOrder);
    rulings.addAll(given);
    approved.outgrown();
  }

  /** The place of the order that gave a ruling. */
  int orderNumberOf(int ruling) {
    Map.Entry<Integer, Integer> noted = givenBy.floorEntry(ruling);
    return noted == null ? 0 : noted.getValue();
  }

  /** Release 0.3.0 did not note which of several orders gave a verdict. */
  RepairView.@Nullable Order orderOf(int ruling) {
    Map.Entry<Integer, Integer> noted = givenBy.floorEntry(ruling);
    if (noted != null) {
      return orders.get(noted.getValue());
    }
    List<RepairView.Order> candidates =
        orders.stream()
            .filter(each -> List.of("decide", "follow-up").contains(each.command()))
            .toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  int amendedActions() {
    return rulingsOf(Ruling.Amend.class).stream().mapToInt(Ruling.Amend::actions).sum();
  }

  /** Whether it gives verdicts, or takes back or reviews earlier ones. */
  boolean rulesOnActions() {
    return verdicts() > 0 || !rulingsOf(Ruling.Recall.class).isEmpty();
  }

  /** How many decisions and amendments it has. */
  long verdicts() {
    return rulings.stream().mapToLong(Ruling::verdicts).sum();
  }

  /**
   * What it has reopened, unless an earlier release did that, which noted too little to undo it.
   */
  List<Ruling.Recall> reopenings() {
    return !rulings.isEmpty()
            && rulings.getFirst() instanceof Ruling.TakeBack back
            && !back.stopped()
        ? rulingsOf(Ruling.Recall.class).stream().filter(each -> each.whole() != null).toList()
        : List.of();
  }

  boolean isAutomatic() {
    return kind != Kind.ORDERED && kind != Kind.TAKE_BACK;
  }

  /** Whether an earlier release, of value format 2 or 1, took its first order. */
  boolean isOfEarlierFormat() {
    return earliestClock == 0;
  }

  /** Who gave a ruling, unless that was not noted. */
  @Nullable Authority authorityOf(int ruling) {
    RepairView.Order order = orderOf(ruling);
    return order == null
        ? null
        : Authority.of(
            order,
            via.getOrDefault(orderNumberOf(ruling), List.of()),
            lastRepairs.getOrDefault(orderNumberOf(ruling), id));
  }

  /** Those after its last order of one kind, latest first. */
  Stream<RepairView.Order> ordersSince(String command) {
    return orders.reversed().stream().takeWhile(it -> !it.command().equals(command));
  }

  /** Whether nobody has applied it since somebody ordered its stop. */
  boolean hasUnansweredStop() {
    return ordersSince("apply").anyMatch(it -> it.command().equals("stop"));
  }

  void record(String command, Control.Author author, long now) {
    if (author.via() != null) {
      via.put(orders.size(), author.via());
    }
    orders.add(new RepairView.Order(command, author.principal(), author.reason(), now));
  }
}
