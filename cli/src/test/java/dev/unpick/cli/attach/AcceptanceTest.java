package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.cli.mirror.TestPostgres;
import dev.unpick.lab.attach.AttachBench;
import dev.unpick.lab.attach.BoundaryBench;
import dev.unpick.testsupport.Ports;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  @Test
  void noCustomerIsOutOfPocket_throughKillsAndARestoreOfEachSide_andTheRepairIsSigned() {
    assertThat(boundary(0, "--faults", "--restores"))
        .containsPattern("customers_wrong_before +[1-9]")
        .containsPattern("customers_out_of_pocket +0")
        .containsPattern("unverified +0")
        .containsPattern("lost_bills_not_listed +0");
  }

  @Test
  void butSomeAreIfTheRulesAreLeftOut() {
    assertThat(boundary(1, "--without-derive"))
        .containsPattern("customers_wrong_before +[1-9]")
        .containsPattern("customers_out_of_pocket +[1-9]");
  }

  private static String boundary(int code, String... options) {
    TestPostgres.assumeInstalled();
    var all =
        new ArrayList<>(
            List.of("--orders=60", "--writers=8", "--cost-rounds=0", "--ports=" + ports()));
    all.addAll(List.of(options));
    var output = new StringWriter();
    int exit =
        new CommandLine(new BoundaryBench())
            .setOut(new PrintWriter(output))
            .execute(all.toArray(String[]::new));
    assertThat(exit).as(output.toString()).isEqualTo(code);
    return output.toString();
  }

  private static String ports() {
    return IntStream.range(0, 8).mapToObj(_ -> "" + Ports.reserve()).collect(joining(","));
  }
}
