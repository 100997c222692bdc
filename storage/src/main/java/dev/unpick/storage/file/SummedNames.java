package dev.unpick.storage.file;

import dev.unpick.storage.error.CorruptStoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts a file's CRC32C in its name as soon as it is written. One that is first taken for a
 * checkpoint, weeks later, would vouch for whatever the disk has made of the file by then.
 */
public final class SummedNames {
  private static final Pattern SUM = Pattern.compile("_([0-9a-f]{8})\\.");

  private SummedNames() {}

  /** Renames a file that has just been finished, and returns its new name. */
  public static String seal(Path file) {
    String sum = HexFormat.of().toHexDigits(Folders.crc32c(file));
    String name = Folders.name(file).replace(".", "_" + sum + ".");
    Folders.run(file, () -> Files.move(file, file.resolveSibling(name)));
    return name;
  }

  /** A name without a checksum passes. */
  public static void check(Path file, int crc32c) {
    Matcher sum = SUM.matcher(Folders.name(file));
    if (sum.find() && HexFormat.fromHexDigits(sum.group(1)) != crc32c) {
      throw new CorruptStoreException(file, "it has changed since it was written");
    }
  }
}
