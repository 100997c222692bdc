package dev.unpick.core.link;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Era;
import java.util.List;
import java.util.Objects;

/**
 * The request of an {@code into} effect, as its handler has carried it out.
 *
 * @param ran the position of its action, in the receiving partition
 * @param answer the hash of what that answered
 */
public record Posting(Position ran, long answer, Command.Invoke request) {
  public static final Codec<Posting> CODEC = new Codec<>(Posting::write, Posting::read);

  /** In place of the sender's partition: the era comes first. Releases up to 0.7.0 had none. */
  private static final int WITH_ERA = 0;

  private static void write(Encoder out, Posting posting) {
    Command.Invoke request = posting.request;
    Command.Posting about = Objects.requireNonNull(request.posting());
    out.position(posting.ran)
        .fixed(posting.answer)
        .text(request.idempotencyKey())
        .text(request.handler())
        .text(request.input());
    Era.CODEC.writer().accept(out.number(WITH_ERA), about.era());
    out.number(about.sender().partition())
        .position(about.sender().position())
        .number(about.clock())
        .list(about.amends(), Encoder::text);
  }

  private static Posting read(Decoder in) {
    return new Posting(
        in.position(),
        in.fixed(),
        new Command.Invoke(
            Caller.EFFECTS, in.text(), in.text(), in.text(), List.of(), false, readAbout(in)));
  }

  private static Command.Posting readAbout(Decoder in) {
    int first = in.count();
    Era era = first == WITH_ERA ? Era.CODEC.reader().apply(in) : Era.UNRECORDED;
    var sender = new ActionId(first == WITH_ERA ? in.count() : first, in.position());
    return new Command.Posting(sender, in.number(), in.list(Decoder::text), 0, 0, era);
  }
}
