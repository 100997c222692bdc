package dev.unpick.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;

/** SeaweedFS on loopback, with one bucket. */
final class SeaweedServer implements AutoCloseable {
  static final Map<String, String> KEYS =
      Map.of(S3Store.ACCESS_KEY, "tester", S3Store.SECRET_KEY, "only-for-tests");

  final String url;
  private final Process process;

  SeaweedServer(Path folder) throws IOException, InterruptedException {
    assumeTrue(
        "required".equals(System.getProperty("unpick.seaweedfs"))
            || Stream.of(System.getenv("PATH").split(":", -1))
                .anyMatch(it -> Files.isExecutable(Path.of(it, "weed"))),
        "SeaweedFS's weed is not on the PATH");
    int port = Ports.reserve();
    url = "http://127.0.0.1:" + port + "/backups";
    Files.writeString(
        folder.resolve("s3.json"),
        """
        {"identities": [{"name": "tester", "actions": ["Admin"],
          "credentials": [{"accessKey": "tester", "secretKey": "only-for-tests"}]}]}
        """);
    var command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=128",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.ip.bind=127.0.0.1",
                "-s3.config=s3.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.port=" + port));
    Stream.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")
        .forEach(flag -> command.add("-" + flag + "=" + Ports.reserve()));
    Path log = folder.resolve("log");
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try (var store = new S3Store(BucketUrl.parse(url), KEYS)) {
      while (!createBucket(store)) {
        assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        Thread.sleep(100);
      }
    } catch (InterruptedException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static boolean createBucket(S3Store store) {
    try {
      if (store.client.listBuckets().buckets().isEmpty()) {
        store.client.createBucket(it -> it.bucket("backups"));
      }
      store.put("ready", new byte[100_000]);
      return true;
    } catch (SdkException | BackupException _) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
