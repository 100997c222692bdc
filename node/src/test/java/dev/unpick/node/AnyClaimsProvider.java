package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.model.Json;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A sign-on provider that issues whatever claims a test wants. They are written with ' for ". */
final class AnyClaimsProvider {
  final List<JWK> keys = new CopyOnWriteArrayList<>();
  final Map<String, List<String>> received = new ConcurrentHashMap<>();
  final Set<String> busyOnce = ConcurrentHashMap.newKeySet();
  final Set<String> deniedOnce = ConcurrentHashMap.newKeySet();
  final Set<String> throttledOnce = ConcurrentHashMap.newKeySet();
  final AtomicInteger issued = new AtomicInteger();
  private final HttpServer server;
  RSAKey key;
  volatile String issuer;
  volatile String idToken = "";

  AnyClaimsProvider() throws Exception {
    key = new RSAKeyGenerator(2048).keyID("k").generate();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String address = "http://127.0.0.1:" + server.getAddress().getPort();
    issuer = address;
    keys.add(key);
    serve("/keys", () -> new JWKSet(keys).toJSONObject());
    serve(
        "/userinfo",
        () -> Map.of("sub", "told", "groups", List.of("sre"), "email_verified", false));
    serve(
        "/token",
        () ->
            withoutEmpty(
                Map.of(
                    "access_token",
                    "a",
                    "token_type",
                    "Bearer",
                    "id_token",
                    idToken,
                    "refresh_token",
                    "r" + issued.incrementAndGet())));
    serve(
        "/.well-known/openid-configuration",
        () ->
            Map.of(
                "issuer",
                issuer,
                "jwks_uri",
                address + "/keys",
                "token_endpoint",
                address + "/token",
                "userinfo_endpoint",
                address + "/userinfo",
                "device_authorization_endpoint",
                address + "/device",
                "subject_types_supported",
                List.of("public")));
    serve(
        "/device",
        () ->
            Map.of(
                "device_code",
                "d",
                "user_code",
                "U",
                "verification_uri",
                issuer,
                "expires_in",
                600,
                "interval",
                1));
    server.start();
  }

  private static Map<String, String> withoutEmpty(Map<String, String> members) {
    var kept = new HashMap<>(members);
    kept.values().removeIf(String::isEmpty);
    return kept;
  }

  void stop() {
    server.stop(0);
  }

  String token(String claims) throws Exception {
    return token(key, claims);
  }

  String token(RSAKey key, String claims) throws Exception {
    String all =
        "{'iss':'%s','exp':%d,%s}".formatted(issuer, Instant.now().getEpochSecond() + 600, claims);
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            JWTClaimsSet.parse(all.replace('\'', '"')));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  private void serve(String path, Supplier<Object> answer) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            received.putAll(
                URLUtils.parseParameters(
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
            exchange.sendResponseHeaders(
                busyOnce.remove(path)
                    ? 503
                    : deniedOnce.remove(path) ? 401 : throttledOnce.remove(path) ? 429 : 200,
                0);
            exchange.getResponseBody().write(Json.write(answer.get()).getBytes(UTF_8));
          }
        });
  }
}
