package dev.unpick.core.link;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Map;

/** What partitions and the {@link RelayStore} tell each other. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface RelayMessage {
  /**
   * The depot asks for parcels.
   *
   * @param held by silent peer, the edition of the parcel that it already has for it, or 0
   */
  record Wanted(Map<Integer, Long> held) implements RelayMessage {}

  /**
   * An {@link Envelope} for a partition that is down, on its way to or from the depot.
   *
   * @param peer the other of its two partitions
   * @param edition differs from that of a parcel that says something else
   */
  record Carried(int peer, long edition, byte[] parcel) implements RelayMessage {}

  /** Some peers do not take a partition's packets of netting or of a review. */
  record Backlog(List<Integer> peers) implements RelayMessage {}

  static void write(Encoder out, RelayMessage message) {
    switch (message) {
      case Wanted it -> out.number(0).map(it.held, Encoder::count, Encoder::signed);
      case Carried it -> out.number(1).count(it.peer).signed(it.edition).bytes(it.parcel);
      case Backlog it -> out.number(2).list(it.peers, Encoder::count);
    }
  }

  static RelayMessage read(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Wanted(in.map(Decoder::count, Decoder::signed));
      case 1 -> new Carried(in.count(), in.signed(), in.bytes());
      case 2 -> new Backlog(in.list(Decoder::count));
      default -> throw Decoder.unknown("relay message", tag);
    };
  }
}
