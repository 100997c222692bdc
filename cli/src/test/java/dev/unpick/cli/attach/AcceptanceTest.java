package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.cli.mirror.TestPostgres;
import dev.unpick.lab.attach.AttachBench;
import dev.unpick.lab.attach.BoundaryBench;
import dev.unpick.testsupport.Ports;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The benchmark's whole check at a small size: real nodes, the real commands, and pgbench. */
class AcceptanceTest {
  @Test
  void everyCellAndQuestionIsTheOraclesThroughKillsAndAFailover() throws Exception {
    TestPostgres.assumeInstalled();

    var output = new StringWriter();

    int code =
        new CommandLine(new AttachBench())
            .setOut(new PrintWriter(output))
            .execute(
                "--transactions=400",
                "--rate=150",
                "--scale=1",
                "--calm=1",
                "--cost-rounds=0",
                "--faults",
                "--revoke-only",
                "--ports=" + ports());

    assertThat(code).as(output.toString()).isZero();
    assertThat(output.toString())
        .containsPattern("wrong_rows +0")
        .containsPattern("undone +[34]\\d\\d\\b");
  }

  @ParameterizedTest
  @CsvSource({"--faults, 0, 0", "--without-derive, 1, [1-9]"})
  void noCustomerIsOutOfPocket_unlessTheRulesAreLeftOut(String option, int code, String customers) {
    TestPostgres.assumeInstalled();
    var output = new StringWriter();
    int exit =
        new CommandLine(new BoundaryBench())
            .setOut(new PrintWriter(output))
            .execute("--orders=60", "--writers=8", "--cost-rounds=0", option, "--ports=" + ports());

    assertThat(exit).as(output.toString()).isEqualTo(code);
    assertThat(output.toString())
        .containsPattern("customers_out_of_pocket +" + customers)
        .containsPattern("customers_wrong_before +[1-9]");
  }

  private static String ports() {
    return IntStream.range(0, 8).mapToObj(_ -> "" + Ports.reserve()).collect(joining(","));
  }
}
