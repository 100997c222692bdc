package dev.unpick.connectors;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Attached;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's connectors. Thread-safe. What waits here is bounded by the outboxes' windows, and no
 * attempt waits past its deadline.
 */
public final class Connectors implements AutoCloseable {
  private record Gate(Connector connector, Secret secret, Map<String, Room> rooms) {
    /** The permits that an attempt needs, in the order in which it takes them. */
    List<Semaphore> permitsFor(Attempt attempt) {
      int size = connector.concurrency();
      Room room =
          rooms.computeIfAbsent(
              connector.sharesConcurrency() ? "" : attempt.kind(),
              _ ->
                  new Room(
                      new Semaphore(size, true),
                      new Semaphore(size, true),
                      new Semaphore(size / 4, true)));
      return switch (attempt.turn()) {
        case LIVE -> List.of(room.all);
        case REPAIR -> List.of(room.repairs, room.all);
        case RETRY -> List.of(room.retries, room.all);
      };
    }
  }

  /**
   * The places at one receiver, for all of the node's partitions.
   *
   * @param repairs as many again. A repair's steps can fill every place, but the rest of them wait
   *     here, so a live attempt gets one of the next places that are free
   * @param retries a quarter, so that a receiver that hangs leaves room for what is new
   */
  private record Room(Semaphore all, Semaphore repairs, Semaphore retries) {}

  private final Map<String, Gate> gates = new HashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final InstantSource clock;

  private Connectors(InstantSource clock) {
    this.clock = clock;
  }

  /** Connects to nothing yet. Throws if a secret is missing from the environment. */
  public static Connectors open(Map<String, ConnectorConfig> configs) {
    return open(configs, System.getenv(), InstantSource.system());
  }

  /** The clock must be the one whose time the host gives to its machines. */
  public static Connectors open(
      Map<String, ConnectorConfig> configs, Map<String, String> environment, InstantSource clock) {
    var connectors = new Connectors(clock);
    configs.forEach(
        (name, config) -> {
          Secret secret = Secret.of(name, config, environment);
          Connector connector =
              switch (config) {
                case ConnectorConfig.Smtp smtp ->
                    new SmtpConnector(smtp, secret.value(), connectors::microsLeft);
                case ConnectorConfig.Http http -> new HttpConnector(http, secret.value(), clock);
              };
          connectors.gates.put(name, new Gate(connector, secret, new ConcurrentHashMap<>()));
        });
    return connectors;
  }

  /** Throws an {@link IllegalArgumentException} unless every kind of effect has a way out. */
  public static void check(Catalog catalog, Map<String, ConnectorConfig> configs) {
    for (Deployment deployment : catalog.services()) {
      for (EffectKind<?> kind : deployment.service().effects()) {
        if (kind.route() instanceof EffectKind.Inside<?> route
            && catalog.find(route.endpoint().service()).isEmpty()) {
          throw new IllegalArgumentException(
              "The effect %s.%s goes into %s, whose service is not in the cluster file"
                  .formatted(deployment.name(), kind.name(), route.endpoint()));
        }
        if (kind.route() instanceof EffectKind.Outside<?> route
            && !Attached.is(deployment.service())) {
          String misfit = misfit(kind, configs.get(route.connector()));
          if (misfit != null) {
            throw new IllegalArgumentException(
                "The effect %s.%s leaves through the connector %s, but %s"
                    .formatted(deployment.name(), kind.name(), route.connector(), misfit));
          }
        }
      }
    }
  }

  private static @Nullable String misfit(EffectKind<?> kind, @Nullable ConnectorConfig config) {
    if (config == null) {
      return "the cluster file does not define it";
    }
    if (config instanceof ConnectorConfig.Http) {
      return null;
    }
    if (kind.payload() != Mail.class) {
      return "SMTP carries only the payload " + Mail.class.getName();
    }
    boolean asksTooMuch =
        kind.isSearchable()
            || !kind.deduplication().isZero()
            || kind.resultHandler().isPresent()
            || kind.compensation() instanceof Compensation.Voiding;
    return asksTooMuch ? "SMTP cannot deduplicate, search, void or answer" : null;
  }

  /**
   * Starts an attempt whose target is {@link Attempt.Outside}, and returns at once. The report is
   * made once, from any thread.
   */
  public void dispatch(Attempt attempt, Consumer<OutboxCommand.Attempted> report) {
    dispatch(attempt, () -> true, report);
  }

  /**
   * The same, for a leader. Once it no longer leads, a person may be asked about the attempt, so
   * what can still be held back is.
   */
  public void dispatch(
      Attempt attempt, BooleanSupplier leads, Consumer<OutboxCommand.Attempted> report) {
    String name = ((Attempt.Outside) attempt.target()).connector();
    Gate gate = gates.get(name);
    if (gate == null) {
      report.accept(attempt.ended(Outcome.notSent("This node has no connector " + name, 0)));
      return;
    }
    try {
      threads.execute(
          () ->
              report.accept(
                  attempt.ended(Reasons.fitToShow(carryOut(gate, attempt, leads), gate.secret()))));
    } catch (RejectedExecutionException _) {
      report.accept(attempt.ended(Outcome.notSent("The node was stopping", 0)));
    }
  }

  private Outcome carryOut(Gate gate, Attempt attempt, BooleanSupplier leads) {
    var taken = new ArrayList<Semaphore>();
    boolean admitted = false;
    try {
      for (Semaphore permits : gate.permitsFor(attempt)) {
        if (!permits.tryAcquire(microsLeft(attempt), TimeUnit.MICROSECONDS)) {
          return Outcome.notStarted();
        }
        taken.add(permits);
      }
      if (!leads.getAsBoolean()) {
        return Outcome.notSent("Its sender lost the lead before it could start", 0);
      }
      admitted = true;
      return microsLeft(attempt) >= 0
          ? gate.connector().carryOut(attempt, leads)
          : Outcome.notStarted();
    } catch (InterruptedException _) {
      String reason = "The node was stopping";
      return admitted ? Outcome.unknown(reason) : Outcome.notSent(reason, 0);
    } catch (RuntimeException e) {
      return Outcome.unknown("The connector failed: " + e);
    } finally {
      taken.forEach(Semaphore::release);
    }
  }

  private long microsLeft(Attempt attempt) {
    return attempt.notAfterMicros() - ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    gates.values().forEach(gate -> gate.connector().close());
  }
}
