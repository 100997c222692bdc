package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class EraseCommandTest extends InProcessCafe {
  @Override
  String layout() {
    return TWO_NODES + BACKUP;
  }

  private String rows() throws Exception {
    Path file = folder.resolve("rows.csv");
    Files.deleteIfExists(file);
    repeat("export", "rows", "cafe.tab", file.toString());
    return Files.readString(file);
  }

  @Test
  void aCheckNamesTheRepairsThatMayStillOweSomething() throws Exception {
    try (var _ = start("n1");
        var _ = start("n2")) {
      String[] check = {"erase", "cafe", "ann", "--check", "--reason=Asked"};
      assertThat(repeat(check).toString()).doesNotContain("Unfinished");

      exits(0, "revoke", "bot", "--since=1h", "--reason=Wrong");
      assertThat(repeat(check).toString()).contains("Unfinished: repair 1.");
    }
  }

  @Test
  void keysFromAFileAreErasedOnRecord_andAgainAfterARestore() throws Exception {
    String at;
    try (var _ = start("n1");
        var _ = start("n2")) {
      Path rows =
          Files.writeString(
              folder.resolve("tabs.csv"),
              "key,note\nann,secret\nann/2,secret\nbea,secret\ncy,plain\n");
      exits(0, "import", "cafe.tab", rows.toString());
      at = backedUp();
      String file =
          "--file=" + Files.writeString(folder.resolve("leavers.txt"), "ann\r\nnobody\r\n");
      exits(0, "erase", "cafe", file, "--check", "--reason=Asked");
      exits(1, "erase", "cafe.tab", "ann", "--reason=Asked");
      exits(1, "erase", "cafe", "ann/2", "--reason=Asked");
      assertThat(rows()).contains("secret");

      JsonNode erasure = exits(0, "erase", "cafe", "bea", file, "--reason=Asked").get("erasure");
      assertThat(erasure.get("rows").asInt()).isEqualTo(3);
      assertThat(erasure.get("rowless").asInt()).isEqualTo(1);
      assertThat(rows()).contains("plain").doesNotContain("secret");
      backedUp();
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));
    exits(0, "restore", at);
    try (var _ = start("n1");
        var _ = start("n2")) {
      assertThat(rows()).contains("plain").doesNotContain("secret");
      assertThat(repeat("erasures", "1").json().at("/erasure/state").asText()).isEqualTo("erased");
      assertThat(exits(0, "audit").toString())
          .contains("erasure 1: 3 keys in cafe")
          .doesNotContain("bea");
    }
  }
}
