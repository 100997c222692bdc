package dev.unpick.node.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
  @TempDir Path secrets;

  @Test
  void whoeverCouldReadTheKeysStillCanAfterARetirement() throws IOException {
    KeyRing.createIfMissing(secrets);
    Path keys = secrets.resolve("keys.json");
    Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString("rw-r-----"));
    // Only root can give a file away.
    if (System.getProperty("user.name").equals("root")) {
      Files.setAttribute(keys, "unix:uid", 65534);
    }
    UserPrincipal owner = Files.getOwner(keys);

    KeyRing.rotate(secrets);
    KeyRing.retireOlder(secrets);

    assertThat(Files.getOwner(keys)).isEqualTo(owner);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keys)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void aNodeThatCannotReadItsKeysSaysSo() throws IOException {
    KeyRing.createIfMissing(secrets);
    var credentials = new Credentials("shop", secrets);
    assertThat(credentials.trouble()).isEmpty();

    Files.delete(secrets.resolve("keys.json"));
    credentials.reload();

    assertThat(credentials.trouble().orElseThrow()).contains("cannot read keys.json");
  }

  @Test
  void malformedKeysStopAStart() throws IOException {
    KeyRing.createIfMissing(secrets);
    Files.writeString(secrets.resolve("keys.json"), "{");

    assertThatThrownBy(() -> new Credentials("shop", secrets)).hasMessageContaining("keys.json");
  }
}
