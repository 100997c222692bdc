package dev.unpick.lab.simulate;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The audit report lists each verdict that a repair took, under the order that gave it. */
final class DecidersAreNamed implements Checker {
  private final Inspector inspector;
  private final Repairs repairs;

  /** By its reason, each order that was sent. */
  private final Map<String, Control> sent = new HashMap<>();

  DecidersAreNamed(Inspector inspector, Repairs repairs) {
    this.inspector = inspector;
    this.repairs = repairs;
  }

  @Override
  public void ordered(Control order) {
    switch (order) {
      case Control.Decide decide -> sent.put(decide.author().reason(), order);
      case Control.Amend amend -> sent.put(amend.author().reason(), order);
      default -> {}
    }
  }

  @Override
  public void ended() {
    for (RepairView repair : repairs.views()) {
      if (repair.doneMicros() == 0) {
        continue;
      }
      List<DecisionRecord> listed =
          Page.all(paging -> inspector.decided(repair.id(), new Paging(paging.cursor(), 7)));
      for (RepairView.Order order : repair.orders()) {
        check(
            sent.get(order.reason()),
            listed.stream()
                .filter(each -> order.equals(each.order()))
                .map(
                    each ->
                        each.action()
                            + " "
                            + each.choice()
                            + " "
                            + Objects.toString(each.input(), ""))
                .toList(),
            order);
      }
    }
  }

  /** A cascade goes on to undo others in its order's name. */
  private void check(@Nullable Control command, List<String> listed, RepairView.Order order) {
    if (command == null || !List.of("decide", "amend").contains(order.command())) {
      return;
    }
    List<Ruling.Verdict> verdicts =
        command instanceof Control.Decide decide
            ? decide.verdicts()
            : ((Control.Amend) command).verdicts();
    List<String> given =
        verdicts.stream()
            .map(each -> each.action() + " " + each.word() + " " + each.input())
            .toList();
    boolean cascades = command instanceof Control.Decide decide && decide.cascade() != null;
    require(
        given.equals(cascades ? listed.stream().limit(given.size()).toList() : listed),
        () -> order + " gave " + given + ", not " + listed);
  }
}
