package dev.unpick.core.partition;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.Code;
import dev.unpick.core.exec.Executor;
import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.LogTail;
import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Serials;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;

/** One partition's published state and its ways out, assembled once for each leader. */
public record Parts(
    int id,
    long term,
    Catalog catalog,
    Deployment service,
    Settings settings,
    Staging staging,
    Clock clock,
    Timestamps timestamps,
    Schema schema,
    History history,
    Rows rows,
    CounterMarks counters,
    Serials serials,
    LogTail tail,
    Listings listings,
    Executor executor,
    Deployments deployments,
    Outputs post,
    Links<Delivery> calls,
    WaitingCalls waiting,
    Readers readers,
    RuleCells ruleCells,
    RevocationLog revocations,
    EarlyBars bars,
    Coverage coverage,
    LastLoss loss,
    QuestionLists questions,
    ErasedKeys erased,
    Workers workers) {

  public static Parts open(
      int id, long term, Catalog catalog, Settings settings, Store store, Workers workers) {
    Deployment service = catalog.ofPartition(id);
    var staging = new Staging(store, term, settings.cacheEntries(), workers::memory);
    var clock = new Clock(staging);
    var schema = new Schema(staging, catalog, id, clock);
    var rows = new Rows(staging, schema);
    var counters = new CounterMarks(staging);
    var history = new History(id, staging, rows, counters);
    var tail = new LogTail(staging);
    var post = new Outputs(id);
    var readers = new Readers(staging, clock);
    var loss = new LastLoss(staging, clock.read());
    var executor = new Executor(catalog, service, settings);
    var revocations = new RevocationLog(staging);
    return new Parts(
        id,
        term,
        catalog,
        service,
        settings,
        staging,
        clock,
        new Timestamps(staging),
        schema,
        history,
        rows,
        counters,
        new Serials(staging, service, id, clock),
        tail,
        new Listings(staging, history.revisions()),
        executor,
        new Deployments(staging, catalog, id, executor, clock, schema),
        post,
        new Links<>(staging, Spaces.PACKETS, 0, post, Delivery.CODEC),
        new WaitingCalls(staging),
        readers,
        new RuleCells(staging),
        revocations,
        new EarlyBars(staging, revocations),
        new Coverage(staging, clock),
        loss,
        new QuestionLists(staging, clock::read),
        new ErasedKeys(
            staging,
            Attached.is(service.service()),
            // A row's readers are noted under its key, for longer than the history that they read.
            at ->
                readers.tables(service.service().tables().size()).isEmpty()
                    ? at
                    : Readers.keptUntil(at),
            loss::awaitsBlocks),
        workers);
  }

  /** Whether a principal's requests are refused. */
  public boolean refuses(String principal) {
    return revocations.current().isBlocked(principal) || bars.barred().contains(principal);
  }

  public FlowStore flows() {
    return deployments.flows();
  }

  public Code code() {
    return deployments.code();
  }

  /** Throws an {@link IllegalArgumentException} if the key belongs to another partition. */
  public String requireOwn(String key) {
    if (service.partitionOf(key) != id) {
      throw new IllegalArgumentException(
          "The key " + key + " belongs to " + catalog.groupName(service.partitionOf(key)));
    }
    return key;
  }
}
