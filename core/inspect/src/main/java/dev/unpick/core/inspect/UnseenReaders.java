package dev.unpick.core.inspect;

import dev.unpick.model.attach.Attached;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * No request can cite a row of an attached database. So any client of the services may have taken
 * its input from one while that was wrong.
 */
final class UnseenReaders {
  private UnseenReaders() {}

  /** Adds who invoked what, if a page of a question's list says when something was wrong. */
  static Page<QuestionItem> addTo(Page<QuestionItem> page, Partitions partitions) {
    List<TimeRange> times =
        page.items().stream().map(QuestionItem::wrong).filter(Objects::nonNull).toList();
    if (times.isEmpty()) {
      return page;
    }
    var whole =
        new TimeRange(
            times.stream().mapToLong(TimeRange::sinceMicros).min().orElseThrow(),
            times.stream().mapToLong(TimeRange::untilMicros).max().orElseThrow());
    var items = new ArrayList<>(page.items());
    List<Integer> services =
        partitions.all().stream()
            .filter(it -> !Attached.is(partitions.catalog.ofPartition(it).service()))
            .toList();
    for (PrincipalShare client : new Principals(partitions).sampled("", whole, services)) {
      String note =
          "A sample of that time has %s invoking %s. No repair finds out if the input came from those rows"
              .formatted(client.principal(), String.join(", ", client.handlers()));
      items.add(new QuestionItem(null, null, note, false, false, null));
    }
    return new Page<>(items, page.next());
  }
}
