package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Match;
import dev.unpick.core.outbox.NettingMessage.Offer;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pairs surpluses and needs of one digest, one for one. Those still unpaired are all of one side,
 * and wait on a stored stack, so a reference that a million effects share costs no memory.
 */
final class Matcher {
  private static final long TOP = 0;

  /** The top of a stack is at depth 0, and the others count up from its bottom. */
  private record Place(long pass, long digest, long depth) {}

  private record Waiting(boolean isSurplus, EffectId effect, long below) {}

  private final Staging staging;
  private final StateTable<Place, Waiting> stacks;

  Matcher(Staging staging) {
    this.staging = staging;
    stacks =
        staging.table(
            OutboxStore.OFFERS,
            at -> new Encoder(24).fixed(at.pass).fixed(at.digest).number(at.depth).toBytes(),
            new Codec<>(
                (out, one) ->
                    EntryCodec.ID
                        .writer()
                        .accept(out.flag(one.isSurplus).number(one.below), one.effect),
                in -> {
                  boolean isSurplus = in.flag();
                  long below = in.number();
                  return new Waiting(isSurplus, EntryCodec.ID.reader().apply(in), below);
                }));
  }

  /** Returns the pair that an offer completes, if any. Passes have rising numbers. */
  @Nullable Match add(long pass, Offer offer) {
    var place = new Place(pass, offer.digest(), TOP);
    Waiting top = stacks.get(place);
    if (top == null || top.isSurplus == offer.isSurplus()) {
      long below = top == null ? 0 : top.below + 1;
      if (top != null) {
        stacks.create(new Place(pass, offer.digest(), below), top);
      }
      stacks.put(place, new Waiting(offer.isSurplus(), offer.effect(), below));
      return null;
    }
    var next = new Place(pass, offer.digest(), top.below);
    stacks.put(place, top.below == 0 ? null : Objects.requireNonNull(stacks.get(next)));
    if (top.below != 0) {
      stacks.put(next, null);
    }
    return top.isSurplus
        ? new Match(top.effect, offer.effect())
        : new Match(offer.effect(), top.effect);
  }

  void forgetBefore(long pass) {
    staging.clearBelow(OutboxStore.OFFERS, Keys.of(pass));
  }
}
