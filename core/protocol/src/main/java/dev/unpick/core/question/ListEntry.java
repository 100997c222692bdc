package dev.unpick.core.question;

import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.view.TimeRange;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** What a question's list stores. It stands for one item or more. */
public sealed interface ListEntry permits ListEntry.Note, ListEntry.Exposed, MovedCounter {
  Codec<ListEntry> CODEC = new Codec<>((out, entry) -> entry.write(out), ListEntry::read);

  /** Tells it from the others in its list, and puts them in order. */
  String name();

  /** None of its actions is earlier. */
  long firstClock();

  /** How many of its items are listed first. */
  int likely();

  /** One that is not is only remembered: it is not counted, and raises no question. */
  default boolean isListed() {
    return true;
  }

  void write(Encoder out);

  private static ListEntry read(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case Note.TAG ->
          new Note(in.optional(id -> new ActionId(id.count(), id.position())), in.text());
      case Exposed.TAG ->
          new Exposed(new Note(null, in.text()), new TimeRange(in.number(), in.number()));
      case MovedCounter.TAG -> MovedCounter.read(in);
      default -> throw Decoder.unknown("entry", tag);
    };
  }

  /** A note about an attached database's values, with the time in which they were wrong. */
  record Exposed(Note note, TimeRange wrong) implements ListEntry {
    private static final int TAG = 7;

    @Override
    public String name() {
      return note.name();
    }

    @Override
    public long firstClock() {
      return note.firstClock();
    }

    @Override
    public int likely() {
      return 0;
    }

    @Override
    public void write(Encoder out) {
      out.count(TAG).text(note.text).number(wrong.sinceMicros()).number(wrong.untilMicros());
    }
  }

  /** One item, about an action or about none. */
  record Note(@Nullable ActionId action, String text) implements ListEntry {
    private static final int TAG = 0;

    @Override
    public String name() {
      HexFormat hex = HexFormat.of();
      return hex.toHexDigits(firstClock()) + hex.toHexDigits(Hashes.of(0, action + " " + text));
    }

    @Override
    public long firstClock() {
      return action == null ? Long.MAX_VALUE : action.position().clock();
    }

    @Override
    public int likely() {
      return 0;
    }

    @Override
    public void write(Encoder out) {
      out.count(TAG)
          .optional(action, (to, id) -> to.count(id.partition()).position(id.position()))
          .text(text);
    }
  }
}
