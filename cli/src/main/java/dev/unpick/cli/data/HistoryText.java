package dev.unpick.cli.data;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Version;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.Words;
import java.util.ArrayList;

/** Recorded actions, and what repairs made of them. */
final class HistoryText {
  private HistoryText() {}

  static String version(Version version) {
    var lines = new ArrayList<String>();
    version.writes().forEach(write -> lines.add(ChangeText.write(write)));
    version.repairs().forEach(mark -> lines.add("repair " + mark.repair() + ": " + mark.status()));
    if (version.original() != null) {
      version.original().forEach(write -> lines.add("at first: " + ChangeText.write(write)));
    }
    return ChangeText.block(ChangeText.label(version.action()), lines);
  }

  static String action(ActionRecord record) {
    var lines = new ArrayList<String>();
    // A person does not act on behalf of their own account.
    if (!record.via().stream()
        .allMatch(it -> (Caller.PERSON + it).equals(record.action().principal()))) {
      lines.add("on behalf of " + String.join(", ", record.via()));
    }
    if (record.parent() != null) {
      lines.add("caused by " + record.parent());
    }
    if (record.first() != null) {
      lines.add(execution("version " + record.version() + " ran", record.first()));
    }
    for (ActionRecord.Repaired repaired : record.repairs()) {
      String decision =
          repaired.decision() == null ? "" : " (decided: " + repaired.decision() + ")";
      lines.add(
          execution(
              "repair " + repaired.repair() + ", " + repaired.status() + decision, repaired.run()));
    }
    return ChangeText.block(ChangeText.label(record.action()), lines);
  }

  private static String execution(String heading, ActionRecord.Execution run) {
    var lines = new ArrayList<String>();
    if (run.input() != null) {
      lines.add("input " + Json.write(run.input()));
    }
    for (ActionRecord.Read read : run.reads()) {
      lines.add(
          "%s %s %s: %s"
              .formatted(
                  read.cited() ? "cited" : "read",
                  read.table(),
                  read.key(),
                  read.fields() == null ? "no row" : Words.value(read.fields())));
    }
    run.writes().forEach(write -> lines.add("wrote " + ChangeText.write(write)));
    run.calls().forEach(call -> lines.add(sent("called", call)));
    run.outside().forEach(effect -> lines.add(sent("requested", effect)));
    return ChangeText.block((heading + ": " + run.outcome() + " " + run.answer()).strip(), lines);
  }

  private static String sent(String verb, ActionRecord.Sent sent) {
    return "%s %s %s: %s"
        .formatted(verb, sent.name(), sent.reference(), Words.value(sent.payload()));
  }
}
