package dev.unpick.client.wire;

import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.RepairView;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The bodies of an operator's requests. Each is recorded with its author and its reason. */
public final class Orders {
  /** The most names or tokens in one order. */
  public static final int MAX_NAMES = 1000;

  private Orders() {}

  /**
   * A principal, grant or label, and which of its requests to cancel: those with {@code since <=
   * time < until}. Times are RFC 3339, and null is no bound. A service, a handler of that, or a
   * prefix of the partition key narrows it.
   */
  public record Target(
      String principal,
      @Nullable String since,
      @Nullable String until,
      @Nullable String service,
      @Nullable String handler,
      @Nullable String keyPrefix) {
    public Target(String principal, @Nullable String since, @Nullable String until) {
      this(principal, since, until, null, null, null);
    }

    public Target only(
        @Nullable String ofService, @Nullable String ofHandler, @Nullable String prefix) {
      return new Target(principal, since, until, ofService, ofHandler, prefix);
    }

    public static Target of(String principal) {
      return new Target(principal, null, null);
    }
  }

  /** Unless {@code apply} is true, the repair stops at a plan. */
  public record Revoke(List<Target> targets, String reason, @Nullable Boolean apply) {}

  /** It has either one name or a list of them, which are one repair. */
  public record Reinstate(
      @Nullable String principal,
      @Nullable List<String> principals,
      String reason,
      @Nullable Boolean apply) {}

  /** It has either one name or a list of them, which are one repair. */
  public record Unblock(
      @Nullable String principal, @Nullable List<String> principals, String reason) {}

  /**
   * Replays what version {@code from} of a handler did with the active version, {@code to}. Times
   * are as for a {@link Target}.
   */
  public record Patch(
      String service,
      String handler,
      int from,
      int to,
      @Nullable String since,
      @Nullable String until,
      String reason) {}

  /**
   * Approves a plan.
   *
   * @param outsideLimit the most outside effects that may be sent or compensated; null for any
   * @param moneyLimit by currency, the most gross money. One that is left out allows none number
   * @param ordersSeen how many orders the plan had when it was read; null to take it as it is now
   * @param draftSeen its {@code draft} then, which no other repair may make it outgrow
   */
  public record Apply(
      String reason,
      @Nullable Long outsideLimit,
      @Nullable Integer ordersSeen,
      RepairView.@Nullable Draft draftSeen,
      @Nullable Map<String, BigDecimal> moneyLimit) {
    public Apply(String reason, @Nullable Long outsideLimit, @Nullable Integer ordersSeen) {
      this(reason, outsideLimit, ordersSeen, null, null);
    }
  }

  /** Drops a plan, unless it has been added to since it had so many orders. */
  public record Discard(String reason, @Nullable Integer ordersSeen) {}

  public record Stop(String reason) {}

  /** Moves a group to the nodes that the cluster file now gives it. */
  public record Move(String reason) {}

  /** Names a folder in {@code builds/}, beside each node's cluster file. */
  public record Upgrade(String build, String reason) {}

  /**
   * Adds a node, with these settings of the cluster file. The proof is made with the nodes' secret.
   */
  public record Join(
      String host,
      @Nullable String listen,
      int port,
      @Nullable Integer peerPort,
      @Nullable String zone,
      @Nullable String memory,
      String reason,
      String proof) {}

  /**
   * What a node needs besides the secrets.
   *
   * @param file its cluster file
   * @param code the zip of the release that the answering node runs, in Base64
   * @param topology as JSON, since the nodes of the file may all be gone
   */
  public record Joined(String file, long release, String code, String topology) {}

  /**
   * The next piece of a release's zip, in Base64. All go to one node, and the order to deploy too.
   */
  public record Upload(long release, long offset, String bytes, String proof) {
    public static final int PIECE_BYTES = 1 << 20;
    public static final int MAX_BYTES = 64 << 20;
  }

  /**
   * What {@code unpick verify} has found.
   *
   * @param report the SHA-256 of its report, in hex
   * @param signer that of the public key whose signature the report has
   */
  public record NoteVerification(String result, String report, String signer, String reason) {}

  public record Uploaded(long bytes) {}

  /** Has every node run an uploaded release, with the services and connectors of a cluster file. */
  public record Deploy(long release, long bytes, String file, String reason, String proof) {}

  /**
   * Resumes a group without replicas that are gone for good, and without what only they held. If
   * that is all of its data, {@code startEmpty} must be true.
   */
  public record Resume(List<String> gone, String reason, @Nullable Boolean startEmpty) {
    public Resume(List<String> gone, String reason) {
      this(gone, reason, null);
    }
  }

  /**
   * In each forked group, keeps the history of the first of these nodes that has one. A dry run
   * only has the others write out their actions.
   */
  public record Choose(List<String> winners, String reason, @Nullable Boolean dryRun) {
    public Choose(List<String> winners, String reason) {
      this(winners, reason, null);
    }
  }

  /** Puts on record a token, or a list of tokens, made with the cluster's keys. */
  public record NoteToken(@Nullable String token, @Nullable List<String> tokens, String reason) {}

  public record Listing(List<RepairView> repairs) {}

  public record Audit(List<AuditEntry> entries) {}

  /** The values of a member that has a singular and a plural form. */
  public static List<String> oneOrMore(
      String name, @Nullable String one, @Nullable List<String> more) {
    List<String> all = one == null ? more : more == null ? List.of(one) : null;
    if (all == null
        || all.isEmpty()
        || all.size() > MAX_NAMES
        || all.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException(
          "Give either %s, or from 1 to %d %ss".formatted(name, MAX_NAMES, name));
    }
    return all;
  }

  /** An order's time, in microseconds since 1970. */
  public static long micros(String name, @Nullable String time, long otherwise) {
    try {
      return time == null
          ? otherwise
          : ChronoUnit.MICROS.between(Instant.EPOCH, OffsetDateTime.parse(time));
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "%s must be a time with its offset, such as 2027-01-05T02:00:00Z, not \"%.60s\""
              .formatted(name, time),
          e);
    }
  }

  /**
   * Closes a repair's question. With {@code seen}, it is refused if the count has grown past that.
   */
  public record CloseQuestion(String question, String reason, @Nullable Long seen) {}
}
