package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Staging;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What no query shows of a coordinator's store, for tools that read a copy of it. */
public final class CoordinatorArchive {
  private static final int CACHE_ENTRIES = 64;

  /**
   * A decision or an amendment, and on whose authority it was given.
   *
   * @param names its author, and the principals and grants behind that. None if that was not noted
   * @param lastRepair the last that there was then
   */
  public record SignedVerdict(
      Ruling.Verdict verdict,
      boolean amendment,
      List<String> names,
      long atMicros,
      long lastRepair) {}

  private final RepairStore repairs;

  public CoordinatorArchive(Store store) {
    repairs = new RepairStore(new Staging(store, 0, CACHE_ENTRIES));
  }

  public long lastRepair() {
    return repairs.coordinatorState().lastRepair;
  }

  /** The clock value before which history is past repair, or 0. */
  public long horizon() {
    return repairs.coordinatorState().horizon;
  }

  /** Whether a repair's end is stored. */
  public boolean isDone(long repair) {
    return repairs.findOrThrow(repair).doneMicros != 0;
  }

  /** How many outside effects have been let go on the approval that a repair spends. */
  public long grantedEffects(long repair) {
    return repairs.payerOf(repairs.findOrThrow(repair)).allGranted().count();
  }

  /** Whether a repair also does again what a resume or a restore may have lost. */
  public boolean redoes(long repair) {
    return repairs.findOrThrow(repair).redo != null;
  }

  /** By partition, a clock value up to which no redo was told of a loss. */
  public Map<Integer, Long> lostAfter() {
    var earliest = new TreeMap<Integer, Long>();
    LongStream.rangeClosed(1, lastRepair())
        .mapToObj(repairs::findOrThrow)
        .flatMap(it -> Stream.ofNullable(it.redo))
        .forEach(
            redo ->
                redo.losses()
                    .forEach(
                        (partition, lost) ->
                            earliest.merge(partition, lost.afterClock(), Math::min)));
    return earliest;
  }

  /** Whether it redoes others, or a lost history may have published under its number. */
  public boolean mayRepeatWork(long id) {
    Repair repair = repairs.find(id);
    return repair == null
        || repair.redo != null
        || repair.mayHaveRunBefore
        || repair.kind == Repair.Kind.LOST
        || repair.createdMicros <= repairs.coordinatorState().wentBackMicros;
  }

  /** Whether what was published under a repair's number follows from the orders on record. */
  public boolean hasOrdersOf(long id) {
    Repair repair = repairs.find(id);
    return repair != null
        && repair.phase() != Phase.DISCARDED
        && repair.redo == null
        && !repair.mayHaveRunBefore
        && repair.orders.stream().noneMatch(it -> it.command().equals("lost"));
  }

  /** By the revocation log, which also has what lost orders have changed. */
  public List<PrincipalState.InForce> revocationsOf(String principal) {
    return repairs.stateOf(principal).inForce();
  }

  /** When the coordinator was last found to have lost some of its history, or 0. */
  public long wentBackMicros() {
    // Release 0.4.0 left only a redo that is for no partition's loss, or for unrecorded work.
    return LongStream.rangeClosed(1, lastRepair())
        .mapToObj(repairs::findOrThrow)
        .filter(
            it ->
                it.redo != null
                    && (it.redo.losses().isEmpty()
                        || (it.redo.mayHaveLeft() && it.redo.repairs().isEmpty())))
        .mapToLong(it -> it.doneMicros)
        .reduce(repairs.coordinatorState().wentBackMicros, Math::max);
  }

  /** Those that a repair's own orders gave, without any that only recall earlier ones. */
  public Stream<SignedVerdict> verdicts(long id) {
    Repair repair = repairs.findOrThrow(id);
    return IntStream.range(0, repair.rulings.size())
        .filter(index -> repair.rulings.get(index).verdicts() > 0)
        .boxed()
        .flatMap(index -> page(repair, index));
  }

  private Stream<SignedVerdict> page(Repair repair, int index) {
    boolean amends = repair.rulings.get(index) instanceof Ruling.Amend;
    Authority by =
        Objects.requireNonNullElse(repair.authorityOf(index), new Authority(List.of(), 0, 0));
    return repairs.verdicts().at(repair, index, _ -> "").stream()
        .map(
            it ->
                new SignedVerdict(
                    it.verdict(), amends, by.names(), by.atMicros(), by.lastRepair()));
  }
}
