package dev.unpick.node.signon;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.oauth2.sdk.AccessTokenResponse;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.Request;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.SignOn;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.ExternalTokens;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.config.OidcConfig;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node as the provider's client. Browsers sign on by an authorization code with PKCE, and
 * terminals by the device grant. It keeps nothing between the steps. Thread-safe.
 */
public final class OidcClient implements AutoCloseable {
  /** What the provider says of a sign-on. */
  public sealed interface Progress {}

  /**
   * A person for whom the provider vouches.
   *
   * @param signer the thumbprint of the ID token's key, or nothing if there was no such token
   */
  public record SignedOn(
      Identity claimed, String subject, String signer, @Nullable String refreshToken)
      implements Progress {}

  /**
   * The provider has taken a refresh token, which may now be spent.
   *
   * @param refreshToken the one to use next
   * @param person may ask the provider again, and may refuse
   */
  public record Refreshed(String refreshToken, Supplier<SignedOn> person) {}

  public record Pending(boolean slowDown) implements Progress {}

  private static final int TOO_MANY_REQUESTS = 429;

  /** Of a renewal for which the provider gives neither an ID token nor {@code expires_in}. */
  private static final Duration DEFAULT_LIFE = Duration.ofMinutes(15);

  private final OidcProvider provider;
  private final OidcTokens tokens;
  private final SpentTokens spent = new SpentTokens();
  private final String issuer;
  private final List<String> sameAs;
  private final List<String> differsFrom;
  private final ClientID id;
  private final Scope scope;
  private final @Nullable ClientAuthentication secret;

  /** Throws an {@link IllegalArgumentException} that names a setting which is wrong. */
  public static Optional<OidcClient> of(@Nullable OidcConfig config) {
    return Optional.ofNullable(config).map(given -> new OidcClient(given, System.getenv()));
  }

  private OidcClient(OidcConfig config, Map<String, String> environment) {
    issuer = config.issuer();
    sameAs = requireNonNullElse(config.sameAs(), List.of());
    differsFrom = requireNonNullElse(config.differsFrom(), List.of());
    provider = new OidcProvider(issuer);
    tokens = new OidcTokens(config, provider);
    if (config.clientId().isBlank()) {
      throw new IllegalArgumentException("oidc.clientId is empty");
    }
    id = new ClientID(config.clientId());
    scope = Scope.parse(requireNonNullElse(config.scopes(), List.of("profile", "email")));
    scope.add("openid");
    String variable = config.clientSecretEnv();
    String value = variable == null ? null : environment.getOrDefault(variable, "").strip();
    if (value != null && value.isEmpty()) {
      throw new IllegalArgumentException("oidc needs the environment variable " + variable);
    }
    secret = value == null ? null : new ClientSecretBasic(id, new Secret(value));
  }

  /** Begins to fetch the provider's keys, and returns at once. */
  public ExternalTokens start() {
    provider.start();
    return tokens;
  }

  public AuditCommand.NameAccount naming(SignedOn person) {
    return new AuditCommand.NameAccount(
        person.subject, issuer, person.signer, sameAs, differsFrom, person.claimed.principal());
  }

  public String issuer() {
    return issuer;
  }

  public Optional<String> trouble() {
    return Optional.ofNullable(provider.failure())
        .map(why -> "it cannot fetch the keys of " + issuer + ": " + why);
  }

  public SignOn.Started startInBrowser(URI redirect) {
    var verifier = new CodeVerifier();
    var state = new State();
    URI url =
        new AuthenticationRequest.Builder(ResponseType.CODE, scope, id, redirect)
            .endpointURI(offered(provider.metadata().getAuthorizationEndpointURI(), "sign-on"))
            .state(state)
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build()
            .toURI();
    return new SignOn.Started(url.toString(), verifier.getValue(), state.getValue(), null, 0);
  }

  public SignOn.Started startInTerminal() {
    var request =
        secret == null
            ? new DeviceAuthorizationRequest.Builder(id)
            : new DeviceAuthorizationRequest.Builder(secret);
    URI endpoint =
        offered(provider.metadata().getDeviceAuthorizationEndpointURI(), "the device grant");
    // A provider that requires PKCE of a client may do so here too. The others ignore it.
    var verifier = new CodeVerifier();
    request
        .customParameter(
            "code_challenge", CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue())
        .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue());
    DeviceAuthorizationResponse response =
        send(
            request.scope(scope).endpointURI(endpoint).build(), DeviceAuthorizationResponse::parse);
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    DeviceAuthorizationSuccessResponse started = response.toSuccessResponse();
    return new SignOn.Started(
        requireNonNullElse(started.getVerificationURIComplete(), started.getVerificationURI())
            .toString(),
        verifier.getValue() + " " + started.getDeviceCode().getValue(),
        null,
        started.getUserCode().getValue(),
        Math.max(1, started.getInterval()));
  }

  public Progress finish(SignOn.Finish finish) {
    TokenRequest.Builder request = requestFor(grant(finish));
    boolean isPoll = finish.code() == null;
    if (isPoll) {
      request.customParameter("code_verifier", finish.secret().split(" ", 2)[0]);
    }
    TokenResponse response = send(request.build(), TokenResponse::parse);
    if (isPoll && !response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      boolean slowDown =
          DeviceAuthorizationGrantError.SLOW_DOWN.equals(error)
              || error.getHTTPStatusCode() == TOO_MANY_REQUESTS;
      if (slowDown || DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
        return new Pending(slowDown);
      }
    }
    AccessTokenResponse given = successOf(response);
    return signedOn(given, offered(idTokenOf(given), "ID tokens"));
  }

  /** Asks the provider about an account again. Whoever got no answer may repeat that here. */
  public Refreshed refresh(String given) {
    return spent.exchange(given, this::refreshAtProvider);
  }

  private Refreshed refreshAtProvider(String used) {
    TokenRequest request = requestFor(new RefreshTokenGrant(new RefreshToken(used))).build();
    AccessTokenResponse given = successOf(send(request, TokenResponse::parse));
    String idToken = idTokenOf(given);
    // A refresh token that has been used goes on working unless the provider gives another.
    return new Refreshed(
        requireNonNullElse(refreshTokenOf(given), used),
        () -> idToken == null ? toldOf(given) : signedOn(given, idToken));
  }

  private TokenRequest.Builder requestFor(AuthorizationGrant grant) {
    URI endpoint = offered(provider.metadata().getTokenEndpointURI(), "sign-on");
    return secret == null
        ? new TokenRequest.Builder(endpoint, id, grant)
        : new TokenRequest.Builder(endpoint, secret, grant);
  }

  private AccessTokenResponse successOf(TokenResponse response) {
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    return response.toSuccessResponse();
  }

  private static @Nullable String idTokenOf(AccessTokenResponse given) {
    return Objects.toString(given.getCustomParameters().get("id_token"), null);
  }

  private static @Nullable String refreshTokenOf(AccessTokenResponse given) {
    RefreshToken token = given.getTokens().getRefreshToken();
    return token == null ? null : token.getValue();
  }

  private SignedOn signedOn(AccessTokenResponse given, String idToken) {
    return tokens.signOn(idToken, refreshTokenOf(given), () -> userInfo(given));
  }

  /** OpenID Connect Core 12.2 lets a provider answer a refresh with no ID token. */
  private SignedOn toldOf(AccessTokenResponse given) {
    long seconds = given.getTokens().getAccessToken().getLifetime();
    Duration life = seconds > 0 ? Duration.ofSeconds(seconds) : DEFAULT_LIFE;
    return tokens.signOn(
        offered(userInfo(given).orElse(null), "an ID token or UserInfo with a renewal"),
        Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS),
        refreshTokenOf(given));
  }

  /** Where a provider that issues an access token may keep all claims but the subject. */
  private Optional<ObjectNode> userInfo(AccessTokenResponse given) {
    URI endpoint = provider.metadata().getUserInfoEndpointURI();
    if (endpoint == null) {
      return Optional.empty();
    }
    UserInfoResponse response =
        send(
            new UserInfoRequest(endpoint, given.getTokens().getAccessToken()),
            UserInfoResponse::parse);
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    return Optional.ofNullable(response.toSuccessResponse().getUserInfo())
        .map(info -> Json.read(info.toJSONString(), ObjectNode.class));
  }

  private static AuthorizationGrant grant(SignOn.Finish finish) {
    if (finish.code() == null) {
      return new DeviceCodeGrant(
          new DeviceCode(finish.secret().substring(finish.secret().indexOf(' ') + 1)));
    } else if (finish.redirectUri() == null) {
      throw new IllegalArgumentException("code needs redirectUri");
    }
    return new AuthorizationCodeGrant(
        new AuthorizationCode(finish.code()),
        URI.create(finish.redirectUri()),
        new CodeVerifier(finish.secret()));
  }

  private interface Parser<T> {
    T parse(HTTPResponse response) throws ParseException;
  }

  private <T> T send(Request request, Parser<T> parser) {
    HTTPRequest http = request.toHTTPRequest();
    http.setConnectTimeout(OidcProvider.TIMEOUT_MILLIS);
    http.setReadTimeout(OidcProvider.TIMEOUT_MILLIS);
    try {
      return parser.parse(http.send());
    } catch (IOException | ParseException e) {
      throw new RefusedException(Problem.UNAVAILABLE, issuer + " gave no usable answer: " + e);
    }
  }

  private <T> T offered(@Nullable T part, String what) {
    if (part == null) {
      throw new RefusedException(Problem.NOT_FOUND, issuer + " does not offer " + what);
    }
    return part;
  }

  private RefusedException refusal(ErrorObject error) {
    int status = error.getHTTPStatusCode();
    return new RefusedException(
        status >= 500 || status == TOO_MANY_REQUESTS
            ? Problem.UNAVAILABLE
            : Problem.UNAUTHENTICATED,
        "%s refused the sign-on: %s (%s)"
            .formatted(
                issuer,
                requireNonNullElse(error.getDescription(), "it gave no reason"),
                requireNonNullElse(error.getCode(), "HTTP " + error.getHTTPStatusCode())));
  }

  @Override
  public void close() {
    provider.close();
  }
}
