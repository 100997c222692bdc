package dev.unpick.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TerminalTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void withJsonStandardOutputHoldsOnlyTheResult() {
    var terminal = new Terminal(new PrintWriter(out), new PrintWriter(err), true, false);
    terminal.say("for people");
    terminal.result(Map.of("count", 1));
    assertThat(out.toString().lines()).containsExactly("{\"count\":1}");
    assertThat(err.toString()).contains("for people");
  }

  @Test
  void storedTextCannotSteerTheTerminal() {
    new Terminal(new PrintWriter(out), new PrintWriter(err), false, true).say("key\u001b[2J\rfake");
    assertThat(out.toString()).doesNotContain("\u001b", "\r").contains("key", "fake");
  }

  @Test
  void aShellReadsAQuotedWordBackUnchanged() throws IOException {
    String word = "O'Brien's $HOME; echo `echo` \\ \"";
    Process shell = new ProcessBuilder("sh", "-c", "printf %s " + Words.quoted(word)).start();
    assertThat(shell.getInputStream()).hasContent(word);
  }

  @Test
  void progressNamesThePartitionsThatHoldARepairUp() {
    List<RepairView.Holdup> silent =
        List.of(
            new RepairView.Holdup("billing/0", "no report"),
            new RepairView.Holdup("billing/1", "no report"));
    var repair =
        new RepairView(
            1,
            RepairView.State.APPLYING,
            List.of(),
            List.of(),
            1,
            null,
            1,
            2,
            0,
            0,
            3,
            List.of(),
            silent,
            0,
            false,
            List.of(),
            List.of(),
            null,
            List.of(),
            null);
    assertThat(RepairText.progress(repair))
        .isEqualTo("applying; waits for billing/0, billing/1: no report");
  }
}
