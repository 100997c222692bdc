package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/** What the outboxes of one service tell each other during {@link Netting}. */
sealed interface NettingMessage {
  Codec<NettingMessage> CODEC = new Codec<>(NettingMessage::write, NettingMessage::read);

  /**
   * An effect has something that it should not have, or else lacks something.
   *
   * @param digest of that thing. A collision only hands over something that is then taken back
   */
  record Offer(long digest, boolean isSurplus, boolean byPayload, EffectId effect)
      implements NettingMessage {}

  /** One effect is to hand what it has over to another. */
  record Match(EffectId giver, EffectId taker) implements NettingMessage {}

  /** The holding is an entry under its giver's id, with only what the receiver has or may have. */
  record Handover(EffectId taker, Entry holding) implements NettingMessage {}

  /**
   * Its sender has finished a step.
   *
   * @param sentAny to anyone, in that step
   * @param hasMatches it knows of some pair in this round
   */
  record End(boolean sentAny, boolean hasMatches) implements NettingMessage {}

  /** Release 0.4.0 sent it, and a mailbox may still hold one. It is dropped. */
  record Undone(String key) implements NettingMessage {}

  /** A round's first, once one has been abandoned. What comes before it is left over. */
  record Begin(long epoch) implements NettingMessage {}

  /**
   * What has been heard of a key, on its way to the effect that has it now.
   *
   * @param move the last one that it has followed
   * @param about the details, under the id of the effect that heard them
   */
  record News(LateNews.Kind kind, String key, Entry.Move move, Entry about)
      implements NettingMessage {}

  /** Whether it belongs to no round. */
  default boolean isNews() {
    return this instanceof News || this instanceof Undone;
  }

  private static void write(Encoder out, NettingMessage message) {
    var id = EntryCodec.ID.writer();
    switch (message) {
      case Offer offer ->
          id.accept(
              out.number(0).fixed(offer.digest).flag(offer.isSurplus).flag(offer.byPayload),
              offer.effect);
      case Match match -> {
        id.accept(out.number(1), match.giver);
        id.accept(out, match.taker);
      }
      case Handover handover -> {
        id.accept(out.number(2), handover.taker);
        EntryCodec.ENTRY.writer().accept(out, handover.holding);
      }
      case Begin begin -> out.number(4).number(begin.epoch);
      case News news -> {
        EntryCodec.MOVE
            .writer()
            .accept(out.number(5).constant(news.kind).text(news.key), news.move);
        EntryCodec.ENTRY.writer().accept(out, news.about);
      }
      case Undone undone -> out.number(6).text(undone.key);
      case End end -> out.number(3).flag(end.sentAny).flag(end.hasMatches);
    }
  }

  private static NettingMessage read(Decoder in) {
    var id = EntryCodec.ID.reader();
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Offer(in.fixed(), in.flag(), in.flag(), id.apply(in));
      case 1 -> new Match(id.apply(in), id.apply(in));
      case 2 -> new Handover(id.apply(in), EntryCodec.ENTRY.reader().apply(in));
      case 3 -> new End(in.flag(), in.flag());
      case 4 -> new Begin(in.number());
      case 5 ->
          new News(
              in.constant(List.of(LateNews.Kind.values())),
              in.text(),
              EntryCodec.MOVE.reader().apply(in),
              EntryCodec.ENTRY.reader().apply(in));
      case 6 -> new Undone(in.text());
      default -> throw Decoder.unknown("netting message", tag);
    };
  }
}
