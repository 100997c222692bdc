package dev.unpick.cli.repair;

import dev.unpick.cli.access.StateFolder;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What each plan had when a command last showed it to one principal. */
record ShownPlans(Path folder, Tokens.Claimant reader) {
  /** A plan that was still being drafted has no draft. */
  private record Shown(int orders, int amendments, RepairView.@Nullable Draft draft) {
    static Shown of(RepairView plan) {
      return new Shown(plan.orders().size(), plan.amendedActions(), plan.draft());
    }
  }

  static ShownPlans of(String token) {
    return new ShownPlans(StateFolder.of("plans"), Tokens.claimant(token));
  }

  void remember(RepairView repair) throws IOException {
    switch (repair.state()) {
      case DISCARDED, STOPPING, STOPPED -> Files.deleteIfExists(folder.resolve(name(repair)));
      case WAITING, DRAFTING, PLANNED, APPLYING, NEEDS_APPROVAL, DONE -> {
        // While it is drafted anew, the last whole draft is still what its reader knows.
        RepairView.Draft draft = repair.draft() != null ? repair.draft() : draftSeen(repair);
        if (repair.state() == RepairView.State.DONE) {
          draft = RepairView.Draft.of(repair.total()); // It may yet need approval for more.
        }
        var shown = new Shown(repair.orders().size(), repair.amendedActions(), draft);
        StateFolder.write(folder, name(repair), Json.write(shown));
      }
    }
  }

  /** A plan that was shown elsewhere counts as it is now. A power cut can leave the file empty. */
  private Shown shown(RepairView plan) throws IOException {
    Path file = folder.resolve(name(plan));
    String text = Files.exists(file) ? Files.readString(file) : "";
    return text.isEmpty() ? Shown.of(plan) : Json.read(text, Shown.class);
  }

  RepairView.@Nullable Draft draftSeen(RepairView plan) throws IOException {
    return shown(plan).draft();
  }

  /** Those that it was shown, and its own after them. */
  int ordersSeen(RepairView plan) throws IOException {
    Shown shown = shown(plan);
    List<RepairView.Order> orders = plan.orders();
    int seen = shown.orders();
    if (seen == orders.size() && plan.amendedActions() > shown.amendments()) {
      seen--; // The pages of one file are one order.
    }
    while (seen < orders.size() && orders.get(seen).principal().equals(reader.principal())) {
      seen++;
    }
    return seen;
  }

  private String name(RepairView repair) {
    return StateFolder.name(List.of(reader, repair.id(), repair.createdMicros())) + ".json";
  }
}
