package dev.unpick.core.revocation;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import java.util.List;

/**
 * What has been ordered about one principal or grant.
 *
 * @param blockedBy the latest repair that revokes it, or 0 if it is not blocked
 * @param blockedMicros when the first order since its last reinstatement was given
 * @param inForce the revocations of the repairs that are done
 */
public record PrincipalState(
    String principal, long blockedBy, long blockedMicros, List<InForce> inForce) {
  private static final Codec<Selector> SELECTOR = Codec.json(Selector.class);

  static final Codec<PrincipalState> CODEC =
      new Codec<>(PrincipalState::write, PrincipalState::read);

  /** A revocation, and the repair that made it. */
  public record InForce(long repair, Ruling.Revoke revocation) {
    public InForce endedAt(long clock) {
      return new InForce(repair, revocation.endedAt(clock));
    }
  }

  public boolean isBlocked() {
    return blockedBy != 0;
  }

  /** The latest repair that blocks it or has a revocation in force, or 0. */
  public long lastRevokedBy() {
    return inForce.stream().mapToLong(InForce::repair).reduce(blockedBy, Math::max);
  }

  public PrincipalState block(long repair, long now) {
    return new PrincipalState(principal, repair, isBlocked() ? blockedMicros : now, inForce);
  }

  public PrincipalState unblock() {
    return new PrincipalState(principal, 0, 0, inForce);
  }

  public PrincipalState with(List<InForce> others) {
    return new PrincipalState(principal, blockedBy, blockedMicros, List.copyOf(others));
  }

  public List<Ruling.Revoke> revocations() {
    return inForce.stream().map(InForce::revocation).toList();
  }

  private static void write(Encoder out, PrincipalState state) {
    out.text(state.principal)
        .number(state.blockedBy)
        .number(state.blockedMicros)
        .list(
            state.inForce,
            (o, each) ->
                o.number(each.repair)
                    .signed(each.revocation.sinceMicros())
                    .signed(each.revocation.untilMicros())
                    .optional(each.revocation.orderedMicros(), Encoder::number)
                    .optional(
                        each.revocation.priorClocks(),
                        (p, clocks) -> p.map(clocks, Encoder::count, Encoder::number))
                    .optional(each.revocation.only(), SELECTOR.writer())
                    .optional(each.revocation.lastClock(), Encoder::number));
  }

  private static PrincipalState read(Decoder in) {
    String name = in.text();
    return new PrincipalState(
        name,
        in.number(),
        in.number(),
        in.list(
            i ->
                new InForce(
                    i.number(),
                    new Ruling.Revoke(
                        name,
                        i.signed(),
                        i.signed(),
                        i.optional(Decoder::number),
                        i.optional(j -> j.map(Decoder::count, Decoder::number)),
                        i.optional(SELECTOR.reader()),
                        i.optional(Decoder::number)))));
  }
}
