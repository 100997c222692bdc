package dev.unpick.node.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the provider publishes: its endpoints and its keys. A thread of its own fetches them, so no
 * request waits for the provider, and the last copy serves while it is down. Thread-safe.
 */
final class OidcProvider implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(OidcProvider.class);
  private static final Duration REFRESH = Duration.ofMinutes(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
  private static final int MAX_KEY_BYTES = 1 << 20;
  private static final int MAX_UNKNOWN_KEYS = 256;
  private static final Pattern SAFE_ISSUER =
      Pattern.compile("https://\\S+|http://(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?(/\\S*)?");

  /**
   * @param absent the ids or thumbprints of keys that were asked for before a fetch which did not
   *     bring them
   */
  private record Published(
      OIDCProviderMetadata metadata, JWKSet keys, Set<String> thumbprints, Set<String> absent) {}

  private final Issuer issuer;
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService fetcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("oidc").daemon().factory());
  private volatile @Nullable Published published;
  private volatile @Nullable String failure;
  private long nextFetch = System.nanoTime();

  /** It doubles with each fetch that fails, or that an unknown key has asked for in vain. */
  private long pauseNanos;

  private long pauseEnd = System.nanoTime();

  OidcProvider(String issuer) {
    if (!SAFE_ISSUER.matcher(issuer).matches()) {
      throw new IllegalArgumentException(
          "oidc.issuer must start with https://, unless it is on loopback");
    }
    this.issuer = new Issuer(issuer);
  }

  void start() {
    var _ = fetcher.scheduleWithFixedDelay(this::fetchIfDue, 0, 1, TimeUnit.SECONDS);
  }

  OIDCProviderMetadata metadata() {
    return published().metadata;
  }

  /** Refuses for now if they lack a key that the provider may have added since. */
  JWKSet keys(@Nullable String needed) {
    Published known = published();
    if (needed != null && known.keys.getKeyByKeyId(needed) == null) {
      requireAbsent(known, needed);
    }
    return known.keys;
  }

  /** Refuses for now in the same case. */
  boolean hasKey(String thumbprint) {
    Published known = published();
    if (known.thumbprints.contains(thumbprint)) {
      return true;
    }
    requireAbsent(known, thumbprint);
    return false;
  }

  /** Repeats a check after a fetch, if it is refused for now. A sign-on cannot be sent again. */
  <T> T patiently(Supplier<T> check) {
    try {
      return check.get();
    } catch (RefusedException e) {
      if (!e.problem().retryable()) {
        throw e;
      }
      CompletableFuture.runAsync(this::fetch, fetcher)
          .completeOnTimeout(null, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
      return check.get();
    }
  }

  private void requireAbsent(Published known, String needed) {
    if (wanted.size() < MAX_UNKNOWN_KEYS) {
      wanted.add(needed);
    }
    if (!known.absent.contains(needed)) {
      throw unavailable();
    }
  }

  /** Why the last fetch failed, or null. */
  @Nullable String failure() {
    return failure;
  }

  private Published published() {
    Published known = published;
    if (known == null) {
      throw unavailable();
    }
    return known;
  }

  private RefusedException unavailable() {
    String why = failure;
    return new RefusedException(
        Problem.UNAVAILABLE,
        why == null
            ? "This node is fetching the keys of " + issuer
            : "This node cannot fetch the keys of " + issuer + ": " + why);
  }

  private void fetchIfDue() {
    long now = System.nanoTime();
    if (now - pauseEnd < 0 || (wanted.isEmpty() && now - nextFetch < 0)) {
      return;
    }
    Published last = published;
    boolean wasAsked = !wanted.isEmpty();
    fetch();
    boolean inVain =
        failure != null || (wasAsked && last != null && last.keys.equals(published().keys));
    pauseNanos =
        inVain
            ? Math.clamp(
                2 * pauseNanos, TimeUnit.MILLISECONDS.toNanos(500), LONGEST_PAUSE.toNanos())
            : 0;
    pauseEnd = System.nanoTime() + pauseNanos;
  }

  private void fetch() {
    var asked = new HashSet<>(wanted);
    Published last = published;
    if (last != null && last.absent.size() < MAX_UNKNOWN_KEYS) {
      asked.addAll(last.absent);
    }
    try {
      var metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS);
      var keys =
          JWKSet.load(
              metadata.getJWKSetURI().toURL(), TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEY_BYTES);
      var thumbprints = new HashSet<String>();
      for (JWK key : keys.getKeys()) {
        thumbprints.add(key.computeThumbprint().toString());
      }
      published =
          new Published(
              metadata,
              last != null && last.keys.equals(keys) ? last.keys : keys,
              thumbprints,
              asked);
      wanted.removeAll(asked);
      nextFetch = System.nanoTime() + REFRESH.toNanos();
      failure = null;
    } catch (GeneralException | IOException | JOSEException | ParseException | RuntimeException e) {
      if (failure == null) {
        LOG.warn("Cannot fetch the keys of {}: {}", issuer, e.toString());
      }
      failure = e.toString();
    }
  }

  @Override
  public void close() {
    fetcher.shutdownNow();
  }
}
