package dev.unpick.cli.mirror;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.view.FeedPage;
import dev.unpick.terminal.CommandFailure;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the cluster whose rows a service's tables hold from others of its name. */
final class Origins {
  /** Begins a layout's entry for a partition, which its number and its origin follow. */
  private static final String ORIGIN = "#origin ";

  private final String service;
  private final Set<String> known = new HashSet<>();

  Origins(String service) {
    this.service = service;
  }

  void load(Collection<String> layout) {
    layout.stream().filter(entry -> entry.startsWith(ORIGIN)).forEach(known::add);
  }

  /** As entries of a layout. */
  List<String> all() {
    return List.copyOf(known);
  }

  /**
   * Throws if a page is another cluster's. One that begins a copy must prove that it is not.
   * Returns the entries that are new.
   */
  List<String> admit(FeedPage page) {
    List<String> fresh =
        page.origins().entrySet().stream()
            .map(origin -> ORIGIN + origin.getKey() + " " + origin.getValue())
            .filter(entry -> !known.contains(entry))
            .toList();
    boolean differs =
        fresh.stream()
            .map(entry -> entry.substring(0, entry.lastIndexOf(' ') + 1))
            .anyMatch(partition -> known.stream().anyMatch(it -> it.startsWith(partition)));
    boolean unproven = page.reset() && !known.isEmpty() && fresh.size() == page.origins().size();
    if (unproven && !differs) {
      requireAllAnswers(page);
    }
    if (differs || unproven) {
      throw otherCluster("another cluster with this name, or of this one before it was emptied");
    }
    known.addAll(fresh);
    return fresh;
  }

  /** Release 0.5.0 stored no origins. Only its own cluster goes on from its cursor. */
  void requireContinued(FeedPage page) {
    if (page.reset()) {
      throw new CommandFailure(
          "An earlier release mirrored %s here, and this cluster does not know its cursor, so the rows may be another cluster's. If they are this one's, start once with --recopy"
              .formatted(service));
    }
    if (page.origins().isEmpty()) {
      requireAllAnswers(page);
    }
  }

  private static void requireAllAnswers(FeedPage page) {
    if (!page.unavailable().isEmpty()) {
      throw new Refusal(Problem.UNAVAILABLE, page.unavailable().getFirst());
    }
  }

  CommandFailure otherCluster(String which) {
    return new CommandFailure(
        "This database mirrors %s of %s. To replace that, delete its row in unpick_mirror.services and drop its schema"
            .formatted(service, which),
        new Foreign(service));
  }

  /** The cause of a failure that concerns one service's tables alone. */
  static final class Foreign extends Exception {
    private static final long serialVersionUID = 1;
    final String service;

    Foreign(String service) {
      this.service = service;
    }
  }
}
