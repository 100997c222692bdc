package dev.unpick.core.control;

import dev.unpick.core.flow.Flows;
import dev.unpick.core.flow.Reach;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Silent partitions hold an epoch's frontier, so the others are to publish what those cannot
 * change. Each answers with a {@link Survey}, and once all have they get a {@link Clearance}.
 *
 * @param round another one begins whenever the absent partitions are others, or the seal changes
 * @param since the repair changes nothing before this clock value any more
 * @param sealed no live action may join. Only such a round's clearance lets anything switch, and
 *     any other's serves to find out whether a seal is worth it
 * @param bound while a sealed round has no clearance, the most that this will reach
 */
public record Outage(
    long round,
    Set<Integer> absent,
    long since,
    boolean sealed,
    @Nullable Clearance clearance,
    @Nullable Reach bound) {
  public static final Codec<Outage> CODEC = new Codec<>(Outage::write, Outage::read);

  /** Only cleared rounds are stored, and they have no bound. */
  private static void write(Encoder out, Outage it) {
    out.signed(it.round)
        .list(it.absent, Encoder::count)
        .number(it.since)
        .flag(it.sealed)
        .optional(it.clearance, Clearance::write);
    if (it.clearance == null) {
      out.optional(it.bound, Reach.CODEC.writer());
    }
  }

  private static Outage read(Decoder in) {
    long round = in.signed();
    var absent = new TreeSet<>(in.list(Decoder::count));
    long since = in.number();
    boolean sealed = in.flag();
    Clearance clearance = in.optional(Clearance::read);
    Reach bound = clearance == null ? in.optional(Reach.CODEC.reader()) : null;
    return new Outage(round, absent, since, sealed, clearance, bound);
  }

  /** How far a partition has got in a round. */
  public enum Stage {
    UNDECIDED,
    /** It has something that could switch under a seal. */
    WANTS_SEAL,
    /** It is sealed, and has nothing left to draft. */
    RESTS,
    /** It has switched all that a sealed round has cleared. */
    SWITCHED
  }

  /**
   * A present partition's answer.
   *
   * @param lowMark nothing below this changes here unless a message arrives, or an absent partition
   *     returns. It is never above the clock, so the flows have the reads of all that is below
   */
  public record Survey(long round, Position lowMark, Flows flows) {
    static final Codec<Survey> CODEC =
        new Codec<>(
            (out, it) ->
                Flows.CODEC.writer().accept(out.signed(it.round).position(it.lowMark), it.flows),
            in -> new Survey(in.signed(), in.position(), Flows.CODEC.reader().apply(in)));
  }

  /**
   * What is below the frontier and out of the reach is final. The two hold only together: a later
   * clearance can have a lower frontier.
   *
   * @param order a cell switches only if it is final up to this clock value, which is past the
   *     repair's approval
   */
  public record Clearance(Position frontier, long order, Reach reach) {
    private static void write(Encoder out, Clearance it) {
      Reach.CODEC.writer().accept(out.position(it.frontier).number(it.order), it.reach);
    }

    private static Clearance read(Decoder in) {
      return new Clearance(in.position(), in.number(), Reach.CODEC.reader().apply(in));
    }
  }

  public Outage with(@Nullable Clearance other) {
    return new Outage(round, absent, since, sealed, other, null);
  }
}
