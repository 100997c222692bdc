package dev.unpick.lab.simulate;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Something that a run may have. Each seed leaves some out: with everything on, one feature often
 * hides another's bugs, and a failing seed with few features is easier to read.
 */
enum Feature {
  CALLS(85),
  LOOK_UPS(70),
  COUNTERS(75),
  SCANS(60),
  DELETES(60),
  SERIALS(40),
  EFFECTS(50),
  REJECTIONS(60),
  FAILURES(30),
  FACTS(40),
  RETRY_LOOPS(15),
  RECEIPTS(70),
  PLANS(50),
  DECISIONS(70),
  REINSTATEMENT(50),
  TIME_RANGES(50),
  DEPLOYMENTS(25),
  /** Weeks pass, so that history expires. */
  RETENTION(12),
  /** Traffic goes on until the repairs are done, and they must still end. */
  ENDLESS_TRAFFIC(12),
  /** Rows whose taint never dies out feed each other, so that only a fence can end a repair. */
  HOT_ROWS(6),
  TINY_CACHES(50),
  SLOW_LINKS(60),
  LOSS(50),
  REORDERING(60),
  STRAY_HINTS(40),
  CRASHES(55),
  DEPOSED_LEADERS(35),
  OUTAGES(35),
  CUTS(45),
  STALLS(45),
  CLOCK_SKEW(60),
  FLAKY_RECEIVERS(50),
  /** The last service joins while the others are at work. */
  LATE_SERVICE(20),
  /** Some damage and receipts are seconds old, so that partitions forget notices about them. */
  OLD_DAMAGE(30),
  /** Approved repairs are stopped, and decisions taken back. */
  STOPS(35),
  /** Revocations name services, handlers and keys, and agents are unblocked. */
  SELECTORS(25),
  /** Actions are undone or given other input, in plans that take several orders. */
  AMENDMENTS(30),
  /** Clients upsert rows, and run read-only handlers. */
  UPSERTS_AND_QUERIES(35),
  /** Handlers are patched with the code of later deployments. */
  PATCHES(20),
  /** The order of a handler's calls to one key depends on what it has read. */
  REORDERED_CALLS(25),
  /** Two sets of partitions take turns to be down, for long enough that they exchange parcels. */
  TURNS(15),
  /**
   * Deployments also change kinds, payloads, connectors and result handlers. See {@link Dialect}.
   */
  CHANGING_KINDS(0),
  /** Agents and a second operator give decisions and amendments too, and are revoked. */
  REVOKED_DECIDERS(35),
  /** Weeks pass after people have cleared their inbox, and while a repair waits for approval. */
  EXPIRY_AMID_ORDERS(10),
  /** Some decisions skip the checks, as those that an earlier release stored may have. */
  UNCHECKED_DECISIONS(15),
  /** Partitions are resumed from replicas that lag. See {@link Setbacks}. */
  RESUMES(0),
  /** So is the coordinator. */
  RESUMED_COORDINATOR(0),
  /** Only the coordinator is, which must cost no more than a failover. */
  ONLY_THE_COORDINATOR(0),
  /** The whole cluster is restored from a backup. */
  RESTORES(0),
  /** Most handlers declare their writes and calls. See {@link DeclarationMix}. */
  DECLARATIONS(60),
  /** Some of them declare less than they do, and so fail live or in a replay. */
  NARROW_DECLARATIONS(0),
  /** Whole services are away for seconds, in a loosely knit application. See {@link Outages}. */
  LONG_OUTAGES(0),
  /** Those services only restart, but one always does. See {@link Restarts}. */
  RESTARTS(0),
  /** Agents change between labels, which are revoked too. One order lets several names back in. */
  LABELS(0),
  /** Repairs are slow for a few seconds, and further orders keep coming, so that some overtake. */
  OVERTAKING(0),
  /** Orders are taken back at once, amid a slow repair or while partitions are down. */
  MISTAKES(0),
  /** The run is a {@link PaymentStory}, which draws its own faults. */
  PAYMENTS(0),
  /** Keys are erased amid all the rest. See {@link PrivacyDesk}. */
  ERASURES(0),
  /** Storms have {@link Upgrades}. */
  UPGRADES(0);

  private final int percent;

  Feature(int percent) {
    this.percent = percent;
  }

  static Set<Feature> draw(Dice dice) {
    Set<Feature> drawn = EnumSet.noneOf(Feature.class);
    for (Feature feature : values()) {
      if (dice.percent(feature.percent)) {
        drawn.add(feature);
      }
    }
    if (drawn.contains(HOT_ROWS)) {
      // A chain is serial, so over slow links it would only take long.
      drawn.remove(SLOW_LINKS);
      drawn.add(ENDLESS_TRAFFIC);
    }
    if (drawn.contains(EXPIRY_AMID_ORDERS)) {
      drawn.addAll(EnumSet.of(RETENTION, EFFECTS, FLAKY_RECEIVERS, STOPS));
    }
    if (drawn.contains(PATCHES)) {
      drawn.add(DEPLOYMENTS);
    }
    if (drawn.contains(OLD_DAMAGE)) {
      drawn.remove(TURNS);
    }
    return drawn;
  }

  /** The features of one more run, in which groups go back in time. */
  static Set<Feature> withLosses(Set<Feature> drawn, Dice dice) {
    Set<Feature> more = EnumSet.of(CALLS, LOOK_UPS, EFFECTS);
    more.addAll(drawn);
    more.add(dice.percent(20) ? RESTORES : RESUMES);
    if (more.contains(RESUMES) && dice.percent(35)) {
      more.add(RESUMED_COORDINATOR);
      // OrdersInForce cannot tell what had expired by each order.
      more.remove(RETENTION);
    } else if (more.contains(RESUMES) && dice.percent(30)) {
      more.add(ONLY_THE_COORDINATOR);
    }
    return more;
  }

  /** The features of one more run, in which services are away for long. */
  static Set<Feature> withLongOutages(Set<Feature> drawn, Dice dice) {
    Set<Feature> more = EnumSet.of(LONG_OUTAGES, DECLARATIONS, CALLS);
    more.addAll(drawn);
    for (Feature feature : EnumSet.of(STOPS, AMENDMENTS, DEPLOYMENTS, NARROW_DECLARATIONS)) {
      if (dice.percent(25)) {
        more.add(feature);
      }
    }
    if (dice.percent(50)) {
      more.removeAll(EnumSet.of(TIME_RANGES, SELECTORS));
    }

    if (dice.percent(40)) {
      // Clients cite at random, which soon ties every field to every other.
      more.remove(RECEIPTS);
    }
    return more;
  }

  /** The features of one more run, amid steady restarts, and perhaps overtaking or losses. */
  static Set<Feature> withRestarts(Set<Feature> drawn, Dice dice) {
    Set<Feature> more = withLongOutages(drawn, dice);
    more.add(RESTARTS);
    return switch (dice.below(6)) {
      case 0 -> withOvertaking(more, dice);
      case 1 -> withLosses(more, dice);
      default -> more;
    };
  }

  /** The features of one more run, in which repairs overtake, perhaps amid outages or losses. */
  static Set<Feature> withOvertaking(Set<Feature> drawn, Dice dice) {
    Set<Feature> more = EnumSet.of(OVERTAKING);
    more.addAll(drawn);
    for (Feature feature : EnumSet.of(AMENDMENTS, TIME_RANGES, SELECTORS, REINSTATEMENT)) {
      if (dice.percent(70)) {
        more.add(feature);
      }
    }
    // These tie nearly all orders together.
    for (Feature feature : EnumSet.of(PATCHES, REVOKED_DECIDERS, RECEIPTS)) {
      if (dice.percent(60)) {
        more.remove(feature);
      }
    }

    return switch (dice.below(5)) {
      case 0 -> withLongOutages(more, dice);
      case 1 -> withLosses(more, dice);
      default -> more;
    };
  }

  /** The features of one more run, in which orders are taken back at once. */
  static Set<Feature> withMistakes(Set<Feature> drawn) {
    Set<Feature> more = EnumSet.of(MISTAKES, OVERTAKING, PATCHES, DEPLOYMENTS, STOPS);
    more.addAll(drawn);
    return more;
  }

  /** The features of one more run, in which keys are erased, most often amid losses or outages. */
  static Set<Feature> withErasures(Set<Feature> drawn, Dice dice) {
    Set<Feature> more = EnumSet.of(ERASURES, CALLS, DELETES, EFFECTS, REINSTATEMENT);
    more.addAll(drawn);
    if (dice.percent(50)) {
      // Calls and results come late, and no clock tells whether they are.
      more.addAll(List.of(CLOCK_SKEW, CRASHES, FLAKY_RECEIVERS));
    }
    return switch (dice.below(8)) {
      case 0, 1, 2 -> withLosses(more, dice);
      case 3 -> withLongOutages(more, dice);
      case 4 -> withOvertaking(more, dice);
      default -> more;
    };
  }

  static Set<Feature> withUpgrades(Set<Feature> drawn) {
    Set<Feature> more = EnumSet.of(UPGRADES);
    more.addAll(drawn);
    return more;
  }

  /** The features of one more run, in which tokens have labels. */
  static Set<Feature> withLabels(Set<Feature> drawn) {
    Set<Feature> more = EnumSet.of(LABELS, SELECTORS, REINSTATEMENT);
    more.addAll(drawn);
    return more;
  }

  /** The features of one more run, in which deployments change kinds. */
  static Set<Feature> withChangingKinds(Set<Feature> drawn) {
    Set<Feature> more = EnumSet.of(CHANGING_KINDS, DEPLOYMENTS, EFFECTS, FLAKY_RECEIVERS);
    more.addAll(drawn);
    return more;
  }
}
