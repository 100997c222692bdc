package dev.unpick.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.RepairSummary;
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

  private static RepairView heldUp() {
    return repair(RepairView.State.APPLYING);
  }

  private static RepairView repair(RepairView.State state) {
    List<RepairView.Holdup> silent =
        List.of(
            new RepairView.Holdup("billing/0", "no report"),
            new RepairView.Holdup("billing/1", "no report"));
    return new RepairView(
        1,
        state,
        List.of(),
        List.of(new RepairView.Order("decide", "olga", "a test", 1)),
        1,
        null,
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
        new RepairView.Outage(
            List.of("billing/0"), true, List.of("shop.orders.total", "post.parcels"), true),
        null,
        null,
        List.of(),
        null,
        null,
        null,
        null);
  }

  @Test
  void progressNamesThePartitionsThatHoldARepairUp() {
    assertThat(RepairText.progress(heldUp()))
        .isEqualTo("applying; waits for billing/0, billing/1: no report");
  }

  @Test
  void aSummarySaysWhatIsRightAlreadyInAnOutage() {
    var actions = new Tally.Actions(7, 3, 0, 0L);
    var shop = new RepairSummary.Impact("shop", actions, 8, Map.of(), Map.of(), List.of());
    var summary =
        new RepairSummary(
            heldUp(), 0, actions, 8, 0, 0, 0, List.of(shop), List.of(), List.of(), 0L);

    assertThat(RepairText.summary(summary))
        .contains("No word from billing/0", "writes that read wrong values wait")
        .containsPattern(
            "right already +waiting +fields that may wait\n +shop +8 +2 +orders.total\n");
  }

  @Test
  void aSummaryAsksToApproveRelapsesOnlyWhileThatCanBeDone() {
    assertThat(RepairView.State.values())
        .filteredOn(state -> !withARelapse(state).contains("need a second approval"))
        .containsExactly(
            RepairView.State.DONE,
            RepairView.State.DISCARDED,
            RepairView.State.STOPPING,
            RepairView.State.STOPPED);
  }

  private static String withARelapse(RepairView.State state) {
    var actions = new Tally.Actions(0, 0, 1, 0L);
    return RepairText.summary(
        new RepairSummary(
            repair(state), 0, actions, 1, 1, 1, 1, List.of(), List.of(), List.of(), 0L));
  }
}
