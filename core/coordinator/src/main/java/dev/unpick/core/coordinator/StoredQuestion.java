package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.question.ListSize;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stored record of one question. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class StoredQuestion {
  Question.Kind kind = Question.Kind.FIXED_BY_HAND;
  String subject = "";
  long askedMicros;

  /** It was closed when its history expired. */
  boolean expired;

  /** Null unless the coordinator has raised it. It then stands without a list. */
  @Nullable String detail;

  /** By group, the parts of its list. None is empty. */
  TreeMap<Integer, ListSize> parts = new TreeMap<>();

  List<Closing> closings = new ArrayList<>();

  /** An order to close it, the grants that it came through, and how long the list was then. */
  record Closing(RepairView.Order order, List<String> via, long lastRepair, long count) {
    boolean isRevoked(Revocations revocations) {
      return Authority.of(order, via, lastRepair).names().stream()
          .flatMap(name -> revocations.of(name).inForce().stream())
          .anyMatch(
              each ->
                  each.repair() > lastRepair
                      && each.revocation().only() == null
                      && each.revocation().spans(order.atMicros()));
    }
  }

  boolean stands() {
    return detail != null || !parts.isEmpty();
  }

  long count() {
    return parts.values().stream().mapToLong(ListSize::count).sum();
  }

  long firstClock() {
    return parts.values().stream().mapToLong(ListSize::firstClock).reduce(askedMicros, Math::min);
  }

  Question view(Repair repair, Revocations revocations) {
    boolean ended = repair.phase() == Phase.DISCARDED || repair.phase().isStopped();
    boolean open =
        !expired
            && !(ended && kind.endsWithRepair())
            && closings.stream()
                .noneMatch(each -> each.count >= count() && !each.isRevoked(revocations));
    return new Question(
        new Question.Key(repair.id, kind, subject).toString(),
        repair.id,
        kind,
        subject,
        kind.text(subject) + (detail == null || detail.isEmpty() ? "" : ". " + detail),
        kind.advice(),
        count(),
        parts.values().stream().mapToLong(ListSize::likely).sum(),
        List.copyOf(parts.keySet()),
        askedMicros,
        open,
        open && !ended && kind.holdsEffects(),
        closings.stream().map(Closing::order).toList());
  }
}
