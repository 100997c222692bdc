package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the outbox knows about one effect: what is right, what its receiver has, and the way.
 */
final class Entry {
  static final int NONE = -1;

  private static final String FAILED = "#failed-";

  /**
   * What one repair made of the effect.
   *
   * @param subject the effect before the repair, or after it if it is new
   * @param takenBack what the receiver has confirmed a compensation of, if anything
   * @param takenBackOperation the operation that had sent that
   * @param takenBackRelease its {@link Entry#release}
   * @param takenBackAnswer what the receiver had answered to it, if a result took that
   * @param compensation the key of that compensation, which other effects may share. Earlier
   *     formats have it empty, or {@link EarlierCorrections#UNRECORDED}
   */
  record Listing(
      long repair,
      Status status,
      Run.Effect subject,
      Run.@Nullable Effect right,
      Run.@Nullable Effect takenBack,
      int takenBackOperation,
      @Nullable Long takenBackRelease,
      String takenBackAnswer,
      String compensation) {
    static Listing pending(long repair, Run.Effect subject, Run.@Nullable Effect right) {
      return new Listing(repair, Status.PENDING, subject, right, null, 0, null, "", "");
    }

    boolean isOpen() {
      return status == Status.PENDING || status == Status.AWAITING_DECISION;
    }

    Listing with(Status next) {
      return new Listing(
          repair,
          next,
          subject,
          right,
          takenBack,
          takenBackOperation,
          takenBackRelease,
          takenBackAnswer,
          compensation);
    }

    /** One compensation may count for several repairs. */
    boolean hasSameCompensation(Listing other) {
      return takenBackOperation == other.takenBackOperation
          && compensation.equals(other.compensation)
          && Objects.equals(takenBack, other.takenBack);
    }

    boolean mayBeCompensated() {
      return isOpen() && takenBack == null;
    }

    Listing compensating(
        Run.Effect sent, int operation, @Nullable Long release, String answer, String shared) {
      return mayBeCompensated()
          ? new Listing(repair, status, subject, right, sent, operation, release, answer, shared)
          : this;
    }
  }

  /**
   * The child action that took the receiver's answer.
   *
   * @param position null until it has run
   * @param operation the send whose answer it now has, or {@link #NONE} if it has been undone
   */
  record Result(@Nullable Position position, String handler, int operation) {
    Result of(int otherOperation) {
      return new Result(position, handler, otherOperation);
    }
  }

  /**
   * Where {@link Netting} has moved what a receiver knows under one key.
   *
   * @param pass in which that was. It rises with each move
   */
  record Move(EffectId to, long pass, long repair) {}

  final EffectId id;

  // Each of these is the only writer of its own fields.
  final Queues.Place place = new Queues.Place();
  final Words words = new Words();
  final Transfers transfers = new Transfers();
  final LossDoubts doubts = new LossDoubts();

  /** The key of the action that requested it. */
  String key = "";

  /** For an effect that only takes something back, the name of the one that had held that. */
  @Nullable String linkedTo;

  /** Set while {@link #wanted} and {@link #held} are left out, both being what history says. */
  boolean implied;

  Run.@Nullable Effect wanted;
  Run.@Nullable Effect held;

  /** The operation that sent what is held. */
  int heldOperation;

  /**
   * The release under which what is held, or is being sent, has left. That names its receiver. Null
   * stands for the release of its action's time.
   */
  @Nullable Long release;

  /** The receiver's answer to what is held, until a child action has it. */
  String answer = "";

  int operations;

  /** By number, the keys that do not follow from its id: those of twins, and all but the first. */
  Map<Integer, String> inherited = Map.of();

  /** The time of its action, if a repair has found it new and it has yet to leave; or else 0. */
  long newAsOfMicros;

  /** The names of the effects that hold what it has set aside. */
  List<String> spares = List.of();

  @Nullable Operation operation;

  /** How many of its listings there were when that operation left. */
  int listingsServed;

  /** Its partition's clock when an attempt last left for a repair. Earlier formats have 0. */
  long attemptedClock;

  @Nullable Result result;

  /** The repair that has changed or caused the live action which requested it, or 0. */
  long causedBy;

  Permits.@Nullable Claim claim;

  /** The repairs whose drafts have changed it while it was open. Each holds it until it ends. */
  List<Long> plans = List.of();

  long holder;
  long epoch;

  /** The last epoch that was done when it had been held up. No earlier review may let it leave. */
  long heldThrough;

  List<Listing> listings = List.of();

  /** The corrections of its whole {@link Family}, oldest first, if it is the origin. */
  List<ConfirmedCorrection> told = List.of();

  Entry(EffectId id) {
    this.id = id;
  }

  /** What having no stored entry means: the effect that history shows went out at the first go. */
  static Entry delivered(EffectId id) {
    var entry = new Entry(id);
    entry.implied = true;
    entry.operations = 1;
    return entry;
  }

  /** A stand-in that only holds an effect, to ask how that would be taken back. */
  Entry holding(Run.Effect effect) {
    var holding = new Entry(id);
    holding.held = effect;
    holding.release = release;
    return holding;
  }

  Stage stage() {
    return place.stage();
  }

  Position position() {
    return id.action().position();
  }

  /** The id of the effect that a late failure of one repair's compensation opens. */
  EffectId linkedId(long repair) {
    return new EffectId(id.action(), id.name() + FAILED + repair);
  }

  /** Whether it stands for what a failed compensation did not take back. */
  boolean isOfFailure() {
    return isOffshoot(FAILED);
  }

  boolean isOfFailureIn(long repair) {
    return linkedTo != null && id.name().endsWith(FAILED + repair);
  }

  /** Whether it is linked to another, in the role that the last part of its name begins with. */
  boolean isOffshoot(String role) {
    return linkedTo != null && id.name().startsWith(role, id.name().lastIndexOf('#'));
  }

  /** An effect as this entry's own, which is how it compares with what is wanted. */
  Run.Effect named(Run.Effect effect) {
    return new Run.Effect(id.name(), effect.kind(), effect.reference(), effect.payload());
  }

  /** The idempotency key of one of its operations. */
  String key(String cluster, int number) {
    String foreign = inherited.get(number);
    return foreign == null ? id.key(cluster, number) : foreign;
  }

  /** The key under which what is held, or what was held under a number, was sent. */
  String sendKey(String cluster, int number) {
    return linkedTo == null || inherited.containsKey(number)
        ? key(cluster, number)
        : new EffectId(id.action(), linkedTo).key(cluster, number);
  }

  /** Gives an operation a key that is only ever used for the request that has this digest. */
  void bind(String cluster, int number, long digest) {
    inherited = new TreeMap<>(inherited);
    inherited.put(number, id.key(cluster + " " + digest, number));
  }

  /** What it holds has left under this key. */
  void rekey(String key) {
    inherited = new TreeMap<>(inherited);
    inherited.put(heldOperation, key);
    doubts.knowKey();
  }

  /** Whether what it holds was sent for another effect. */
  boolean holdsAnothers() {
    return held != null && isAnothers(heldOperation);
  }

  /** Whether it has yet to take back what its {@link Transfers#lender} had sent. */
  boolean holdsALoan() {
    return transfers.lender() != null && holdsAnothers();
  }

  /** Whether the key with this number was made for another effect. */
  boolean isAnothers(int number) {
    String foreign = inherited.get(number);
    return foreign != null && !EffectId.tokenOf(foreign).equals(id.token());
  }

  /** Returns the number under which it knows another effect's key from now on. */
  int inherit(String foreignKey) {
    inherited = new TreeMap<>(inherited);
    inherited.put(operations, foreignKey);
    return operations++;
  }

  /** Whether it carries an operation that may yet turn out to have had its effect. */
  boolean isUnderWay() {
    return operation != null && (stage() == Stage.IN_FLIGHT || operation.mayHaveArrived());
  }

  /** About how much room its payloads take. */
  long chars() {
    long chars = wanted == null ? 0 : wanted.payload().length();
    return chars + (held == null ? 0 : held.payload().length());
  }

  /**
   * The repair that its steps are charged to, or 0 for a plain live effect. One that is still on
   * its way to the same goal has paid already.
   */
  long payer() {
    long pursuer = pursuerOf(wanted);
    if (pursuer != 0) {
      return pursuer;
    }
    // What a later repair has handed to an effect without listing it is taken back on its account.
    boolean wasHanded =
        held != null && !listings.isEmpty() && transfers.repair() > listings.getLast().repair();
    if (!listings.isEmpty() && !wasHanded) {
      return listings.getLast().repair();
    }
    return transfers.repair() == 0 ? causedBy : transfers.repair();
  }

  /** The first repair that is still on its way to a goal, or 0. */
  long pursuerOf(Run.@Nullable Effect goal) {
    for (Listing listing : listings) {
      if (listing.status == Status.PENDING && Objects.equals(listing.right, goal)) {
        return listing.repair;
      }
    }
    return 0;
  }

  /** Nothing is left wrong any more, if it is right. */
  void takeUpIfRight() {
    if (isRight()) {
      words.takeUp();
    }
  }

  boolean isRight() {
    return Objects.equals(held, wanted);
  }

  /** The effect whose kind decides what happens next. Only for an entry that has work to do. */
  Run.Effect subject() {
    Run.Effect next = operation != null ? operation.subject : held != null ? held : wanted;
    return next != null ? next : listings.getLast().subject();
  }

  /** Effects with the same addressee can share one correction. */
  String addressee() {
    return Review.addresseeOf(subject());
  }

  /** What a correction would leave its recipient believing. */
  Run.@Nullable Effect corrected() {
    return held != null
            && wanted != null
            && held.kind().equals(wanted.kind())
            && held.reference().equals(wanted.reference())
            && words.question() != Cause.LATE
        ? wanted
        : null;
  }

  /** Whether a repair has overtaken the operation. A void or reversal serves any new version. */
  boolean hasOutgrown(Operation open) {
    return isRight()
        || switch (open.step) {
          case SEND -> !Objects.equals(open.target, wanted);
          case CORRECT -> !Objects.equals(open.target, corrected());
          case VOID, REVERSE -> open.isAdjustment() && !Objects.equals(open.target, corrected());
        };
  }

  /** Notes that the receiver has what was sent. */
  void received(Run.Effect sent, int number, String receiversAnswer) {
    held = sent;
    heldOperation = number;
    answer = receiversAnswer;
    newAsOfMicros = 0;
    words.dropPassingQuestion();
    doubts.likeWasTakenBack(null);
  }

  /**
   * Notes that what the receiver held has been taken back, or corrected to something else.
   *
   * @param credited the listings in which that counts
   */
  void compensated(
      Run.@Nullable Effect now,
      String compensation,
      String heldAnswer,
      Predicate<Listing> credited) {
    Run.Effect sent = Objects.requireNonNull(held);
    listings =
        listings.stream()
            .map(
                one ->
                    credited.test(one)
                        ? one.compensating(sent, heldOperation, release, heldAnswer, compensation)
                        : one)
            .toList();
    held = now;
    words.forgetOld();
  }

  /** Of two corrections for one repair, the second's failure is the one that can be reported. */
  void correctedAgain(String key) {
    Listing last = listings.isEmpty() ? null : listings.getLast();
    if (last != null && last.takenBack != null) {
      Run.Effect sent = last.takenBackOperation == heldOperation ? last.takenBack : held;
      var again =
          new Listing(
              last.repair,
              last.status,
              last.subject,
              last.right,
              sent,
              heldOperation,
              release,
              "",
              key);
      listings = plus(listings.subList(0, listings.size() - 1), again);
    }
  }

  /** A repair's last. It has several only after a loss. */
  @Nullable Listing listing(long repair) {
    for (Listing listing : listings.reversed()) {
      if (listing.repair() == repair) {
        return listing;
      }
    }
    return null;
  }

  /** A repair's listing and all later ones. */
  List<Listing> listingsFrom(long repair) {
    Listing own = listing(repair);
    return own == null ? List.of() : listings.subList(listings.lastIndexOf(own), listings.size());
  }

  /** Whether a listing is of one of some repairs, and nothing has left or moved for it. */
  boolean isUnsent(int index, Collection<Long> repairs) {
    Listing listing = listings.get(index);
    return listingsServed <= index
        && listing.mayBeCompensated()
        && repairs.contains(listing.repair())
        && transfers.repair() != listing.repair();
  }

  static <T> List<T> plus(List<T> list, T item) {
    return list.isEmpty() ? List.of(item) : Stream.concat(list.stream(), Stream.of(item)).toList();
  }
}
