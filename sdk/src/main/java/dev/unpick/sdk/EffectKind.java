package dev.unpick.sdk;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A kind of outside effect: how it leaves, what its receiver guarantees, and how it is undone. */
public final class EffectKind<P extends Record> {
  private static final Duration LATE_AFTER = Duration.ofHours(1);

  private final String name;
  private final Class<P> payload;
  private final Route<P> route;
  private Compensation<P> compensation = new Compensation.None<>();
  private Duration deduplication = Duration.ZERO;
  private boolean searchable;
  private double ratePerSecond = Double.POSITIVE_INFINITY;
  private boolean sentLate;
  private @Nullable Endpoint<?> resultHandler;
  private @Nullable Endpoint<?> leftHandler;
  private @Nullable BinaryOperator<P> difference;
  private @Nullable Function<P, Money> worth;

  /** Where effects of a kind go. */
  public sealed interface Route<P extends Record> {}

  /** Through an SMTP or HTTP connector that the cluster file defines. */
  public record Outside<P extends Record>(String connector) implements Route<P> {}

  /** To a handler, as a request that no repair rewrites: a ledger's postings, for one. */
  public record Inside<P extends Record>(Endpoint<P> endpoint) implements Route<P> {}

  private EffectKind(String name, Class<P> payload, Route<P> route) {
    this.name = Names.check("effect", name);
    this.payload = payload;
    this.route = route;
  }

  public static <P extends Record> EffectKind<P> through(
      String connector, String name, Class<P> payload) {
    return new EffectKind<>(name, payload, new Outside<>(connector));
  }

  public static <P extends Record> EffectKind<P> into(Endpoint<P> endpoint, String name) {
    return new EffectKind<>(name, endpoint.input(), new Inside<>(endpoint));
  }

  public EffectKind<P> voidable() {
    compensation = new Compensation.Voiding<>();
    return this;
  }

  public EffectKind<P> reversedBy(UnaryOperator<P> opposite) {
    compensation = new Compensation.Reversal<>(opposite);
    return this;
  }

  /**
   * For a kind that is {@link #reversedBy reversed}: where only amounts were wrong, one request
   * makes up the difference, given what was sent and what is right. Amounts must add up, so that
   * the opposite of a difference takes it back. An effect is reversed in full if a member differs
   * that the difference only passes on, such as a payee, or if its kind has a result handler.
   */
  public EffectKind<P> adjustedBy(BinaryOperator<P> sentToRight) {
    if (!(compensation instanceof Compensation.Reversal)) {
      throw new IllegalArgumentException(name + " must be reversedBy before it is adjustedBy");
    }
    difference = sentToRight;
    return this;
  }

  public EffectKind<P> correctedBy(Function<List<Compensation.Change<P>>, P> compose) {
    compensation = new Compensation.Correction<>(compose);
    return this;
  }

  /** The receiver acts once for each idempotency key, for this long after it first sees it. */
  public EffectKind<P> deduplicatedFor(Duration lifetime) {
    deduplication = lifetime;
    return this;
  }

  /** The receiver can be asked whether it acted on a key. */
  public EffectKind<P> searchable() {
    searchable = true;
    return this;
  }

  /** The most requests a second, over the whole service. Live effects go before compensations. */
  public EffectKind<P> limitedTo(double requestsPerSecond) {
    if (!(requestsPerSecond > 0)) {
      throw new IllegalArgumentException("The rate of " + name + " must be above zero");
    }
    ratePerSecond = requestsPerSecond;
    return this;
  }

  /** An effect that first appears in a repair is sent however late it is, without asking. */
  public EffectKind<P> sentEvenIfLate() {
    sentLate = true;
    return this;
  }

  /**
   * What the receiver answers runs this handler of the same service. Its input is made of the
   * answer's members, {@code reference}, and the requesting action's key under its key field.
   */
  public EffectKind<P> onResult(Endpoint<?> endpoint) {
    resultHandler = endpoint;
    return this;
  }

  /**
   * This handler of the same service runs when a person leaves an effect wrong, and again whenever
   * that changes. Its input can have the effect's {@code id} and {@code reference}, the payloads
   * {@code sent} and {@code right}, either of which may be null, and the requesting action's key.
   */
  public EffectKind<P> onLeft(Endpoint<?> endpoint) {
    leftHandler = endpoint;
    return this;
  }

  /** The money that an effect moves, for plans' sums and approvals' limits. */
  public EffectKind<P> worth(Function<P, Money> amount) {
    worth = amount;
    return this;
  }

  public String name() {
    return name;
  }

  public Class<P> payload() {
    return payload;
  }

  public Route<P> route() {
    return route;
  }

  public Compensation<P> compensation() {
    return compensation;
  }

  public Duration deduplication() {
    return deduplication;
  }

  public boolean isSearchable() {
    return searchable;
  }

  public double ratePerSecond() {
    return ratePerSecond;
  }

  /** Whether a person must decide about a new effect whose action ran this long ago. */
  public boolean isTooLate(Duration age) {
    return !sentLate && age.compareTo(LATE_AFTER) > 0;
  }

  public Optional<Endpoint<?>> resultHandler() {
    return Optional.ofNullable(resultHandler);
  }

  public Optional<Endpoint<?>> leftHandler() {
    return Optional.ofNullable(leftHandler);
  }

  public Optional<BinaryOperator<P>> difference() {
    return Optional.ofNullable(difference);
  }

  public Optional<Function<P, Money>> amount() {
    return Optional.ofNullable(worth);
  }
}
