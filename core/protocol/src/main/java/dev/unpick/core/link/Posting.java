package dev.unpick.core.link;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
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

  private static void write(Encoder out, Posting posting) {
    Command.Invoke request = posting.request;
    Command.Posting about = Objects.requireNonNull(request.posting());
    out.position(posting.ran)
        .fixed(posting.answer)
        .text(request.idempotencyKey())
        .text(request.handler())
        .text(request.input())
        .number(about.sender().partition())
        .position(about.sender().position())
        .number(about.clock())
        .list(about.amends(), Encoder::text);
  }

  private static Posting read(Decoder in) {
    return new Posting(
        in.position(),
        in.fixed(),
        new Command.Invoke(
            Caller.EFFECTS,
            in.text(),
            in.text(),
            in.text(),
            List.of(),
            false,
            new Command.Posting(
                new ActionId(in.count(), in.position()),
                in.number(),
                in.list(Decoder::text),
                0,
                0)));
  }
}
