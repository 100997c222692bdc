package dev.unpick.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder and a real S3 server behave alike. */
@Timeout(300)
class ObjectStoreTest {
  @TempDir Path folder;

  @Test
  void aFolder() throws IOException {
    keepsObjects(ObjectStore.open(Folders.create(folder.resolve("root")).toString(), Map.of()));
  }

  @Test
  void aBucket() throws Exception {
    try (var server = new SeaweedServer(folder);
        var store =
            ObjectStore.open(server.url + "/some/prefix?region=eu-west-1", SeaweedServer.KEYS);
        var stranger =
            ObjectStore.open(
                server.url, Map.of(S3Store.ACCESS_KEY, "tester", S3Store.SECRET_KEY, "mistyped"))) {
      keepsObjects(store);
      assertThatThrownBy(() -> stranger.list(""))
          .isInstanceOf(BackupException.class)
          .hasMessageContaining("403");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://bucket/x",
        "http://127.0.0.1",
        "http://u:p@127.0.0.1/b",
        "http://127.0.0.1/b?zone=1"
      })
  void aMistakenUrlIsRefused(String url) {
    assertThatThrownBy(() -> BucketUrl.parse(url)).hasMessageContaining("HOST/BUCKET");
  }

  @Test
  void soIsPlainHttpToAnotherMachine() {
    assertThatThrownBy(() -> BucketUrl.parse("http://s3.example.com/bucket"))
        .hasMessageContaining("unencrypted");
    assertThat(BucketUrl.parse("http://[::1]:9000/bucket").bucket()).isEqualTo("bucket");
    assertThat(BucketUrl.parse("unencrypted+http://s3.example.com/bucket").endpoint())
        .hasToString("http://s3.example.com/");
  }

  private void keepsObjects(ObjectStore store) throws IOException {
    var large = new byte[(int) S3Store.PART_BYTES + 1000];
    new Random(1).nextBytes(large);
    store.put("a/b/large", Files.write(folder.resolve("large"), large));
    store.put("a/empty", new byte[0]);
    store.put("a/small", new byte[] {9});
    store.put("a/small", Files.write(folder.resolve("small"), new byte[] {1, 2, 3}));

    assertThat(Arrays.equals(store.get("a/b/large"), large)).isTrue();
    assertThat(store.get("a/small", 1, 5)).containsExactly(2, 3);
    assertThat(store.get("a/small", 7, 5)).isEmpty();
    assertThat(store.list("")).containsExactly("a");
    assertThat(store.list("a")).containsExactly("b", "empty", "small");
    assertThat(store.list("none")).isEmpty();
    assertThat(store.exists("a/empty")).isTrue();
    Stream.of("a/empty", "a/empty", "a/b/large", "a/b").forEach(store::delete);
    assertThat(store.exists("a/empty")).isFalse();
    assertThat(store.list("a")).containsExactly("small");
    assertThatThrownBy(() -> store.get("a/empty")).hasMessageContaining("lacks a/empty");
  }
}
