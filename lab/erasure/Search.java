package dev.unpick.storage.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import dev.unpick.storage.file.FrameReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code Search FOLDER MARKER...} prints each file that has a piece of a marker: as it is, in a
 * block of history, or in any zstd frame. LZ4 leaves a random text's first copy in a block as it
 * is.
 */
public final class Search {
  private static final int PIECE = 10;
  private static final String ZSTD_FRAME = "\u0028\u00b5\u002f\u00fd";

  public static void main(String[] arguments) throws IOException {
    List<String> pieces =
        Stream.of(arguments)
            .skip(1)
            .flatMap(
                it ->
                    IntStream.range(0, it.length() / PIECE)
                        .mapToObj(at -> it.substring(at * PIECE, (at + 1) * PIECE)))
            .toList();
    try (Stream<Path> all = Files.walk(Path.of(arguments[0]))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (pieces.stream().anyMatch(decoded(file)::contains)) {
          System.out.println(file);
        }
      }
    }
  }

  private static String decoded(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    var all = new ByteArrayOutputStream();
    all.write(bytes);
    String raw = new String(bytes, ISO_8859_1);
    for (int at = raw.indexOf(ZSTD_FRAME); at >= 0; at = raw.indexOf(ZSTD_FRAME, at + 1)) {
      try (var frame =
          new ZstdInputStream(new ByteArrayInputStream(bytes, at, bytes.length - at))) {
        frame.transferTo(all);
      } catch (IOException _) {
        // Something else follows the frame, or it was none.
      }
    }
    if (file.toString().contains(".records")) {
      try (var reader = new SegmentReader(FrameReader.sequential(file))) {
        reader.visitBlocks(
            reader.root,
            0,
            (clock, pointer) -> {
              all.writeBytes(reader.block(clock, pointer).bytes());
              return true;
            });
      }
    }
    return all.toString(ISO_8859_1);
  }
}
