package dev.unpick.core.revocation;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has been ordered about one principal or grant.
 *
 * @param blockedBy the latest repair that revokes it, or 0 if it is not blocked
 * @param blockedMicros when the first order since its last reinstatement was given
 * @param inForce the revocations of the repairs that are done
 * @param pending null unless a repair that changes those is publishing
 */
public record PrincipalState(
    String principal,
    long blockedBy,
    long blockedMicros,
    List<InForce> inForce,
    @Nullable Pending pending) {
  /** In place of the repair, for a block that a resumed coordinator cannot number yet. */
  public static final long NO_REPAIR_YET = Long.MAX_VALUE;

  private static final int HAS_PRIOR = 1;
  private static final int HAS_UNSURE = 2;
  private static final int HAS_CUTS = 4;
  private static final int NUMBERS_CLOCKS = 8;
  private static final Codec<Selector> SELECTOR = Codec.json(Selector.class);

  static final Codec<List<PrincipalState>> LIST =
      new Codec<>(
          (out, states) -> {
            var clocks = new SharedClocks();
            out.list(states, (o, state) -> write(o, state, clocks));
          },
          in -> {
            var clocks = new SharedClocks();
            return in.list(i -> read(i, clocks));
          });

  public PrincipalState(
      String principal, long blockedBy, long blockedMicros, List<InForce> inForce) {
    this(principal, blockedBy, blockedMicros, inForce, null);
  }

  /**
   * What will be in force when a repair is done. A coordinator that has lost the repair finishes it
   * from this.
   *
   * @param createdMicros tells the repair from one that took its number after a loss
   */
  public record Pending(long repair, long createdMicros, List<InForce> inForce) {}

  /** A revocation, and the repair that made it. */
  public record InForce(long repair, Ruling.Revoke revocation) {
    public InForce endedAt(long clock) {
      return new InForce(repair, revocation.endedAt(clock));
    }
  }

  public boolean isBlocked() {
    return blockedBy != 0;
  }

  public boolean isBlockedEarly() {
    return blockedBy == NO_REPAIR_YET;
  }

  /** As far as repairs have ordered it. */
  public PrincipalState withoutEarlyBlock() {
    return isBlockedEarly() ? unblock() : this;
  }

  /** The latest repair that blocks it or has a revocation in force, or 0. */
  public long lastRevokedBy() {
    return inForce.stream()
        .mapToLong(InForce::repair)
        .reduce(withoutEarlyBlock().blockedBy, Math::max);
  }

  public PrincipalState block(long repair, long now) {
    return new PrincipalState(
        principal, repair, isBlocked() ? blockedMicros : now, inForce, pending);
  }

  public PrincipalState unblock() {
    return new PrincipalState(principal, 0, 0, inForce, pending);
  }

  public PrincipalState with(List<InForce> others) {
    return new PrincipalState(principal, blockedBy, blockedMicros, List.copyOf(others));
  }

  public PrincipalState expecting(@Nullable Pending next) {
    return new PrincipalState(principal, blockedBy, blockedMicros, inForce, next);
  }

  public List<Ruling.Revoke> revocations() {
    return inForce.stream().map(InForce::revocation).toList();
  }

  /** What is pending comes first, after an empty name. Release 0.6.0 had none. */
  private static void write(Encoder out, PrincipalState state, SharedClocks clocks) {
    if (state.pending != null) {
      out.text("").text(state.principal);
      out.number(state.pending.repair)
          .number(state.pending.createdMicros)
          .list(state.pending.inForce, (o, each) -> write(o, each, clocks));
    }
    out.text(state.principal)
        .number(state.blockedBy)
        .number(state.blockedMicros)
        .list(state.inForce, (o, each) -> write(o, each, clocks));
  }

  private static void write(Encoder out, InForce each, SharedClocks clocks) {
    Ruling.Revoke revocation = each.revocation;
    Map<Integer, Long> prior = revocation.priorClocks();
    Long unsure = revocation.unsureMicros();
    Map<Integer, Long> cuts = revocation.cuts();
    out.number(each.repair)
        .signed(revocation.sinceMicros())
        .signed(revocation.untilMicros())
        .optional(revocation.orderedMicros(), Encoder::number)
        .number(
            NUMBERS_CLOCKS
                | (prior == null ? 0 : HAS_PRIOR)
                | (unsure == null ? 0 : HAS_UNSURE)
                | (cuts == null ? 0 : HAS_CUTS));
    if (cuts != null) {
      clocks.write(out, cuts);
    }
    if (prior != null) {
      clocks.write(out, prior);
    }
    if (unsure != null) {
      out.number(unsure);
    }
    out.optional(revocation.only(), SELECTOR.writer())
        .optional(revocation.lastClock(), Encoder::number);
  }

  private static PrincipalState read(Decoder in, SharedClocks clocks) {
    String name = in.text();
    if (name.isEmpty()) {
      String of = in.text();
      var pending = new Pending(in.number(), in.number(), readInForce(in, of, clocks));
      return read(in, clocks).expecting(pending);
    }
    return new PrincipalState(name, in.number(), in.number(), readInForce(in, name, clocks));
  }

  private static List<InForce> readInForce(Decoder in, String name, SharedClocks clocks) {
    return in.list(i -> new InForce(i.number(), read(i, name, clocks)));
  }

  private static Ruling.Revoke read(Decoder in, String name, SharedClocks clocks) {
    long since = in.signed();
    long until = in.signed();
    Long ordered = in.optional(Decoder::number);
    int parts = in.count();
    boolean numbered = (parts & NUMBERS_CLOCKS) != 0;
    return new Ruling.Revoke(
        name,
        since,
        until,
        ordered,
        (parts & HAS_CUTS) == 0 ? null : clocks.read(in, numbered),
        (parts & HAS_PRIOR) == 0 ? null : clocks.read(in, numbered),
        (parts & HAS_UNSURE) == 0 ? null : in.number(),
        in.optional(SELECTOR.reader()),
        in.optional(Decoder::number));
  }
}
