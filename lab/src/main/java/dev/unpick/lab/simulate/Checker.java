package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import java.util.function.Supplier;

/** Watches one promise, and throws a {@link Violation} as soon as it is broken. */
interface Checker {
  /**
   * One try of a client's command.
   *
   * @param sentAt the true time, which is no machine's
   */
  record Exchange(int partition, Command command, long sentAt, Reply reply) {}

  default void answered(Exchange exchange) {}

  /** The operator is about to send an order, perhaps not for the first time. */
  default void ordered(Control order) {}

  /** A machine has sent a message, which may never arrive. */
  default void sent(int from, int to, Envelope envelope) {}

  /** A batch has just been applied to a partition's store. */
  default void committed(int partition, Batch batch) {}

  /** A repair has just become done, and the next one cannot have begun to publish. */
  default void repairDone(RepairView repair) {}

  /** A group has just lost the end of its log, and with that its actions after a clock value. */
  default void wentBack(int group, long lastClock) {}

  /** Everything has healed and come to rest. */
  default void ended() {}

  default void require(boolean promise, Supplier<String> detail) {
    if (!promise) {
      throw new Violation(getClass(), detail.get());
    }
  }
}
