package dev.unpick.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** A peer's snapshot, of which a replica fetches as much as it needs. */
public interface PeerSnapshot {
  /** Judges a file that has arrived. */
  interface Check {
    void accept(Path file) throws IOException;
  }

  /** The listener has no room for the snapshot now. The leader goes on offering it. */
  final class Postponed extends IOException {
    private static final long serialVersionUID = 1;

    public Postponed(String reason) {
      super(reason);
    }
  }

  /** Each file's name and checksum. */
  Map<String, String> files();

  /**
   * A folder that the listener may make, for what would also serve a fetch from another replica. It
   * stays until a fetch has ended.
   */
  Path kept();

  /** How many bytes of a file are here already, and so would take no more of the disk. */
  long held(String name) throws IOException;

  /** Deletes all that this and earlier fetches have got. The build must then fail. */
  void discard() throws IOException;

  /**
   * Puts a file, durably, into the folder of the snapshot that is being built. What an interrupted
   * fetch got of it is not fetched again.
   *
   * @param check if it throws a {@link CorruptionException}, the file is dropped and the peer is
   *     told to check its own
   */
  void fetch(String name, Check check) throws IOException;
}
