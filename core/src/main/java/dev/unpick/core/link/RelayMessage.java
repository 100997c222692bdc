package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Map;

/** What {@link Relay}s and the {@link Depot} tell each other. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface RelayMessage {
  /**
   * The depot asks for parcels.
   *
   * @param held by silent peer, the edition of the parcel that it already has for it, or 0
   */
  record Wanted(Map<Integer, Long> held) implements RelayMessage {}

  /**
   * A {@link Parcel} on its way to or from the depot.
   *
   * @param peer the other of its two partitions
   * @param edition differs from that of a parcel that says something else
   */
  record Carried(int peer, long edition, byte[] parcel) implements RelayMessage {}

  /** Goes before a leader's question to a peer. Parcels of any other history are void from then. */
  record Asking(Stamp leader) implements RelayMessage {}

  /** The sender's packets of calls up to a number are those of the history of a parcel's stamp. */
  record Taken(Stamp parcel, long packets) implements RelayMessage {
    static final Codec<Taken> CODEC =
        new Codec<>(
            (out, it) -> Stamp.CODEC.writer().accept(out.number(it.packets), it.parcel),
            in -> {
              long packets = in.number();
              return new Taken(Stamp.CODEC.reader().apply(in), packets);
            });
  }

  static void write(Encoder out, RelayMessage message) {
    switch (message) {
      case Wanted it -> out.number(0).map(it.held, Encoder::count, Encoder::signed);
      case Carried it -> out.number(1).count(it.peer).signed(it.edition).bytes(it.parcel);
      case Asking it -> Stamp.CODEC.writer().accept(out.number(2), it.leader);
      case Taken it -> Taken.CODEC.writer().accept(out.number(3), it);
    }
  }

  static RelayMessage read(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Wanted(in.map(Decoder::count, Decoder::signed));
      case 1 -> new Carried(in.count(), in.signed(), in.bytes());
      case 2 -> new Asking(Stamp.CODEC.reader().apply(in));
      case 3 -> Taken.CODEC.reader().apply(in);
      default -> throw Decoder.unknown("relay message", tag);
    };
  }
}
