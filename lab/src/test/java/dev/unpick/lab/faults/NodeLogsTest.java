package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLogsTest {
  @Test
  void onlyADiskFaultExcusesAFailedMachine(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("n1.log"),
        """
        group-1: following n2 in term 10
        group-1: the machine failed, and is being replaced: No space left on device
        group-1: the machine failed, and is being replaced: java.lang.IllegalStateException
        Unhandled: java.lang.ArrayIndexOutOfBoundsException
        [0.008s][error][aot] An error has occurred while processing the AOT cache.
        """);
    var logbook = new Logbook(Writer.nullWriter(), _ -> {});

    NodeLogs.judge(folder, logbook);

    assertThat(logbook.count(Violation.INTERNAL_ERRORS)).isEqualTo(3);
  }
}
