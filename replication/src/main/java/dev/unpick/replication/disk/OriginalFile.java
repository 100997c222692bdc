package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/**
 * Tells a folder in which a replica has been current from a copy of it. The file holds its own
 * inode number and time of birth, which no copy of files keeps. A copy of the whole disk does, and
 * so has to be {@linkplain #revoke declared}. A folder with no such file passes for an original.
 */
public final class OriginalFile {
  private static final String NOT_ORIGINAL = "no";

  private final Path path;

  public OriginalFile(Path directory) {
    path = directory.resolve("original");
  }

  boolean isNoted() throws IOException {
    return Files.exists(path) && Files.readString(path, ISO_8859_1).equals(identity());
  }

  boolean isDisproved() throws IOException {
    return Files.exists(path) && Files.size(path) > 0 && !isNoted();
  }

  /** Until its replica is current again, the folder may lack what that has acknowledged. */
  public void revoke() throws IOException {
    Files.writeString(path, NOT_ORIGINAL);
    Durable.sync(path);
  }

  void renew() throws IOException {
    Files.writeString(path, "");
    // Where a file system keeps no time of birth, this stands in for it.
    FileTime modified = Files.getLastModifiedTime(path);
    Files.writeString(path, identity());
    Files.setLastModifiedTime(path, modified);
    Durable.sync(path);
  }

  private String identity() throws IOException {
    return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
  }
}
