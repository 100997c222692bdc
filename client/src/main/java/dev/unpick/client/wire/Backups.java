package dev.unpick.client.wire;

import dev.unpick.model.view.RestoreStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the API says and takes about backups. */
public final class Backups {
  private Backups() {}

  /**
   * How the backup fares.
   *
   * @param url null if the cluster file has none
   * @param incarnation the part of the backup that this cluster writes
   * @param windows the spans of commit time that can be restored, oldest first
   * @param lagSeconds how much a restore would lose now; null if the coordinator's node cannot say
   */
  public record Status(
      @Nullable String url,
      String incarnation,
      List<Span> windows,
      @Nullable Double lagSeconds,
      List<String> troubles) {}

  public record Span(long earliestMicros, long latestMicros) {}

  public record OpenEffects(List<RestoreStatus.OpenEffect> items, @Nullable String next) {}

  /**
   * Lets outside effects leave after a restore.
   *
   * @param withoutRevocations true to do so although lost revocations have not been ordered again,
   *     or may be unknown
   */
  public record Release(String reason, @Nullable Boolean withoutRevocations) {}
}
