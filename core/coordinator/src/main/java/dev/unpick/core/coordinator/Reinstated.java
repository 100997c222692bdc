package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.stream.Stream;

/** By principal, the revocations that only reinstatements which may yet be stopped have ended. */
final class Reinstated {
  /** A revocation, which is in force again once all of these reinstatements are stopped. */
  record Ended(PrincipalState.InForce revocation, List<Long> by) {}

  private final StateTable<String, Ended[]> ended;

  /** The reinstatements whose principals a lost history had changed, with when that was found. */
  private final StateTable<Long, Long> lost;

  Reinstated(Staging staging) {
    lost =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.LOST_REINSTATEMENTS,
            id -> Keys.of(id.longValue()),
            Codec.NUMBER);
    ended =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REINSTATED,
            name -> new Encoder().text(name).toBytes(),
            Codec.json(Ended[].class));
  }

  List<Ended> of(String principal) {
    Ended[] all = ended.get(principal);
    return all == null ? List.of() : List.of(all);
  }

  void set(String principal, List<Ended> all) {
    if (!all.equals(of(principal))) {
      ended.put(principal, all.isEmpty() ? null : all.toArray(Ended[]::new));
    }
  }

  /** What is kept here may not be what a reinstatement has ended, or its agents may have worked. */
  void loseTrackOf(Repair reinstatement, long now) {
    lost.put(reinstatement.id, now);
  }

  boolean hasLostTrackOf(Repair repair) {
    return lost.get(repair.id) != null;
  }

  /** A reinstatement can no longer be stopped. */
  void confirm(long reinstatement, String principal) {
    set(
        principal,
        of(principal).stream().filter(each -> !each.by.contains(reinstatement)).toList());
  }

  /** A reinstatement of value format 2 kept them itself, and had let its principal work again. */
  void inherit(Repair reinstatement, String principal) {
    Stream<Ended> own =
        reinstatement.overruled.stream()
            .filter(Ruling.Revoke.class::isInstance)
            .map(each -> ((Ruling.Revoke) each).endedAt(reinstatement.doneMicros))
            .map(each -> new Ended(new PrincipalState.InForce(0, each), List.of(reinstatement.id)));
    set(principal, Stream.concat(of(principal).stream(), own).toList());
  }
}
