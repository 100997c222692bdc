package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a partition would tell a peer that is down, and what that needs to trust it much later.
 *
 * @param leaders the sender's {@link Ancestry}
 * @param heard the last stamp that the sender's {@link Witness} has of the receiver
 * @param taken what the sender has had from the receiver's parcels
 * @param confirmed the last packet of calls whose number no lost history can have used otherwise
 * @param contents packets and acknowledgements
 */
record Parcel(
    List<Stamp> leaders,
    @Nullable Stamp heard,
    RelayMessage.@Nullable Taken taken,
    long confirmed,
    Envelope contents) {

  static final Codec<Parcel> CODEC =
      new Codec<>(
          Parcel::write,
          in ->
              new Parcel(
                  Ancestry.CODEC.reader().apply(in),
                  in.optional(Stamp.CODEC.reader()),
                  in.optional(RelayMessage.Taken.CODEC.reader()),
                  in.number(),
                  Envelope.CODEC.reader().apply(in)));

  private static void write(Encoder out, Parcel parcel) {
    Ancestry.CODEC.writer().accept(out, parcel.leaders);
    out.optional(parcel.heard, Stamp.CODEC.writer())
        .optional(parcel.taken, RelayMessage.Taken.CODEC.writer())
        .number(parcel.confirmed);
    Envelope.CODEC.writer().accept(out, parcel.contents);
  }

  Stamp stamp() {
    return leaders.getLast();
  }

  /** Whether it comes from a history that has all that a stamp covers. */
  boolean follows(@Nullable Stamp stamp) {
    return Ancestry.includes(leaders, stamp);
  }

  /** The numbers of its packets of calls, which have no gaps. */
  List<Long> callPackets() {
    return frames(Frame.Packet.class)
        .filter(it -> it.epoch() == 0)
        .map(Frame.Packet::number)
        .toList();
  }

  long acknowledged(long epoch) {
    return frames(Frame.Ack.class)
        .filter(it -> it.epoch() == epoch)
        .mapToLong(Frame.Ack::number)
        .max()
        .orElse(0);
  }

  private <F extends Frame> Stream<F> frames(Class<F> kind) {
    return contents.frames().stream().filter(kind::isInstance).map(kind::cast);
  }
}
