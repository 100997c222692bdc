package dev.unpick.cli.access;

import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which part of a long listing to show. */
public final class PageOptions {
  @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 20.")
  private int limit = 20;

  @Option(names = "--after", paramLabel = "CURSOR", description = "Go on from an earlier listing.")
  private @Nullable String after;

  /** Prints a full page, although the cluster may answer with short ones. */
  public <T> Page<T> show(
      Terminal terminal, Function<Paging, Page<T>> listing, Function<T, String> text) {
    var items = new ArrayList<T>();
    String cursor = after;
    do {
      Page<T> page = listing.apply(new Paging(cursor, limit - items.size()));
      items.addAll(page.items());
      cursor = page.next();
    } while (cursor != null && items.size() < limit);
    items.forEach(item -> terminal.say(text.apply(item)));
    if (cursor != null) {
      terminal.say("\nFor more, add --after " + Words.quoted(cursor));
    } else if (items.isEmpty()) {
      terminal.say("There are none.");
    }
    return new Page<>(items, cursor);
  }
}
