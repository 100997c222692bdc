package dev.unpick.core.books;

import dev.unpick.model.codec.Codec;

/**
 * A piece of a page that fits in a message. A page is what one batch has changed in the
 * coordinator's books. Only a coordinator reads the bytes.
 *
 * @param place the coordinator's time in microseconds. It rises along a chain of sheets
 * @param id tells the sheet from all others, also from those of a lost history
 * @param previous names the sheet before it
 * @param lineage when its coordinator had last been resumed or restored, or 0
 * @param restore the same for restores alone. Those change the books, and make no page
 */
@SuppressWarnings("ArrayRecordComponent")
public record Sheet(
    long place,
    long id,
    long previous,
    long lineage,
    long restore,
    boolean endsPage,
    byte[] bytes) {
  public static final int MOST_BYTES = 256 << 10;

  public static final Codec<Sheet> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(it.place)
                  .fixed(it.id)
                  .fixed(it.previous)
                  .number(it.lineage)
                  .number(it.restore)
                  .flag(it.endsPage)
                  .bytes(it.bytes),
          in ->
              new Sheet(
                  in.number(),
                  in.fixed(),
                  in.fixed(),
                  in.number(),
                  in.number(),
                  in.flag(),
                  in.bytes()));
}
