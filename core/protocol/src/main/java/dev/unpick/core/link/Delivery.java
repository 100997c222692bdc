package dev.unpick.core.link;

import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call or an effect's result on its way to a handler.
 *
 * @param again it may have run before, in a history that is lost. Its outside effects then left
 *     under keys that are lost too, and so did those of its own calls
 * @param late it comes of a call that had waited, and that a plan may have withdrawn meanwhile
 * @param payer the repair that has changed or caused it, or 0. Its outside effects are charged to
 *     that, and so are those of its own calls
 * @param account a hash of the principal behind it, or 0. Accounts take turns at a receiver
 * @param era that of the action that it comes from
 */
public record Delivery(
    Origin origin,
    String key,
    String handler,
    String input,
    boolean again,
    boolean late,
    long payer,
    int account,
    Era era) {
  public static final Codec<Delivery> CODEC = new Codec<>(Delivery::write, Delivery::read);

  private static final int AGAIN = 64;
  private static final int PAYER = 65;
  private static final int ACCOUNT = 66;
  private static final int LATE = 67;
  private static final int FIRST_ERA = 68;
  private static final int ERA = 69;

  /** Two bytes of each call. */
  private static final int ACCOUNTS = 16_000;

  public Delivery(Origin origin, String key, String handler, String input, Era era) {
    this(origin, key, handler, input, false, false, 0, 0, era);
  }

  public Delivery chargedTo(long repair) {
    return repair == 0
        ? this
        : new Delivery(origin, key, handler, input, again, late, repair, account, era);
  }

  public Delivery againIf(boolean mayHaveRun) {
    return mayHaveRun
        ? new Delivery(origin, key, handler, input, true, late, payer, account, era)
        : this;
  }

  public Delivery lateIf(boolean hasWaited) {
    return hasWaited
        ? new Delivery(origin, key, handler, input, again, true, payer, account, era)
        : this;
  }

  public Delivery onAccount(int other) {
    return new Delivery(origin, key, handler, input, again, late, payer, other, era);
  }

  public static int accountOf(String principal) {
    return 1 + Math.floorMod(Caller.rootOf(principal).hashCode(), ACCOUNTS);
  }

  private static void write(Encoder out, Delivery delivery) {
    if (delivery.era.equals(Era.FIRST)) {
      out.number(FIRST_ERA);
    } else if (delivery.era.isRecorded()) {
      Era.CODEC.writer().accept(out.number(ERA), delivery.era);
    }
    if (delivery.late) {
      out.number(LATE);
    }
    if (delivery.account != 0) {
      out.number(ACCOUNT).number(delivery.account);
    }
    if (delivery.payer != 0) {
      out.number(PAYER).number(delivery.payer);
    }
    HistoryCodec.ORIGIN.writer().accept(delivery.again ? out.number(AGAIN) : out, delivery.origin);
    out.text(delivery.key).text(delivery.handler).text(delivery.input);
  }

  private static Delivery read(Decoder in) {
    int tag = in.count();
    Era era =
        switch (tag) {
          case FIRST_ERA -> Era.FIRST;
          case ERA -> Era.CODEC.reader().apply(in);
          default -> Era.UNRECORDED;
        };
    tag = era.isRecorded() ? in.count() : tag;
    boolean late = tag == LATE;
    tag = late ? in.count() : tag;
    int account = tag == ACCOUNT ? in.count() : 0;
    tag = tag == ACCOUNT ? in.count() : tag;
    long payer = tag == PAYER ? in.number() : 0;
    tag = tag == PAYER ? in.count() : tag;
    Origin origin = HistoryCodec.readOrigin(tag == AGAIN ? in.count() : tag, in);
    return new Delivery(
        origin, in.text(), in.text(), in.text(), tag == AGAIN, late, payer, account, era);
  }

  /** Only a call that a repair withdrew before it ran, or was fetched again, has no input. */
  public @Nullable String inputUnlessWithdrawn() {
    return input.isEmpty() && origin instanceof Origin.Called ? null : input;
  }

  /** The action that it comes from. */
  public Position cause() {
    return Objects.requireNonNull(origin.cause());
  }

  /** Deliveries in one lane run in order, and hold up no other lane. Results have source 0. */
  public record Lane(int source, String key) {}

  public Lane lane() {
    return new Lane(origin instanceof Origin.Called call ? call.source() : 0, key);
  }
}
