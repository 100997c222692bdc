package dev.unpick.core.coordinator;

import dev.unpick.core.Machine;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.link.Bundle;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.ReadSets;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.TopologyStore;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.topology.Safeguards;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Leads a resumed coordinator until it has its books back. It asks every partition for later pages,
 * since any of them may have been a keeper, and stores each answer, so that no two need be up
 * together. Its books may be wrong until then, so it shows nothing of them and takes no order. It
 * only saves revocations, and has the partitions refuse their agents.
 */
final class Rebuilding implements Machine {
  private static final long ASK_AGAIN_MICROS = 200_000;

  /** A directive that was long on its way lifts a partition's bars. */
  private static final long BAR_AGAIN_MICROS = 2_000_000;

  /**
   * How far a partition has given its sheets back.
   *
   * @param next the key to ask from, or empty at the end
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Fetched(long lineage, byte[] next) {
    static final Codec<Fetched> CODEC =
        new Codec<>(
            (out, it) -> out.number(it.lineage).bytes(it.next),
            in -> new Fetched(in.number(), in.bytes()));
  }

  private final Catalog catalog;
  private final Staging staging;
  private final Outputs post = new Outputs(Catalog.COORDINATOR);
  private final Register<Rebuild> stored;
  private final Rebuild state;
  private final FetchedPages pages;
  private final StateTable<Integer, Fetched> fetched;
  private final TopologyStore topology;
  private final ReadSets readSets;

  /** Of the books as this leader has found them. */
  private final Revocations revocations;

  private final TreeSet<Integer> unheard = new TreeSet<>();
  private final Map<Integer, Long> askedAt = new HashMap<>();

  /** The partitions that have yet to answer since the last revocation. */
  private final TreeSet<Integer> unbarred = new TreeSet<>();

  private int partitions;

  /** The last batch that has pages in it. */
  private long appliedIn;

  /** The batch that ends this machine's work, or 0. */
  private long lastBatch;

  Rebuilding(Catalog catalog, Settings settings, Store store, long term) {
    this.catalog = catalog;
    staging = new Staging(store, term, settings.cacheEntries());
    stored = Rebuild.in(staging);
    state = stored.get();
    pages = new FetchedPages(staging, new LastRestore(books()).lineage());
    fetched =
        staging.table(
            Spaces.FETCHED_PAGES,
            Tables.Fetched.BY_PARTITION,
            partition -> Keys.of(partition.longValue()),
            Fetched.CODEC);
    topology =
        new TopologyStore(staging, Safeguards.of(settings.approvals(), settings.retention()));
    readSets = new ReadSets(staging);
    revocations = new RevocationLog(books()).current();
  }

  /** To read what is committed. */
  private Staging books() {
    return new Staging(staging.store(), 0, 1);
  }

  /** Call it first, also with 0. After another resume everybody is asked again. */
  @Override
  public void resumed(long lineage, long partedMicros, long now) {
    if (lineage > state.lineage) {
      if (state.stage != Rebuild.Stage.FETCHING) {
        state.leastLineage = new LastRestore(books()).lineage();
      }
      state.lineage = lineage;
      state.stage = Rebuild.Stage.FETCHING;
      state.isChosen |= partedMicros != 0;
      stored.set(state);
    }
    partitions = 0;
    unheard.clear();
    expect(Math.max(catalog.partitionCount(), Reports.enlistedIn(books())), now);
  }

  private void expect(int count, long now) {
    while (partitions < count) {
      partitions++;
      if (nextOf(partitions).length > 0) {
        unheard.add(partitions);
      }
      if (!state.orders.isEmpty()) {
        unbarred.add(partitions);
      }
      askIfDue(partitions, now);
    }
  }

  private byte[] nextOf(int partition) {
    Fetched last = fetched.get(partition);
    return last != null && last.lineage == state.lineage ? last.next : Keys.of(pages.firstWanted());
  }

  private void askIfDue(int partition, long now) {
    Long last = askedAt.get(partition);
    boolean isAwaited = unheard.contains(partition) || unbarred.contains(partition);
    if ((isAwaited || !state.orders.isEmpty())
        && (last == null
            || Math.abs(now - last) >= (isAwaited ? ASK_AGAIN_MICROS : BAR_AGAIN_MICROS))) {
      ask(partition, now);
    }
  }

  /** One that has been heard is asked from beyond all places, by which its answer can be told. */
  private void ask(int partition, long now) {
    askedAt.put(partition, now);
    byte[] from = unheard.contains(partition) ? nextOf(partition) : beyond();
    List<EarlyOrder> orders = state.orders.stream().map(EarlyOrder::asGiven).toList();
    post.send(partition, new Frame.Books(new BookMessage.Ask(state.lineage, from, orders)));
  }

  private byte[] beyond() {
    return Keys.of(Long.MAX_VALUE - state.orders.size());
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    Reply reply;
    try {
      reply =
          switch (command) {
            case Command.SaveTopology it -> topology.save(it.topology(), it.basedOn(), () -> false);
            case ReadSetCommand reads -> readSets.submit(reads, now);
            case Control.Revoke order -> {
              save(order, now);
              throw RollCall.notYet(catalog, unheard, EarlyBlocks.SAVED);
            }
            case AuditCommand.NameAccount naming -> nameOfKnown(naming, now);
            default -> throw RollCall.notYet(catalog, unheard, FirstAnswers.WAIT.act());
          };
    } catch (Refusal e) {
      reply = e.refusal();
    }
    post.respond(ticket, reply);
  }

  /**
   * An operator must sign on to revoke. A name never changes, but a new one may have been taken.
   */
  private Reply nameOfKnown(AuditCommand.NameAccount naming, long now) {
    var trail = new AuditTrail(books());
    long entries = trail.size();
    Reply named = trail.submit(naming, now);
    if (trail.size() > entries) {
      throw RollCall.notYet(catalog, unheard, "Until then nobody can sign on for the first time");
    }
    return named;
  }

  /** The coordinator checks it again, with the books that it then has. */
  private void save(Control.Revoke order, long now) {
    List<Control.Revoke> saved = state.orders.stream().map(EarlyOrder::order).toList();
    if (!EarlyBlocks.has(saved, order)) {
      FirstAnswers.requireReason(order.author());
      FirstAnswers.requireUnrevoked(order.author(), revocations::isBlocked);
      PrincipalOrders.check(order, catalog);
      EarlyBlocks.requireRoom(saved, order);
      add(new EarlyOrder(state.lineage, now, Authority.namesOf(order.author()), order, null), now);
    }
  }

  private void add(EarlyOrder order, long now) {
    state.orders.add(order);
    stored.set(state);
    for (int partition = 1; partition <= partitions; partition++) {
      unbarred.add(partition);
      ask(partition, now);
    }
  }

  @Override
  public void receive(byte[] message, long now) {
    if (Bundle.is(message)) {
      Bundle.CODEC.decode(message).items().forEach(item -> receive(item.envelope(), now));
      return;
    }
    Envelope envelope = Envelope.CODEC.decode(message);
    expect(envelope.from(), now);
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Books(BookMessage.Found found)
          && found.lineage() == state.lineage) {
        take(envelope.from(), found, now);
      }
    }
    askIfDue(envelope.from(), now);
  }

  private void take(int partition, BookMessage.Found found, long now) {
    if (Arrays.equals(found.from(), beyond())) {
      unbarred.remove(partition);
    }
    if (!unheard.contains(partition) || !Arrays.equals(found.from(), nextOf(partition))) {
      return;
    }
    found.sheets().stream().filter(it -> it.lineage() >= state.leastLineage).forEach(this::keep);
    fetched.put(partition, new Fetched(state.lineage, found.next()));
    if (found.next().length > 0) {
      ask(partition, now);
      return;
    }
    unheard.remove(partition);
    for (EarlyOrder order : found.orders()) {
      if (state.orders.stream().noneMatch(it -> it.asGiven().equals(order))) {
        add(order, now);
      }
    }
  }

  private void keep(Sheet sheet) {
    if (!state.isChosen) {
      pages.add(sheet);
    }
    if (sheet.endsPage() && !state.knowsLaterThan(sheet.lineage(), sheet.place())) {
      state.latestLineage = sheet.lineage();
      state.latestPlace = sheet.place();
      stored.set(state);
    }
  }

  @Override
  public void tick(long now) {
    readSets.tick(now);
  }

  @Override
  public boolean work(long now) {
    return false;
  }

  @Override
  public Ready drain(long now) {
    if (unheard.isEmpty() && staging.committedBatch() >= appliedIn) {
      if (pages.applySome()) {
        appliedIn = staging.openBatch();
      } else {
        expect(Reports.enlistedIn(books()), now); // The pages may tell of more partitions.
        if (unheard.isEmpty()) {
          finish();
        }
      }
    }
    if (staging.hasChanges()) {
      ValueFormat.noteStep(staging, pages.leadersBatch());
    }
    post.closeUnstamped();
    return post.drain(staging.seal());
  }

  private void finish() {
    state.stage = Rebuild.Stage.APPLIED;
    state.isWhole = !state.knowsLaterThan(pages.last().lineage(), pages.last().place());
    stored.set(state);
    staging.drop(Spaces.FETCHED_PAGES);
    Reports.forgetAll(staging, partitions);
    lastBatch = staging.openBatch();
  }

  /** Whether it has made its last batch, and must be given nothing more. */
  boolean hasFinished() {
    return lastBatch != 0;
  }

  /** Whether that batch is committed too. */
  boolean isOver() {
    return hasFinished() && staging.committedBatch() >= lastBatch;
  }

  @Override
  public void committed(long batch) {
    staging.committed(batch);
  }
}
