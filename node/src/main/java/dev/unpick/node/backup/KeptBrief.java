package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.backup.Shipper;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The coordinator's last brief for uploads. It holds while that is away, also after a restart. */
final class KeptBrief {
  /** The coordinator may have been started empty while this node was down, so it is asked first. */
  private static final int ROUNDS_OF_PATIENCE = 4;

  private final Path file;
  private volatile Shipper.Brief brief = Shipper.Brief.NONE;
  private long savedOrigin;
  private int roundsUntold;

  KeptBrief(Path data) {
    file = data.resolve("backup-origin");
  }

  /** Once for each round of uploads, from one thread, with what the coordinator has just said. */
  Shipper.Brief forRound(Shipper.@Nullable Brief told) throws IOException {
    brief = requireNonNullElse(told, brief);
    if (brief.origin() != savedOrigin) {
      savedOrigin = brief.origin(); // A full disk fails only one round.
      Durable.replace(file, Long.toString(savedOrigin).getBytes(UTF_8));
    } else if (brief.origin() == 0 && ++roundsUntold > ROUNDS_OF_PATIENCE && Files.exists(file)) {
      String saved = new String(Files.readAllBytes(file), UTF_8);
      savedOrigin = saved.matches("\\d{1,18}") ? Long.parseLong(saved) : 0;
      brief = new Shipper.Brief(savedOrigin, 0);
    }
    return brief;
  }

  Shipper.@Nullable Brief known() {
    Shipper.Brief last = brief;
    return last.origin() == 0 ? null : last;
  }
}
