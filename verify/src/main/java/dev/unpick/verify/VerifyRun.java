package dev.unpick.verify;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.storage.file.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One verification, in a private folder that it deletes afterwards. */
public final class VerifyRun implements AutoCloseable {

  /**
   * What is signed.
   *
   * @param source where the stores came from
   */
  public record Outcome(String cluster, String source, Verification verification) {}

  private final long repair;
  private final Path folder;
  private final boolean trustsJars;
  private final Consumer<String> progress;
  private final List<Function<ClusterCopy, DatabaseCheck>> databases = new ArrayList<>();
  private final Thread cleaner;
  private boolean whole;

  public VerifyRun(long repair, Path parent, boolean trustsJars, Consumer<String> progress)
      throws IOException {
    this.trustsJars = trustsJars;
    this.repair = repair;
    this.progress = progress;
    Path own = Files.createTempDirectory(parent, "unpick-verify-").toAbsolutePath();
    folder = own;
    cleaner =
        new Thread(
            () -> {
              ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
              Folders.delete(own);
            });
    Runtime.getRuntime().addShutdownHook(cleaner);
  }

  /** Has an attached database compared with the copy. The jars never see its password. */
  public void addDatabase(Function<ClusterCopy, DatabaseCheck> comparison) {
    databases.add(comparison);
  }

  /** Has all retained history replayed, however little of it the repair can have changed. */
  public void replayAll() {
    whole = true;
  }

  /**
   * Takes a cut of a running cluster. Its backup, if it has one, is read only for the rows at a
   * later start than the first action.
   *
   * @param token an operator's
   * @param keys the files that the jars must not read, whatever their settings name
   */
  public Outcome ofCluster(
      Cluster cluster, UnpickClient client, String token, String reason, List<Path> keys)
      throws IOException {
    Operator operator = client.operator(token);
    if (UnpickClient.await(operator.show(repair)).doneMicros() == 0) {
      throw new VerifyException("Repair " + repair + " is not done, so it cannot be verified");
    }
    progress.accept("Copying the cluster's stores");
    CutFiles cut = new LiveCut(cluster, client, token, reason, folder.resolve("after")).take();
    CutFiles before = null;
    try (LocalCut open = LocalCut.withoutCode(cut)) {
      if (cluster.backup() != null && wantsEarlier(open.copy())) {
        try (Backup backup = Backup.open(cluster.backup().url())) {
          before = before(open, backup, UnpickClient.await(operator.backup()).incarnation());
        } catch (BackupException e) {
          if (open.copy().firstClock() != 0) {
            throw e;
          }
          progress.accept(
              "The backup cannot be read, so all history is replayed: " + e.getMessage());
        }
      }
    }
    List<Path> closed = closed(keys, cluster.secrets());
    List<String> namedFiles =
        cluster.jars().stream()
            .flatMap(jar -> jar.settings().values().stream())
            .filter(value -> mayBeRead(value, closed))
            .toList();
    return judge(cut, before, namedFiles, "a cut of the running cluster");
  }

  /** Each secret is named, since a setting could name one inside their folder. */
  static List<Path> closed(List<Path> keys, Path secrets) throws IOException {
    var closed = new ArrayList<>(keys);
    closed.addAll(List.of(Path.of(""), Path.of(System.getProperty("user.home"))));
    if (Files.exists(secrets)) {
      try (Stream<Path> all = Files.walk(secrets, FileVisitOption.FOLLOW_LINKS)) {
        all.forEach(closed::add);
      }
    }
    return closed;
  }

  /** A setting such as "." or "/" must not open the folders in which keys lie. */
  static boolean mayBeRead(String setting, List<Path> closed) {
    if (setting.contains(File.pathSeparator) || !new File(setting).exists()) {
      return false;
    }
    try {
      Path named = Path.of(setting).toRealPath();
      for (Path each : closed) {
        if (Files.exists(each) && each.toRealPath().startsWith(named)) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Needs no running node. A null incarnation or time is chosen to suit the repair. */
  public Outcome ofBackup(Backup backup, @Nullable String incarnation, @Nullable Instant time)
      throws IOException {
    Cut chosen =
        time != null
            ? backup.cutByWall(incarnation, time)
            : new BackupCuts(backup, incarnation, repair).after(folder.resolve("coordinator"));
    if (!chosen.stragglers().isEmpty()) {
      throw new VerifyException(
          "The backup holds all groups only up to " + chosen.earliestWallTime());
    }
    progress.accept("Restoring " + chosen.time());
    CutFiles cut = CutFiles.restore(chosen, folder.resolve("after"));
    CutFiles before;
    try (LocalCut open = LocalCut.withoutCode(cut)) {
      before = wantsEarlier(open.copy()) ? before(open, backup, chosen.incarnation()) : null;
    }
    // Its settings are the audited party's, and may name any file.
    return judge(cut, before, List.of(), "the backup's incarnation " + chosen.incarnation());
  }

  private boolean wantsEarlier(ClusterCopy copy) {
    return copy.firstClock() != 0 || (!whole && LateStart.mayPay(copy, repair));
  }

  private @Nullable CutFiles before(LocalCut cut, Backup backup, String incarnation) {
    Optional<Cut> before = new BackupCuts(backup, incarnation, repair).before(cut.copy());
    if (before.isEmpty()) {
      return null;
    }
    progress.accept("Restoring " + before.get().time() + ", for the rows from before the repair");
    return CutFiles.restore(before.get(), folder.resolve("before"));
  }

  private Outcome judge(
      CutFiles cut, @Nullable CutFiles before, List<String> readable, String source)
      throws IOException {
    var checked = new ArrayList<DatabaseCheck>();
    for (var comparison : databases) {
      progress.accept("Comparing a database's rows");
      try (LocalCut open = LocalCut.withoutCode(cut)) {
        checked.add(comparison.apply(open.copy()));
      }
    }
    progress.accept("Replaying history");
    return new Outcome(
        LayoutRecord.readFrom(cut.files()).cluster(),
        source,
        new ReplayProcess(repair, folder, cut, before, whole, checked)
            .run(new ConfinedJvm(trustsJars, readable), progress));
  }

  /** Whether this system can keep the cluster's jars from the user's other files. */
  public static boolean canConfine() {
    return Confinement.isAvailable();
  }

  @Override
  public void close() {
    Folders.delete(folder);
    Runtime.getRuntime().removeShutdownHook(cleaner);
  }
}
