package dev.unpick.model.codec;

import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How one type is written and read. */
public record Codec<T>(BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
  public static final Codec<Long> NUMBER = new Codec<>(Encoder::number, Decoder::number);
  public static final Codec<List<Long>> NUMBERS =
      new Codec<>((out, all) -> out.list(all, Encoder::number), in -> in.list(Decoder::number));
  public static final Codec<Position> POSITION = new Codec<>(Encoder::position, Decoder::position);
  public static final Codec<Cells> CELLS = new Codec<>(Encoder::cells, Decoder::cells);
  public static final Codec<byte[]> BYTES = new Codec<>(Encoder::bytes, Decoder::bytes);

  /** For small things that seldom change. */
  public static <T> Codec<T> json(Class<T> type) {
    return new Codec<>(
        (out, value) -> out.text(Json.write(value)), in -> Json.read(in.text(), type));
  }

  public byte[] encode(T value) {
    return encode(value, new Encoder());
  }

  /** Encodes in a buffer that the caller reuses. */
  public byte[] encode(T value, Encoder scratch) {
    writer.accept(scratch.clear(), value);
    return scratch.toBytes();
  }

  public T decode(byte[] bytes) {
    return reader.apply(new Decoder(bytes));
  }
}
