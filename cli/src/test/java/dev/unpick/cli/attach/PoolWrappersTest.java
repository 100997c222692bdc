package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.journal.Principals;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** These need Debian's python3-psycopg-pool, Node.js, and {@code npm ci} in src/test/pools. */
@EnabledIfSystemProperty(named = "otherClients", matches = "true")
class PoolWrappersTest extends OnPostgres {
  private static final String ODD = "o'dd \\ %s one";

  @ParameterizedTest
  @CsvSource({"/usr/bin/python3, shop.py", "node, shop.js"})
  void eachWriteThroughASharedPoolHasItsCallersName(
      String program, String script, @TempDir Path folder) throws Exception {
    String url = server.newDatabase();
    shop =
        new Shop(
            url, "create table notes (id int generated always as identity primary key, who text)");
    install("shop", "--db", url, "--require-name");

    Path output = folder.resolve("output");
    var builder =
        new ProcessBuilder(
                program, script, url.replace("jdbc:", "").replace("user=test", "user=pool"))
            .directory(new File("src/test/pools"))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().put("PYTHONPATH", "../../../../clients/python");
    Process process = builder.start();
    boolean ended = process.waitFor(2, TimeUnit.MINUTES);
    process.destroyForcibly();
    assertThat(ended && process.exitValue() == 0).as(Files.readString(output)).isTrue();

    assertThat(counts()).containsExactly("bot 20", "clerk 20", ODD + " 20");
    shop.revoke("bot");
    assertThat(counts()).containsExactly("clerk 20", ODD + " 20");
    shop.revoke(Principals.of(ODD));
    assertThat(counts()).containsExactly("clerk 20");
  }

  private List<String> counts() throws Exception {
    return shop.admin.texts("select who || ' ' || count(*) from notes group by who order by 1");
  }
}
