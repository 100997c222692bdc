package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Mounting a folder noexec takes privileges, so a plain file stands in for one that will not do.
 */
class RocksLibraryTest {
  @TempDir Path folder;

  static final class Loader {
    private Loader() {}

    static void main(String[] spare) {
      RocksLibrary.load(
          Stream.of(spare).filter(name -> !name.isEmpty()).map(Path::of).toArray(Path[]::new));
      System.out.println("compressed " + (Zstd.compress(new byte[1000]).length < 100));
    }
  }

  @Test
  void neitherLibraryNeedsTheTemporaryFolder() throws Exception {
    assertThat(load("cache", "")).contains("compressed true");
  }

  @Test
  void aSpareFolderStandsInForTheCache_andWithNoneTheCauseIsNamed() throws Exception {
    assertThat(load("unfit", "spare")).contains("compressed true");
    assertThat(load("unfit", "")).contains("Set XDG_CACHE_HOME");
  }

  private String load(String cache, String spare) throws Exception {
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + Files.writeString(folder.resolve("unfit"), ""),
                "-cp",
                System.getProperty("java.class.path"),
                Loader.class.getName(),
                spare)
            .directory(folder.toFile())
            .redirectErrorStream(true);
    builder.environment().put("XDG_CACHE_HOME", folder.resolve(cache).toString());
    return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
