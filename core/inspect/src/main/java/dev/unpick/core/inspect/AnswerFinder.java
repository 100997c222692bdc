package dev.unpick.core.inspect;

import dev.unpick.core.decision.CitedAnswers;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Decision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Puts the answers that some decisions' actions cited into those decisions. If the partition that
 * answered is down, its values are unknown, and the decisions are still listed.
 */
final class AnswerFinder {
  private final Map<ActionId, List<String>> found = new HashMap<>();

  AnswerFinder(Partitions partitions, Query.Repair plan, List<Decision> decisions) {
    List<ActionId> sources =
        decisions.stream()
            .flatMap(decision -> decision.reads().stream())
            .map(CitedAnswers::source)
            .filter(Objects::nonNull)
            .distinct()
            .limit(Query.MAX_IDS)
            .toList();
    List<Reply> replies =
        partitions.tryAll(
            sources.stream()
                .map(
                    id ->
                        new Leaders.Ask(id.partition(), new Query.ListAnswers(plan, id.position())))
                .toList());
    for (int index = 0; index < sources.size(); index++) {
      if (replies.get(index) instanceof Query.Said(List<String> answers)) {
        found.put(sources.get(index), answers);
      }
    }
  }

  Decision fill(Decision decision) {
    return decision.withReads(decision.reads().stream().map(this::fill).toList());
  }

  private Change fill(Change change) {
    ActionId source = CitedAnswers.source(change);
    return source == null
        ? change
        : CitedAnswers.fill(change, found.getOrDefault(source, List.of()));
  }
}
