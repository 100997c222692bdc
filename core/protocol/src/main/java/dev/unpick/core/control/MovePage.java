package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import java.util.List;

/**
 * The oldest of a partition's moves of which the coordinator has no copy yet.
 *
 * @param end how many the partition had noted up to the last of these
 */
public record MovePage(List<Note> notes, long end, boolean hasMore) {
  public static final MovePage NONE = new MovePage(List.of(), 0, false);

  public static final Codec<MovePage> CODEC =
      new Codec<>(
          (out, it) -> out.list(it.notes, Note.CODEC.writer()).number(it.end).flag(it.hasMore),
          in -> new MovePage(in.list(Note.CODEC.reader()), in.number(), in.flag()));

  /** One move, in words for a person. */
  public record Note(long repair, String text) {
    public static final Codec<Note> CODEC =
        new Codec<>(
            (out, it) -> out.number(it.repair).text(it.text),
            in -> new Note(in.number(), in.text()));
  }
}
