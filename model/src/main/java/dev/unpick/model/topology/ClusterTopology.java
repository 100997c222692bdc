package dev.unpick.model.topology;

import static java.util.function.Predicate.not;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a cluster's nodes and placements. The coordinator's group stores the latest, and
 * every node keeps a copy.
 *
 * @param changedMillis orders two of one version, which exist only after the coordinator has lost
 *     history
 * @param fileHash of the {@link Declaration} that it last took up
 * @param groups by number, those that have been seen with a leader
 * @param safeguards null until a node has reported its own
 * @param removed the names of the joined nodes that operators have removed
 * @param rollout the last one that every live node had checked
 * @param proposal a later one, which no node may run
 * @param orders the latest orders about nodes and deployments, oldest first; null for none
 * @param upgrade the last that was ordered
 */
public record ClusterTopology(
    long version,
    long changedMillis,
    long fileHash,
    List<Member> nodes,
    Map<Integer, Assignment> groups,
    @Nullable Rollout rollout,
    @Nullable Safeguards safeguards,
    List<String> removed,
    @Nullable Proposal proposal,
    @Nullable List<Answered> orders,
    @Nullable Upgrade upgrade) {
  private static final int MAX_ORDERS = 1000;

  public static final ClusterTopology NONE =
      new ClusterTopology(0, 0, 0, List.of(), Map.of(), null, null, List.of(), null, null, null);

  /**
   * A rollout that the nodes are checking.
   *
   * @param refusals by node, why it cannot run it. One ends the proposal for good.
   */
  public record Proposal(Rollout rollout, Map<String, String> refusals) {}

  /**
   * An order that has had its answer, by a hash of its idempotency key.
   *
   * @param orderedMillis the {@link Stamp}'s, from then on
   */
  public record Answered(long key, boolean refused, long orderedMillis) {}

  /**
   * Tells versions apart without their contents. Two sides of a resume count versions apart, so the
   * side with the later order wins, however much the other has changed by itself.
   *
   * @param orderedMillis when an operator's order last took effect. It only rises.
   */
  public record Stamp(long orderedMillis, long version, long changedMillis) {
    private static final Comparator<Stamp> ORDER =
        Comparator.comparingLong(Stamp::orderedMillis)
            .thenComparingLong(Stamp::version)
            .thenComparingLong(Stamp::changedMillis);

    public boolean isAfter(Stamp other) {
      return ORDER.compare(this, other) > 0;
    }
  }

  public ClusterTopology {
    nodes = List.copyOf(nodes);
    removed = List.copyOf(removed);
    groups = Collections.unmodifiableMap(new TreeMap<>(groups));
  }

  /** It is later than {@link #NONE}, and has yet to record its nodes too. */
  public static ClusterTopology withOnly(Rollout rollout) {
    return NONE.withRollout(rollout).edited(it -> it.changedMillis = 1);
  }

  public Stamp stamp() {
    long orderedMillis = orders == null ? 0 : orders.getLast().orderedMillis();
    return new Stamp(orderedMillis, version, changedMillis);
  }

  public Optional<Member> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** The same contents as the next version. */
  public ClusterTopology next(long nowMillis) {
    return edited(
        it -> {
          it.version++;
          it.changedMillis = nowMillis;
        });
  }

  public ClusterTopology withNodes(List<Member> others) {
    var gone = new TreeSet<>(removed);
    nodes.stream()
        .filter(it -> it.origin() == Member.Origin.JOINED)
        .forEach(it -> gone.add(it.name()));
    others.forEach(it -> gone.remove(it.name()));
    return edited(
        it -> {
          it.nodes = others;
          it.removed = List.copyOf(gone);
        });
  }

  public boolean hasRemoved(String node) {
    return removed.contains(node)
        || node(node).filter(it -> it.state() == Member.State.REMOVED).isPresent();
  }

  /** Lets a node that was removed join again. */
  public ClusterTopology forgetting(String name) {
    return edited(it -> it.removed = removed.stream().filter(not(name::equals)).toList());
  }

  /** Whether it has no record of a node, which may therefore join. */
  public boolean hasForgotten(String name) {
    return node(name).isEmpty() && !removed.contains(name);
  }

  public ClusterTopology withGroups(Map<Integer, Assignment> others) {
    return edited(it -> it.groups = others);
  }

  public ClusterTopology withRollout(@Nullable Rollout other) {
    return edited(it -> it.rollout = other);
  }

  public ClusterTopology withProposal(@Nullable Proposal other) {
    return edited(it -> it.proposal = other);
  }

  public ClusterTopology withUpgrade(Upgrade other) {
    return edited(it -> it.upgrade = other);
  }

  /** Whether a proposal waits for the nodes' checks. */
  public boolean awaitsChecks() {
    return proposal != null && proposal.refusals().isEmpty();
  }

  /** The rollout that the nodes are to check, or else the one that they are to run. */
  public @Nullable Rollout latestRollout() {
    return proposal != null && awaitsChecks() ? proposal.rollout() : rollout;
  }

  public Optional<Answered> answerTo(long key) {
    return answers().filter(it -> it.key() == key).findFirst();
  }

  /** How many of the stored answers are refusals. */
  public long countRefusals() {
    return answers().filter(Answered::refused).count();
  }

  public ClusterTopology withAnswer(long key, boolean refused, long nowMillis) {
    long before = stamp().orderedMillis();
    var answer = new Answered(key, refused, refused ? before : Math.max(before + 1, nowMillis));
    List<Answered> latest =
        Stream.concat(answers(), Stream.of(answer))
            .skip(Math.max(0, answers().count() + 1 - MAX_ORDERS))
            .toList();
    return edited(it -> it.orders = latest);
  }

  private Stream<Answered> answers() {
    return orders == null ? Stream.empty() : orders.stream();
  }

  public ClusterTopology withSafeguards(@Nullable Safeguards others) {
    return edited(it -> it.safeguards = others);
  }

  /** In place of its namesake, or else at the end. */
  public ClusterTopology withNode(Member member) {
    var all = new LinkedHashMap<String, Member>();
    nodes.forEach(node -> all.put(node.name(), node));
    all.put(member.name(), member);
    return withNodes(List.copyOf(all.values()));
  }

  /** A file's nodes leave no record of their removal. */
  ClusterTopology withFile(long hash, List<Member> members) {
    return edited(
        it -> {
          it.fileHash = hash;
          it.nodes = members;
        });
  }

  private ClusterTopology edited(Consumer<Draft> edit) {
    var it = new Draft();
    edit.accept(it);
    return new ClusterTopology(
        it.version,
        it.changedMillis,
        it.fileHash,
        it.nodes,
        it.groups,
        it.rollout,
        it.safeguards,
        it.removed,
        it.proposal,
        it.orders,
        it.upgrade);
  }

  private final class Draft {
    long version = version();
    long changedMillis = changedMillis();
    long fileHash = fileHash();
    List<Member> nodes = nodes();
    Map<Integer, Assignment> groups = groups();
    @Nullable Rollout rollout = rollout();
    @Nullable Safeguards safeguards = safeguards();
    List<String> removed = removed();
    @Nullable Proposal proposal = proposal();
    @Nullable List<Answered> orders = orders();
    @Nullable Upgrade upgrade = upgrade();
  }
}
