package dev.unpick.cli.repair;

import dev.unpick.cli.access.StateFolder;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How many orders and amendments each plan had when a command last showed it to one principal. */
record ShownPlans(Path folder, Tokens.Claimant reader) {
  static ShownPlans of(String token) {
    return new ShownPlans(StateFolder.of("plans"), Tokens.claimant(token));
  }

  void remember(RepairView repair) throws IOException {
    switch (repair.state()) {
      case DONE, DISCARDED, STOPPING, STOPPED -> Files.deleteIfExists(folder.resolve(name(repair)));
      case WAITING, DRAFTING, PLANNED, APPLYING, NEEDS_APPROVAL ->
          StateFolder.write(
              folder, name(repair), repair.orders().size() + " " + repair.amendedActions());
    }
  }

  /** Those that it was shown and its own after them, or all if it was shown the plan elsewhere. */
  int ordersSeen(RepairView plan) throws IOException {
    Path file = folder.resolve(name(plan));
    List<RepairView.Order> orders = plan.orders();
    if (!Files.exists(file)) {
      return orders.size();
    }
    // A power cut can leave the file empty.
    String[] counts = ("0" + Files.readString(file) + " 0").split(" ", -1);
    int seen = Integer.parseInt(counts[0]);
    if (seen > 0 && seen == orders.size() && plan.amendedActions() > Integer.parseInt(counts[1])) {
      seen--; // The pages of one file are one order.
    }
    while (seen < orders.size() && orders.get(seen).principal().equals(reader.principal())) {
      seen++;
    }
    return seen;
  }

  private String name(RepairView repair) {
    return StateFolder.name(List.of(reader, repair.id(), repair.createdMicros()));
  }
}
