package dev.unpick.core.review;

import dev.unpick.core.control.Version;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.link.Frame;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator and a partition tell each other about {@link Review}s. Any may be lost. The
 * leads themselves go from partition to partition.
 */
public sealed interface ReviewMessage {
  Codec<ReviewMessage> CODEC = new Codec<>(ReviewMessage::write, ReviewMessage::read);

  Review.Kind kind();

  /**
   * All that the coordinator has for one partition about one kind of review. It replaces the last.
   *
   * @param lossFoundAt the partition's last loss that these reviews have begun after
   * @param outcome the latest, even if the next review is under way
   * @param open the review that is under way
   */
  record Brief(
      Review.Kind kind,
      Version version,
      long lossFoundAt,
      @Nullable Outcome outcome,
      @Nullable ReviewScope open,
      Request request)
      implements ReviewMessage {
    private static final Codec<Brief> JSON = Codec.json(Brief.class);
  }

  /** What a partition is to do about the open review. */
  enum Request {
    NOTHING,
    JOIN,
    /** Join, and send the {@link Counts} once at rest, though they have been sent before. */
    COUNT,
    /** Say what the handlers read and call, since the search lacks another partition. */
    SURVEY
  }

  /**
   * A partition may go by what it has found.
   *
   * @param id a review that lacked a partition has another outcome once that is back
   */
  record Outcome(Version id, ReviewScope scope, Review.Extent extent) {}

  /** Asks for a brief: the sender has leads of a review that it lacks, or its own may be over. */
  record Question(long link) implements ReviewMessage {
    @Override
    public Review.Kind kind() {
      return ReviewScope.kindOf(link);
    }
  }

  /**
   * The sender has nothing to do until another packet of leads comes.
   *
   * @param isFull it has reached more actions than it has memory for, and has stopped
   * @param sent by peer, how many packets
   * @param unacknowledged the peers that have yet to acknowledge some of those
   * @param received by peer, how many packets it has followed to their end
   */
  record Counts(
      long link,
      boolean isFull,
      Map<Integer, Long> sent,
      List<Integer> unacknowledged,
      Map<Integer, Long> received)
      implements ReviewMessage {
    public static final Codec<Counts> BINARY =
        new Codec<>(
            (out, it) ->
                out.fixed(it.link)
                    .flag(it.isFull)
                    .map(it.sent, Encoder::count, Encoder::number)
                    .list(it.unacknowledged, Encoder::count)
                    .map(it.received, Encoder::count, Encoder::number),
            in ->
                new Counts(
                    in.fixed(),
                    in.flag(),
                    in.map(Decoder::count, Decoder::number),
                    in.list(Decoder::count),
                    in.map(Decoder::count, Decoder::number)));

    @Override
    public Review.Kind kind() {
      return ReviewScope.kindOf(link);
    }

    /** Of two from one partition, the later has the higher. */
    public long progress() {
      long packets = sum(sent) + sum(received);
      return 2 * packets - unacknowledged.size();
    }

    private static long sum(Map<Integer, Long> packets) {
      return packets.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  record Surveyed(long link, Flows flows) implements ReviewMessage {
    private static final Codec<Surveyed> JSON = Codec.json(Surveyed.class);

    @Override
    public Review.Kind kind() {
      return ReviewScope.kindOf(link);
    }
  }

  default Frame frame() {
    return new Frame.Review(CODEC.encode(this));
  }

  private static void write(Encoder out, ReviewMessage message) {
    switch (message) {
      case Brief it -> Brief.JSON.writer().accept(out.number(0), it);
      case Question it -> out.number(1).fixed(it.link);
      case Counts it -> Counts.BINARY.writer().accept(out.number(2), it);
      case Surveyed it -> Surveyed.JSON.writer().accept(out.number(3), it);
    }
  }

  private static ReviewMessage read(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> Brief.JSON.reader().apply(in);
      case 1 -> new Question(in.fixed());
      case 2 -> Counts.BINARY.reader().apply(in);
      case 3 -> Surveyed.JSON.reader().apply(in);
      default -> throw Decoder.unknown("review message", tag);
    };
  }
}
