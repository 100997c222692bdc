package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.control.Directive;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The coordinator's stored state, apart from the repairs themselves. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Books {
  long lastRepair;
  long lastOrder;
  long lastEpoch;
  long lastDone;
  long released;
  long settled;
  long horizon;
  long blockVersion;

  /** By principal, the latest repair that revokes it. */
  TreeMap<String, Long> blocked = new TreeMap<>();

  /** The revocations of the repairs that are done. */
  List<Ruling.Revoke> inForce = new ArrayList<>();

  /** The repairs that are neither done nor discarded, oldest first. */
  List<Long> open = new ArrayList<>();

  /** The approved ones among them. The first is being applied, or is next. */
  List<Long> approved = new ArrayList<>();

  TreeMap<Integer, Long> followUpsTaken = new TreeMap<>();

  Directive.Standing standing() {
    return new Directive.Standing(
        blockVersion, lastEpoch, lastDone, released, horizon, List.copyOf(open));
  }

  /** The revocations that hold once a repair is done. */
  List<Ruling.Revoke> inForceAfter(Repair repair) {
    return Stream.concat(
            inForce.stream().filter(revocation -> !repair.ends(revocation)),
            repair.rulingsOf(Ruling.Revoke.class).stream())
        .distinct()
        .toList();
  }

  /** The revocations that a repair adds or ends. */
  List<Ruling.Revoke> changedBy(Repair repair) {
    return Stream.concat(
            inForce.stream().filter(repair::ends), repair.rulingsOf(Ruling.Revoke.class).stream())
        .toList();
  }
}
