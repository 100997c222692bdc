package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Releases;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;

/** What the classes of one outbox share. Each uses only those that come before it here. */
final class OutboxParts {
  final Staging staging;
  final Settings settings;
  final OutboxHost host;
  final int partition;
  final Deployment service;
  final String cluster;
  final OutboxStore store;
  final Statements statements;
  final Listings listings;
  final Kinds kinds;
  final Lanes lanes;
  final SteadyClock clock;
  final Register<Long> releasedEpoch;
  final Register<List<Long>> awaitingResults;
  final Rounds rounds;
  final Results results;
  final Mailboxes mailboxes;
  final HandoverRecall recall;
  final WriteOffs writeOffs;
  final CausedEffects causedEffects;
  final EarlierCorrections earlierCorrections;
  final Reconciler reconciler;
  final DerivedEntries derivedEntries;
  final LateNews lateNews;
  final Handovers handovers;
  final Operations operations;
  final LostSteps lostSteps;
  final Questions questions;
  final LossAnswers lossAnswers;

  OutboxParts(
      Staging staging,
      Outputs outputs,
      Catalog catalog,
      int partition,
      Settings settings,
      OutboxHost host) {
    this.staging = staging;
    this.settings = settings;
    this.host = host;
    this.partition = partition;
    service = catalog.ofPartition(partition);
    cluster = settings.cluster();
    store = new OutboxStore(staging, partition, host::lostTime, host::mayHaveErasedData);
    statements = new Statements(staging, store);
    listings = new Listings(staging, partition);
    kinds =
        new Kinds(
            catalog,
            partition,
            settings,
            host::releases,
            Math.toIntExact(unrecordedReleases(staging).get()));
    lanes = new Lanes(staging, catalog, service, kinds);
    clock = new SteadyClock(staging);
    releasedEpoch =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.RELEASED_EPOCH, Codec.NUMBER, 0L);
    awaitingResults =
        staging.register(
            OutboxStore.QUEUES, Tables.OutboxQueues.AWAITING_RESULTS, Codec.NUMBERS, List.of());
    rounds = new Rounds(staging, partition);
    results = new Results(kinds, host);
    mailboxes = new Mailboxes(staging, outputs, partition);
    recall = new HandoverRecall(staging, service, partition, mailboxes);
    writeOffs = new WriteOffs(cluster, store, listings);
    causedEffects = new CausedEffects(staging, partition);
    earlierCorrections = new EarlierCorrections(staging, store, kinds);
    reconciler = new Reconciler(this);
    derivedEntries = new DerivedEntries(store, listings, reconciler);
    lateNews =
        new LateNews(cluster, store, listings, mailboxes, reconciler, derivedEntries, writeOffs);
    handovers = new Handovers(this);
    operations = new Operations(this);
    lostSteps = new LostSteps(kinds, reconciler, operations);
    questions = new Questions(this);
    lossAnswers = new LossAnswers(store, listings, new HoldsInput(kinds), reconciler, handovers);
  }

  static Register<Long> unrecordedReleases(Staging staging) {
    return staging.register(
        OutboxStore.QUEUES, Tables.OutboxQueues.UNRECORDED_RELEASES, Codec.NUMBER, 0L);
  }

  static Releases releasesIn(Staging staging) {
    byte[] stored = staging.store().get(Spaces.META, new byte[] {Tables.Meta.RELEASES});
    return stored == null ? Releases.NONE : Releases.CODEC.decode(stored);
  }
}
