package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.backup.CutSource;
import dev.unpick.node.backup.CutSource.Contents;
import dev.unpick.node.backup.CutSource.Place;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.file.Folders;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies a running cluster as of one commit time: each leader's snapshot, and its batches from
 * there to the time of the latest snapshot. It starts again if a leader changes meanwhile.
 */
final class LiveCut {
  private static final int ATTEMPTS = 5;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(50);

  /** A leader whose clock is behind hears of later commit times within a heartbeat. */
  private static final int MOST_EMPTY_PAGES = 200;

  private final NodeRequests requests;
  private final Operator operator;
  private final String proof;
  private final String reason;
  private final Path folder;

  /** It needs the cluster's secrets, and an operator's token. */
  LiveCut(Cluster cluster, UnpickClient client, String token, String reason, Path folder)
      throws IOException {
    requests = new NodeRequests(cluster, token);
    operator = client.operator(token);
    proof = PeerProof.of(cluster.secrets(), PeerProof.COPYING);
    this.reason = reason;
    this.folder = folder;
  }

  CutFiles take() throws IOException {
    for (int attempt = 1; ; attempt++) {
      Folders.delete(folder);
      var downloads = new ArrayList<Download>();
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          leaders().forEach(node -> downloads.add(new Download(node, threads)));
          return complete(downloads, threads);
        } finally {
          threads.shutdownNow();
        }
      } catch (CompletionException | RefusedException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        boolean mayPass =
            cause instanceof UncheckedIOException
                || (cause instanceof RefusedException refused && refused.problem().retryable());
        if (!mayPass) {
          throw e;
        } else if (attempt == ATTEMPTS) {
          throw new VerifyException(
              "The cluster could not be copied in %d attempts: %s"
                  .formatted(ATTEMPTS, cause.getMessage()),
              cause);
        }
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  private List<URI> leaders() {
    ClusterStatus status = UnpickClient.await(operator.status());
    var names = new HashSet<String>();
    for (ClusterStatus.Group group : status.groups()) {
      if (group.leader() == null) {
        throw unavailable(group.name() + " has no leader");
      }
      names.add(group.leader());
    }
    return status.nodes().stream()
        .filter(it -> names.contains(it.name()))
        .map(ClusterStatus.Node::url)
        .toList();
  }

  private CutFiles complete(List<Download> downloads, Executor threads) throws IOException {
    var snapshots = new TreeMap<Integer, Place>();
    long release = 0;
    for (Download download : downloads) {
      Contents contents = download.contents.join();
      for (Place place : contents.snapshots()) {
        if (snapshots.put(place.group(), place) != null) {
          throw unavailable("a group has changed its leader");
        }
        release = place.group() == Catalog.COORDINATOR ? contents.release() : release;
      }
    }
    long time = snapshots.values().stream().mapToLong(Place::micros).max().orElse(0);
    downloads.stream()
        .map(it -> CompletableFuture.runAsync(() -> it.fetchLogs(time), threads))
        .toList()
        .forEach(CompletableFuture::join);
    downloads.forEach(download -> download.files.join());
    if (!snapshots.containsKey(Catalog.COORDINATOR)
        || snapshots.size()
            != 1
                + LayoutRecord.readFrom(folder).services().stream()
                    .mapToInt(Cluster.ServiceSpec::partitions)
                    .sum()) {
      throw unavailable("a group has changed its leader");
    }
    List<Path> stores = List.copyOf(snapshots.keySet()).parallelStream().map(this::build).toList();
    return new CutFiles(time, stores, folder, release);
  }

  private Path build(int group) {
    Path store = folder.resolve("store-" + group);
    Checkpoint snapshot = Checkpoint.read(LayoutRecord.replicaFolder(folder, group));
    snapshot.verify();
    DiskStore.install(snapshot, store);
    try (DiskStore open =
        DiskStore.open(store, LocalCut.storeOptions(Runtime.getRuntime().availableProcessors()))) {
      for (int number = 0; Files.exists(pageFile(group, number)); number++) {
        Path page = pageFile(group, number);
        for (var in = new Decoder(Folders.get(page, () -> Files.readAllBytes(page)));
            in.hasMore(); ) {
          if (!open.apply(BatchCodec.BATCH.reader().apply(in))) {
            throw new VerifyException(
                "The log of group " + group + " does not follow its snapshot");
          }
        }
      }
      open.checkpoint(0).join();
    }
    return store;
  }

  private Path pageFile(int group, int number) {
    return folder.resolve("log-" + group + "-" + number);
  }

  private static RefusedException unavailable(String why) {
    return new RefusedException(Problem.UNAVAILABLE, why);
  }

  /** One node's part. Its logs are fetched while its files still arrive, before they can be cut. */
  private final class Download {
    final URI node;
    final CompletableFuture<Contents> contents = new CompletableFuture<>();
    final CompletableFuture<?> files;

    Download(URI node, Executor threads) {
      this.node = node;
      files =
          CompletableFuture.runAsync(this::fetchFiles, threads)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      contents.completeExceptionally(failure);
                    }
                  });
    }

    private void fetchFiles() {
      try (var in =
          new BufferedInputStream(
              requests.post(
                  node, "/v1/cut/snapshots", new CutSource.SnapshotsOrder(reason, proof)))) {
        Contents sent = Json.read(firstLine(in), Contents.class);
        Files.createDirectories(folder);
        contents.complete(sent);
        for (CutSource.SentFile file : sent.files()) {
          save(in, file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(node + ": " + e.getMessage(), e);
      }
    }

    private static String firstLine(InputStream in) throws IOException {
      var line = new ByteArrayOutputStream();
      for (int unit = in.read(); unit != '\n'; unit = in.read()) {
        if (unit < 0) {
          throw new EOFException("its answer was cut off");
        }
        line.write(unit);
      }
      return line.toString(UTF_8);
    }

    private void save(InputStream in, CutSource.SentFile file) throws IOException {
      Path target = folder.resolve(file.name()).normalize();
      if (!target.startsWith(folder.normalize())) {
        throw new VerifyException(node + " has named a file outside the copy");
      }
      Files.createDirectories(Objects.requireNonNull(target.getParent()));
      try (var out =
          FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        if (out.transferFrom(Channels.newChannel(in), 0, file.bytes()) < file.bytes()) {
          throw new EOFException(file.name() + " could not be saved whole");
        }
      }
    }

    void fetchLogs(long time) {
      try {
        for (Place snapshot : contents.join().snapshots()) {
          fetchLog(snapshot, time);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(node + ": " + e.getMessage(), e);
      }
    }

    private void fetchLog(Place snapshot, long time) throws IOException {
      var page = new CutSource.LogPage("", snapshot, false);
      for (int saved = 0, empty = 0; !page.complete(); ) {
        page =
            Json.MAPPER.readValue(
                requests.post(
                    node, "/v1/cut/log", new CutSource.LogOrder(page.last(), time, proof)),
                CutSource.LogPage.class);
        if (!page.batches().isEmpty()) {
          Files.write(
              pageFile(snapshot.group(), saved++), Base64.getDecoder().decode(page.batches()));
        } else if (++empty > MOST_EMPTY_PAGES) {
          throw unavailable(node + " cannot confirm that it still leads");
        } else if (!page.complete()) {
          LockSupport.parkNanos(POLL.toNanos());
        }
      }
    }
  }
}
