package dev.unpick.cli.repair;

import dev.unpick.model.history.Status;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import dev.unpick.verify.SignedReport;
import dev.unpick.verify.Verification;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;

/** A verification's report, for people. */
final class VerificationText {
  private VerificationText() {}

  static String of(SignedReport report) {
    Verification found = report.verification();
    var checks = new TextTable("Check", "errors");
    found.checks().forEach(check -> checks.add(check.claim(), check.errors()));
    return """
    Repair %d of %s %s, as of %s.
    Replayed %s%s under %s, from %s.
    Its actions: %s. Its outside effects: %s.

    %s\
    """
            .formatted(
                found.repair(),
                report.cluster(),
                switch (found.result()) {
                  case VERIFIED -> "is VERIFIED" + butForReaders(found);
                  case INCOMPLETE -> "shows no error, but its verification is INCOMPLETE";
                  case WRONG -> "FAILS verification";
                },
                found.asOf(),
                Words.count(found.replayedActions(), "action"),
                found.historyFrom() == null ? "" : " since " + found.historyFrom(),
                Words.count(found.replayedRepairs(), "repair"),
                report.source(),
                counts(found.actions()),
                counts(found.effects()),
                checks)
        + section("The first errors", found.examples())
        + section("Not checked", found.gaps())
        + section("Taken on trust", found.trusted());
  }

  private static String butForReaders(Verification found) {
    List<String> tables = Objects.requireNonNullElse(found.untraced(), List.of());
    return tables.isEmpty() ? "" : ", but for what else read " + String.join(", ", tables);
  }

  private static String counts(Map<Status, Long> byStatus) {
    var text = new StringJoiner(", ").setEmptyValue("none");
    byStatus.forEach((status, count) -> text.add(Words.number(count) + " " + status));
    return text.toString();
  }

  private static String section(String title, List<String> lines) {
    return lines.isEmpty() ? "" : "\n\n" + title + ":\n" + Words.indent(String.join("\n", lines));
  }
}
