package dev.unpick.core.revocation;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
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
  static final Codec<PrincipalState> CODEC =
      new Codec<>(PrincipalState::write, PrincipalState::read);

  /** A revocation, and the repair that made it. */
  public record InForce(long repair, Ruling.Revoke revocation) {}

  public boolean isBlocked() {
    return blockedBy != 0;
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
                    .optional(each.revocation.orderedMicros(), Encoder::number));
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
                    new Ruling.Revoke(name, i.signed(), i.signed(), i.optional(Decoder::number)))));
  }
}
