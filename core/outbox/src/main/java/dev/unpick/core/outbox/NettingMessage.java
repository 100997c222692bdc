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

  /**
   * Asks for a page of a {@link HandoverLog}, as far as it concerns the asker.
   *
   * @param since the first epoch of interest
   * @param through the last epoch that is abandoned
   */
  record Recall(int asker, long since, long through, long from) implements NettingMessage {
    private void write(Encoder out) {
      out.count(asker).number(since).number(through).number(from);
    }

    private static Recall read(Decoder in) {
      return new Recall(in.count(), in.number(), in.number(), in.number());
    }
  }

  /** The answer, and where the next page begins. */
  record Recalled(Recall question, int peer, long next, List<HandoverLog.Item> items)
      implements NettingMessage {
    static final long END = -1;
  }

  /** The queue of {@link Mailboxes} in which it waits. */
  default int queue(int sender) {
    return switch (this) {
      case News _, Undone _ -> Mailboxes.NEWS;
      case Recall _, Recalled _ -> Mailboxes.RECALLS;
      default -> sender;
    };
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
      case Recall recall -> recall.write(out.number(7));
      case Recalled page -> {
        page.question.write(out.number(8));
        out.count(page.peer).signed(page.next).list(page.items, HandoverLog.Item.CODEC.writer());
      }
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
      case 7 -> Recall.read(in);
      case 8 ->
          new Recalled(
              Recall.read(in), in.count(), in.signed(), in.list(HandoverLog.Item.CODEC.reader()));
      default -> throw Decoder.unknown("netting message", tag);
    };
  }
}
