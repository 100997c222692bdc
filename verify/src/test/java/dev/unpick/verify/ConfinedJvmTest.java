package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the cluster's jars can reach while they are replayed. */
@Timeout(120)
final class ConfinedJvmTest {
  @Test
  void itHasItsFolder_andNeitherTheKeyNorTheEnvironment(@TempDir Path home) throws Exception {
    assumeTrue(Confinement.isAvailable(), "This system has no Landlock");
    Path folder = Files.createDirectory(home.resolve("work"));
    Files.writeString(folder.resolve("cut"), "rows");
    Files.writeString(home.resolve("key"), "secret");
    Path named = Files.writeString(home.resolve("rates"), "7");

    Process child =
        new ConfinedJvm(false, List.of(named.toString()))
            .start(folder, Reader.class, folder.toString());

    assertThat(child.inputReader(UTF_8).lines()).containsExactly("rows", "7", "denied", "null");
    assertThat(child.waitFor()).isZero();
  }

  @Test
  void noSettingOpensTheWayToAKey(@TempDir Path home) throws IOException {
    Path keys = Files.createDirectory(home.resolve("keys"));
    Path key = Files.writeString(keys.resolve("key"), "secret");
    List<Path> closed = List.of(Files.createSymbolicLink(home.resolve("my-key"), key));
    Path link = Files.createSymbolicLink(home.resolve("menus"), keys);
    Path two = Files.createDirectories(Path.of(home + "/a:" + keys));
    Path rates = Files.createDirectory(home.resolve("rates"));

    assertThat(List.of(keys, key, link, two, rates))
        .filteredOn(it -> VerifyRun.mayBeRead(it.toString(), closed))
        .containsExactly(rates);
  }

  @Test
  void norToOneInsideTheSecretsFolder(@TempDir Path home) throws IOException {
    Path secrets = Files.createDirectory(home.resolve("secrets"));
    Path keys = Files.writeString(secrets.resolve("keys.json"), "secret");
    Path tls = Files.createDirectory(secrets.resolve("tls"));
    Path link = Files.createSymbolicLink(home.resolve("menus"), tls);
    Path rates = Files.createDirectory(home.resolve("rates"));
    List<Path> closed = VerifyRun.closed(List.of(), secrets);

    assertThat(List.of(home, secrets, keys, tls, link, rates))
        .filteredOn(it -> VerifyRun.mayBeRead(it.toString(), closed))
        .containsExactly(rates);
  }

  /** Prints what it finds. */
  static final class Reader {
    private Reader() {}

    public static void main(String[] arguments) {
      for (String name : List.of("cut", "../rates", "../key")) {
        try {
          IO.println(Files.readString(Path.of(arguments[0], name)));
        } catch (IOException _) {
          IO.println("denied");
        }
      }
      IO.println(System.getenv("PATH"));
    }
  }
}
