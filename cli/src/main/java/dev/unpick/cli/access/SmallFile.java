package dev.unpick.cli.access;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** For an option whose file is read whole, such as a token, a key or a report. */
public final class SmallFile implements ITypeConverter<Path> {
  private static final int MEBIBYTES = 16;

  @Override
  public Path convert(String name) {
    Path file = Path.of(name);
    if (file.toFile().length() > MEBIBYTES << 20) {
      throw new TypeConversionException(
          "%s has over %d MiB, so it is not the file that belongs here".formatted(file, MEBIBYTES));
    }
    return file;
  }
}
