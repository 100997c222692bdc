package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.standin.DirectStandIns;
import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.services.KeptCode;
import dev.unpick.storage.Checkpoint;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/**
 * A history that was loaded once and that many runs start from, also on later builds. They link to
 * its files and change none of them.
 */
final class SavedHistory {
  private static final int FORMAT = 1;

  /** Written last, so a load that was cut short leaves none. */
  private static final String LABEL = "history.json";

  private static final String RECEIVERS = "receivers";

  /**
   * What a run must know to go on from the history.
   *
   * @param recipe the scenario and the options that shaped it
   */
  record Label(
      int format,
      String recipe,
      long seed,
      long endMicros,
      double loadSeconds,
      Map<String, Long> refusals) {}

  private final Path folder;
  private Label label;

  /** Opens a folder. The seed and the end are those of a history that it does not hold yet. */
  SavedHistory(Path folder, String recipe, long seed, long endMicros) throws IOException {
    this.folder = folder;
    if (isLoaded()) {
      label = Json.read(Files.readString(folder.resolve(LABEL)), Label.class);
      if (label.format() != FORMAT || !label.recipe().equals(recipe)) {
        throw new CommandFailure(
            "%s holds \"%s\" in format %d, and this run needs \"%s\" in format %d."
                .formatted(folder, label.recipe(), label.format(), recipe, FORMAT));
      }
    } else if (PathUtils.isEmptyDirectory(Files.createDirectories(folder))) {
      label = new Label(FORMAT, recipe, seed, endMicros, 0, Map.of());
    } else {
      throw new CommandFailure(folder + " holds no whole history. Name an empty folder.");
    }
  }

  Label label() {
    return label;
  }

  void loadIfMissing(Layout layout, Workload workload, Consumer<String> progress)
      throws IOException {
    if (isLoaded()) {
      return;
    }
    long start = Span.nowMicros();
    Path stores = folder.resolve("loading");
    var clock = new AtomicLong(workload.history().getFirst().span().fromMicros());
    Map<String, Long> refusals;
    try (var direct = new DirectStandIns(receivers(), Testbed.QUIRKS);
        var loader =
            new BulkLoader(
                layout.catalog(),
                Layout.CLUSTER,
                stores,
                clock,
                (attempt, report) -> report.accept(direct.answer(attempt, clock.get())))) {
      refusals = loader.play(workload.history(), progress);
      List<Checkpoint> checkpoints = loader.finish();
      for (int group = 0; group < checkpoints.size(); group++) {
        checkpoints.get(group).linkInto(groupFolder(group));
      }
    }
    PathUtils.deleteDirectory(stores);
    var jars = layout.jars().stream().map(jar -> new Cluster.Jar(jar.path(), jar.settings()));
    code().keep(layout.catalog().fingerprint(), jars.toList());
    double seconds = Span.since(start).seconds();
    label = new Label(FORMAT, label.recipe(), label.seed(), label.endMicros(), seconds, refusals);
    Files.writeString(folder.resolve(LABEL), Json.write(label));
  }

  List<Checkpoint> checkpoints(int groups) {
    return IntStream.range(0, groups).mapToObj(this::groupFolder).map(Checkpoint::read).toList();
  }

  /** The jars that ran it, which repairs need even if the nodes are of another build. */
  KeptCode code() {
    return new KeptCode(folder);
  }

  /** What the stand-ins got during the history. */
  Path receivers() {
    return folder.resolve(RECEIVERS);
  }

  private boolean isLoaded() {
    return Files.exists(folder.resolve(LABEL));
  }

  private Path groupFolder(int group) {
    return folder.resolve("group-" + group);
  }
}
