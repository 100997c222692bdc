package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Era;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.view.Paging;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to one group. The node has checked the caller's rights and the receipts' signatures.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command
    permits Command.Write,
        Command.Get,
        Command.Vouch,
        Command.CheckReceipt,
        ReadSetCommand,
        WebhookCommand,
        ErasureCommand,
        RestoreCommand,
        Command.Report,
        Command.ListVerdicts,
        Command.SaveTopology,
        Command.Endorse,
        Control,
        AuditCommand,
        Query,
        OutboxCommand {
  /** Makes an action. Answered with {@link Reply.Done}. */
  sealed interface Write extends Command {
    Caller caller();

    /** Empty for none. */
    String idempotencyKey();

    List<Receipt> receipts();

    /** The same write, with more receipts. */
    default Write citing(List<Receipt> more) {
      return with(
          idempotencyKey(), Stream.concat(receipts().stream(), more.stream()).distinct().toList());
    }

    /** The same write, under another idempotency key. */
    default Write keyed(String key) {
      return with(key, receipts());
    }

    private Write with(String key, List<Receipt> all) {
      return switch (this) {
        case Invoke it ->
            new Invoke(it.caller, key, it.handler, it.input, all, it.query, it.posting);
        case Edit it -> new Edit(it.caller, key, it.edit, all, it.left, it.reread);
      };
    }
  }

  /**
   * Runs a handler on its JSON input, in the partition of the input's key field.
   *
   * @param query the caller's rights were checked for a read-only handler, so no other may run
   * @param posting set if an {@code into} effect is the caller
   */
  record Invoke(
      Caller caller,
      String idempotencyKey,
      String handler,
      String input,
      List<Receipt> receipts,
      boolean query,
      @Nullable Posting posting)
      implements Write {
    public Invoke(
        Caller caller,
        String idempotencyKey,
        String handler,
        String input,
        List<Receipt> receipts,
        boolean query) {
      this(caller, idempotencyKey, handler, input, receipts, query, null);
    }

    public Invoke(
        Caller caller,
        String idempotencyKey,
        String handler,
        String input,
        List<Receipt> receipts) {
      this(caller, idempotencyKey, handler, input, receipts, false);
    }
  }

  /**
   * What the receiver of an {@code into} effect is told about it.
   *
   * @param clock the versions that have been active since this clock value may take it
   * @param amends the keys of the postings that it takes back
   * @param inDoubtSinceMicros the wall time since which an earlier attempt may have run, or 0
   * @param payer the repair that its handler's outside effects are charged to, or 0
   * @param era its sender's
   */
  record Posting(
      ActionId sender,
      long clock,
      List<String> amends,
      long inDoubtSinceMicros,
      long payer,
      Era era) {}

  /**
   * A direct edit.
   *
   * @param left for a save: the row as its author's own edits have left it since the read. More
   *     than one if an edit's outcome is unknown
   * @param reread for a save: the fields that its author has read again since those edits
   */
  record Edit(
      Caller caller,
      String idempotencyKey,
      EditInput edit,
      List<Receipt> receipts,
      List<ObjectNode> left,
      List<String> reread)
      implements Write {
    public Edit(Caller caller, String idempotencyKey, EditInput edit, List<Receipt> receipts) {
      this(caller, idempotencyKey, edit, receipts, List.of(), List.of());
    }
  }

  /**
   * A linearizable read. Answered with {@link Reply.Read}.
   *
   * @param fields empty for all
   * @param reader refused if it is revoked; null for a read that no token stands behind
   */
  record Get(String table, String key, List<String> fields, @Nullable Caller reader)
      implements Command {
    public Get(String table, String key, List<String> fields) {
      this(table, key, fields, null);
    }
  }

  /**
   * For an attached database's partition. Answered with {@link Reply.Reported}.
   *
   * @param receipts by the number of the entry that cites them
   */
  record Report(Caller adapter, Sync sync, Map<Long, List<Receipt>> receipts) implements Command {}

  /** Asks a receipt's partition whether it is still right. Answered with {@link Reply.Accepted}. */
  record CheckReceipt(Receipt receipt, Caller reader) implements Command {}

  /** Asks any group whether a caller is in good standing. Answered with {@link Reply.Accepted}. */
  record Vouch(Caller caller) implements Command {
    public Reply answer(Predicate<String> isBlocked) {
      return caller.isAmong(isBlocked) ? caller.revoked() : new Reply.Accepted();
    }
  }

  /**
   * Asks the coordinator for {@link Reply.Verdicts}, in the order given. A null action matches all.
   */
  record ListVerdicts(long repair, @Nullable ActionId action, Paging paging) implements Command {}

  /**
   * Has the coordinator keep this, unless it has a later one than this is based on. Answered with
   * {@link Reply.StoredTopology}.
   */
  record SaveTopology(ClusterTopology topology, ClusterTopology.Stamp basedOn) implements Command {}

  /**
   * Asks whether an order about outside effects, known by a hash, may be carried out now.
   *
   * @param questions a hash of what its author was asked
   */
  record Endorse(
      Control.Author author, long subject, long questions, int effects, boolean mayBeMoney)
      implements Command {}
}
