package dev.unpick.node.mcp;

import static dev.unpick.node.http.ReceiptChecks.isStale;
import static java.util.function.Predicate.not;

import dev.unpick.client.RefusedException;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.HeapShare;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.http.ReceiptChecks;
import dev.unpick.node.replica.Groups;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notes each read before its agent sees it, and cites all of a task's reads with each write. None
 * stops being cited until a refusal has named it, and the agent has then read the same again. See
 * journal/citing-for-agents.md.
 */
final class Citing {
  private static final long LIFETIME_MICROS =
      TimeUnit.MICROSECONDS.convert(Limits.RECEIPT_LIFETIME.minusHours(1));

  private static final int MOST_NAMED = 20;
  private static final int REST_SECONDS = 20;

  private final Catalog catalog;
  private final Groups groups;
  private final ReadSetQuorum readSets;
  private final ReceiptChecks checks;
  private final Bundler bundler;
  private final OvertakenReads overtaken;
  private final AgeingReads ageing;
  private final ReadsInMemory memory =
      new ReadsInMemory(HeapShare.CITED_READS.of(Runtime.getRuntime().maxMemory()));

  /** The tasks for which a read is making room. */
  private final Set<String> crowded = ConcurrentHashMap.newKeySet();

  Citing(Catalog catalog, Groups groups) {
    this.catalog = catalog;
    this.groups = groups;
    readSets = new ReadSetQuorum(catalog, groups);
    bundler = new Bundler(catalog, groups, readSets);
    overtaken = new OvertakenReads(readSets);
    ageing = new AgeingReads(readSets, LIFETIME_MICROS);
    checks = new ReceiptChecks(catalog, groups);
  }

  /** Runs a read or a write, and blocks. */
  Reply execute(Agent agent, int group, Command command) {
    String task = agent.task();
    // Its scope does not matter, since the task may write with another token.
    if (task == null || !agent.identity().may(Permission.WRITE)) {
      return send(group, command);
    }
    return isRead(command)
        ? memory.reading(
            agent.identity().principal(),
            group,
            () -> send(group, command),
            reply -> noted(agent.identity(), task, group, command, reply))
        : noted(
            agent.identity(),
            task,
            group,
            command,
            write(agent.identity(), task, group, (Command.Write) command));
  }

  private static boolean isRead(Command command) {
    return command instanceof Command.Get || (command instanceof Command.Invoke it && it.query());
  }

  /** The rejection of an edit tells of its row. */
  private long sourceOf(int group, Command command, Receipt receipt) {
    return switch (command) {
      case Command.Invoke it -> Hashes.of(Hashes.of(group, it.handler()), it.input());
      case Command.Edit it ->
          Read.sourceOf(
              group,
              new RowRef(
                  catalog.ofPartition(group).tableNumberOrThrow(it.edit().table()),
                  it.edit().key()));
      default -> Read.sourceOf(group, receipt.row());
    };
  }

  private Reply noted(Identity identity, String task, int group, Command command, Reply reply) {
    Receipt receipt =
        switch (reply) {
          case Reply.Read read -> read.receipt();
          case Reply.Done done -> done.receipt();
          default -> Receipt.ofRejection(reply);
        };
    if (receipt != null) {
      var read = new Read(receipt, now(), 0, sourceOf(group, command, receipt), !isRead(command));
      // After a rollback, a whole row has fewer cells than it had.
      boolean isWhole =
          command instanceof Command.Get get
              && (get.fields().isEmpty() || !receipt.values().exists());
      if (readSets.change(
          new ReadSetCommand.DropStale(
              task, Set.of(read.source()), isWhole ? Cells.ALL : receipt.mask()),
          new ReadSetCommand.AddRead(task, read, List.of()))) {
        makeRoom(identity, task, group);
      }
    }
    return reply;
  }

  /**
   * For a task that only reads. If this keeps failing, the task overflows, and its next write is
   * refused.
   */
  private void makeRoom(Identity identity, String task, int group) {
    if (!crowded.add(task)) {
      return;
    }
    boolean hasRoom = false;
    try {
      hasRoom =
          memory.using(
              identity.principal(),
              () -> readSets.list(task),
              reads ->
                  bundler.bundleOlder(task, new ArrayList<>(reads), group, identity.caller())
                      == null);
    } catch (RefusedException _) {
      // Its read is noted all the same.
    } finally {
      if (hasRoom) {
        crowded.remove(task);
      } else { // In an outage, each try would keep a read waiting.
        CompletableFuture.delayedExecutor(REST_SECONDS, TimeUnit.SECONDS)
            .execute(() -> crowded.remove(task));
      }
    }
  }

  /**
   * Listing its decisions stands for making those reads again that an agent cannot. For answers and
   * bundles that takes the refusal's code, which shows that it has been seen. For a write's answer
   * a second refusal and listing do too, and for an agent that can read no row the first.
   *
   * @return the answers that the agent has had, and that are wrong
   */
  List<String> listedDecisions(Agent agent, String code) {
    String task = agent.task();
    Identity identity = agent.identity();
    return task == null
        ? List.of()
        : memory.using(
            identity.principal(),
            () -> readSets.list(task),
            reads -> dropUnrepeatable(identity, task, reads, code));
  }

  private List<String> dropUnrepeatable(
      Identity identity, String task, List<Read> reads, String code) {
    boolean wasTold = reads.stream().map(Citing::codeOf).anyMatch(code::equals);
    List<Read> due =
        reads.stream()
            .filter(
                read ->
                    needsCode(identity, read)
                        ? wasTold || read.ofWrite()
                        : !isRepeatable(identity, read))
            .toList();
    Map<Receipt, Reply> answers =
        checks.check(
            receipts(due).stream().filter(it -> it.row().table() == RowRef.ANSWERS).toList(),
            identity.caller());
    var sources = new HashSet<Long>();
    var writes = new HashSet<Long>();
    var changes = new ArrayList<ReadSetCommand>();
    var wrong = new ArrayList<String>();
    for (Read read : due) {
      Reply reply = answers.getOrDefault(read.receipt(), new Reply.Accepted());
      Receipt renewed = Receipt.ofRejection(reply);
      if (renewed != null && now() - read.micros() <= LIFETIME_MICROS) {
        changes.add(
            new ReadSetCommand.AddRead(
                task, new Read(renewed, read.micros(), read.level()), List.of()));
      }
      if (isStale(reply) && wrong.size() < MOST_NAMED) {
        wrong.add(name(identity, read));
      }
      boolean lacksCode = !wasTold && needsCode(identity, read) && !read.equals(asListed(read));
      if (lacksCode && isStale(reply)) {
        changes.add(new ReadSetCommand.AddRead(task, asListed(read), List.of()));
      }
      boolean needsNoCheck =
          reply instanceof Reply.Accepted || read.level() == 0 || isExpiring(read);
      if (isStale(reply) || (needsNoCheck && !lacksCode)) {
        (read.ofWrite() ? writes : sources).add(read.source());
      }
    }
    changes.addFirst(new ReadSetCommand.DropStale(task, sources, Cells.ALL));
    // An edit's rejection has the source of its row, whose reads must stay.
    changes.addFirst(new ReadSetCommand.DropStale(task, writes, 0));
    readSets.change(changes.toArray(ReadSetCommand[]::new));
    return wrong;
  }

  /** The same read under another id, so that it takes another refusal to mark it. */
  private static Read asListed(Read read) {
    Receipt it = read.receipt();
    var unchecked =
        new Receipt(it.partition(), it.row(), it.clock(), it.mask(), it.values(), -1, true);
    return new Read(unchecked, read.micros(), read.level(), read.source(), read.ofWrite());
  }

  private Reply write(Identity identity, String task, int group, Command.Write write) {
    if (!groups.hearsLeader(group)) {
      // It waits for a leader before its reads take room. Like this it cannot be saved.
      Reply reply = send(group, write.citing(List.of(Receipt.UNVERIFIED)));
      if (!isStale(reply)) {
        return reply;
      }
    }
    return memory.using(
        identity.principal(),
        () -> readSets.list(task),
        reads ->
            write(
                identity,
                task,
                new ArrayList<>(reads),
                group,
                write.citing(overtaken.of(task, it -> uncitable(task, List.of(it)).isEmpty()))));
  }

  private Reply write(
      Identity identity, String task, List<Read> reads, int group, Command.Write write) {
    ageing.dropTold(task, reads, now());
    Reply.Refused obstacle =
        uncitable(task, reads).isEmpty()
            ? bundler.bundleOlder(task, reads, group, write.caller())
            : Reply.refuse(Problem.STALE_RECEIPT, "");
    // Even a write that cannot be saved goes to its partition, which may have its first answer.
    Reply reply =
        send(
            group,
            write.citing(
                obstacle == null ? cited(reads, group, write) : List.of(Receipt.UNVERIFIED)));
    if (!isStale(reply)) {
      return reply;
    }
    if (obstacle != null && !isStale(obstacle)) {
      return obstacle;
    }
    List<Read> stale = staleAmong(task, reads, write.caller());
    if (reads.removeAll(readSets.forgetDropped(task, stale))) {
      return write(identity, task, reads, group, write);
    }
    if (stale.isEmpty()
        && write.receipts().stream()
            .anyMatch(it -> !it.isOvertaken() && !receipts(reads).contains(it))) {
      return reply;
    }
    if (obstacle == null && asksAgain(task, group, write, stale)) {
      reads.removeAll(stale);
      Reply again = send(group, write.citing(cited(reads, group, write)));
      if (again instanceof Reply.Done done && done.receipt() == null) {
        readSets.change(
            new ReadSetCommand.DropStale(task, Set.of(stale.getFirst().source()), Cells.ALL));
      }
      return again;
    }
    overtaken.note(task, stale.stream().filter(not(uncitable(task, reads)::contains)).toList());
    // A partition whose clock is ahead can refuse reads that their own sources find right.
    stale = stale.isEmpty() ? reads : stale;
    readSets.change(new ReadSetCommand.MarkStale(task, ids(stale)));
    Stream<Read> named = Stream.concat(stale.stream(), ageing.tell(task, reads, now()).stream());
    return Reply.refuse(
        Problem.STALE_RECEIPT, explain(identity, named.sorted(Read.OLDEST_FIRST).toList()));
  }

  private List<Receipt> cited(List<Read> reads, int group, Command.Write write) {
    return reads.stream().map(LeftOut.by(catalog.ofPartition(group), write)::choose).toList();
  }

  /** Whether those are all its own earlier answers, which a refusal has named. */
  private boolean asksAgain(String task, int group, Command.Write write, List<Read> stale) {
    return write instanceof Command.Invoke
        && !stale.isEmpty()
        && stale.stream().allMatch(it -> it.source() == sourceOf(group, write, it.receipt()))
        && readSets.listStale(task).containsAll(stale);
  }

  /**
   * Gaps, reads of tables that a rollback has taken away and, once a read has expired, all that are
   * halfway there. Otherwise an agent that never rests would be refused at every write. A shared
   * task keeps its {@link AgeingReads}.
   */
  private List<Read> uncitable(String task, List<Read> reads) {
    long now = now();
    boolean dropsHalf =
        !Agent.isShared(task) && reads.stream().anyMatch(read -> ageing.hasExpired(read, now));
    return reads.stream()
        .filter(
            read ->
                read.equals(Read.GAP)
                    || !catalog.hasTable(read.receipt().partition(), read.receipt().row().table())
                    || ageing.hasExpired(read, now)
                    || (dropsHalf && ageing.isHalfway(read, now)))
        .toList();
  }

  private List<Read> staleAmong(String task, List<Read> reads, Caller reader) {
    var stale = new LinkedHashSet<>(uncitable(task, reads));
    List<Read> others = reads.stream().filter(read -> !stale.contains(read)).toList();
    Map<Receipt, Reply> replies = checks.check(receipts(others), reader);
    Reply.Refused unanswered = null;
    for (Read read : others) {
      Reply reply = replies.get(read.receipt());
      if (isStale(reply)) {
        stale.add(read);
      } else if (reply instanceof Reply.Refused refusal) {
        unanswered = refusal;
      }
    }
    if (stale.isEmpty() && unanswered != null) {
      throw new RefusedException(unanswered);
    }
    return stale.stream().sorted(Read.OLDEST_FIRST).toList();
  }

  private String explain(Identity identity, List<Read> stale) {
    List<String> names =
        stale.reversed().stream().map(read -> name(identity, read)).distinct().toList();
    String listing =
        "call decisions_list"
            + stale.stream()
                .filter(read -> needsCode(identity, read))
                .findFirst()
                .map(read -> " with staleCode " + codeOf(read))
                .orElse("");
    return "Nothing was saved. These reads of yours have been repaired, or are no longer on record: %s%s. Rely on none of them: %s, and reconsider this write"
        .formatted(
            String.join("; ", names.subList(0, Math.min(names.size(), MOST_NAMED))),
            names.size() > MOST_NAMED
                ? "; and " + (names.size() - MOST_NAMED) + " earlier ones"
                : "",
            stale.stream()
                .map(read -> isRepeatable(identity, read) ? "read those rows again whole" : listing)
                .distinct()
                .collect(Collectors.joining(", ")));
  }

  private String name(Identity identity, Read read) {
    Receipt receipt = read.receipt();
    RowRef row = receipt.row();
    if (read.equals(Read.GAP)) {
      return "your oldest reads, or any from before a restore";
    }
    if (read.level() == 0 && row.table() == RowRef.ANSWERS) {
      return "the answer of action " + new ActionId(receipt.partition(), Position.parse(row.key()));
    }
    if (isReadableRow(identity, read)) {
      Deployment service = catalog.ofPartition(receipt.partition());
      return "%s.%s %s".formatted(service.name(), service.table(row.table()).name(), row.key());
    }
    return "what you read up to " + Instant.EPOCH.plus(read.micros(), ChronoUnit.MICROS);
  }

  private boolean isReadableRow(Identity identity, Read read) {
    int partition = read.receipt().partition();
    int table = read.receipt().row().table();
    return table != RowRef.ANSWERS
        && !read.equals(Read.GAP)
        && catalog.hasTable(partition, table)
        && identity.scope().reads(catalog.ofPartition(partition).name());
  }

  private boolean needsCode(Identity identity, Read read) {
    return read.receipt().row().table() == RowRef.ANSWERS
        && !isExpiring(read)
        && (!read.ofWrite() || readsRows(identity));
  }

  private boolean readsRows(Identity identity) {
    return catalog.services().stream()
        .anyMatch(it -> !it.service().tables().isEmpty() && identity.scope().reads(it.name()));
  }

  private boolean isExpiring(Read read) {
    return ageing.isHalfway(read, now());
  }

  private static String codeOf(Read read) {
    return Long.toHexString(read.id());
  }

  /** Those that are expiring can be thousands. */
  private boolean isRepeatable(Identity identity, Read read) {
    return isReadableRow(identity, read) && !isExpiring(read);
  }

  private Reply send(int group, Command command) {
    return groups.execute(group, List.of(command)).join().getFirst();
  }

  private long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, groups.clock().instant());
  }

  private static List<Receipt> receipts(List<Read> reads) {
    return reads.stream().map(Read::receipt).toList();
  }

  private static List<Long> ids(List<Read> reads) {
    return reads.stream().map(Read::id).toList();
  }
}
