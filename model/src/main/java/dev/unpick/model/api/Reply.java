package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.model.webhook.Subscription;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Command}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Reply
    permits Reply.Done,
        Reply.Read,
        Reply.Refused,
        Reply.Repairs,
        Reply.Verdicts,
        Reply.Audit,
        Reply.Reported,
        Reply.StoredTopology,
        Reply.ReadSet,
        Reply.Subscriptions,
        Reply.Erasures,
        Reply.Restored,
        Reply.Accepted,
        Reply.PartlyResolved,
        Query.Answer {
  /**
   * A saved action.
   *
   * @param answer JSON, or empty if the handler gave none
   * @param receipt covers the answer, unless it is a write's that can give none
   */
  record Done(ActionId action, String answer, @Nullable Receipt receipt) implements Reply {}

  /** The fields are null if the row does not exist. The receipt covers that too. */
  record Read(@Nullable ObjectNode fields, Receipt receipt) implements Reply {
    public long chars() {
      return receipt.values().chars();
    }
  }

  /**
   * A request or an order that was not carried out.
   *
   * @param action set if the refusal was recorded
   * @param receipt for a refusal that was recorded, or a stale bundle that was checked. It is JSON
   *     until the node that answers its sender signs it
   * @param stale the receipts that are known to be stale
   * @param didNothing set if a write is {@code UNAVAILABLE}, and this attempt can never take effect
   */
  record Refused(
      Problem problem,
      String detail,
      @Nullable ActionId action,
      @Nullable Partial partial,
      @Nullable String receipt,
      @Nullable List<Stale> stale,
      @Nullable Boolean didNothing)
      implements Reply {
    public Refused(
        Problem problem, String detail, @Nullable ActionId action, @Nullable Partial partial) {
      this(problem, detail, action, partial, null, null, null);
    }

    public Refused(Problem problem, String detail, @Nullable ActionId action) {
      this(problem, detail, action, null);
    }

    public Refused withReceipt(@Nullable String other) {
      return new Refused(problem, detail, action, partial, other, stale, didNothing);
    }

    public Refused naming(List<Stale> receipts) {
      return new Refused(problem, detail, action, partial, receipt, receipts, didNothing);
    }

    /** For whoever knows that the attempt has not run, and has forgotten it. */
    public Refused havingDoneNothing() {
      return leavesDoubt()
          ? new Refused(problem, detail, action, partial, receipt, stale, true)
          : this;
    }

    /** Whether the attempt may take effect all the same. */
    public boolean leavesDoubt() {
      return problem == Problem.UNAVAILABLE && !Boolean.TRUE.equals(didNothing);
    }
  }

  /**
   * One of a refused write's receipts.
   *
   * @param index its place among them, from 0
   * @param renewed for a bundle, a receipt for the same reads with their repaired values
   */
  record Stale(int index, @Nullable String renewed) {}

  record Repairs(List<RepairView> repairs) implements Reply {}

  record Verdicts(List<Given> items, @Nullable String next) implements Reply {
    /** The order is null if release 0.3.0 took it, and it is one of several. */
    public record Given(Ruling.Verdict verdict, RepairView.@Nullable Order order) {}
  }

  record Audit(List<AuditEntry> entries) implements Reply {}

  record Reported(Synced state) implements Reply {}

  record StoredTopology(ClusterTopology topology) implements Reply {}

  record Subscriptions(List<Subscription> all, long nowMicros) implements Reply {}

  record Restored(RestoreStatus status, Page<RestoreStatus.OpenEffect> effects) implements Reply {}

  record ReadSet(List<ReadSetCommand.Read> reads) implements Reply {}

  /** A command with nothing to tell has been saved. */
  record Accepted() implements Reply {}

  /**
   * Orders to erase.
   *
   * @param overdueMicros how far history is being kept past its retention
   * @param heldBy what needs it
   * @param word the last about the replicas and the backup, unless the leader is new
   * @param heard by running partition that lags, the stamp of the last order that it has heard of
   */
  record Erasures(
      List<ErasureCommand.Order> orders,
      long retentionMicros,
      long overdueMicros,
      String heldBy,
      long nowMicros,
      List<ErasureCommand.Ending> endings,
      ErasureCommand.@Nullable Witness word,
      Map<Integer, Long> heard)
      implements Reply {}

  /** Only so many of an order's first effects fitted into one batch. */
  record PartlyResolved(int taken) implements Reply {}

  static Refused refuse(Problem problem, String detail) {
    return new Refused(problem, detail, null);
  }

  /**
   * For a reply after which nobody holds the command any more. A write that it refuses has then
   * done nothing. An order may have had earlier steps.
   */
  static Reply asLastWord(Command command, Reply reply) {
    return command instanceof Command.Write && reply instanceof Refused refusal
        ? refusal.havingDoneNothing()
        : reply;
  }
}
