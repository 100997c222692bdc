package dev.unpick.lab.bench;

import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.node.Clients;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The firm's tokens and connections, for anyone who has a cluster's file and its secrets. */
final class Access {
  static final Duration CONNECT_PATIENCE = Duration.ofSeconds(60);

  private static final String OPERATOR = "night-operator";
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);

  private final Cluster cluster;
  private final Tokens tokens;
  private final Map<String, String> minted = new ConcurrentHashMap<>();

  Access(Cluster cluster) {
    this.cluster = cluster;
    tokens = new Tokens(cluster.name(), KeyRing.open(cluster.secrets()));
  }

  String token(String principal) {
    return minted.computeIfAbsent(
        principal, name -> mint(name, Firm.isStaff(name) ? Role.STAFF : Role.AGENT));
  }

  void adopt(String name, String token) {
    minted.put(name, token);
  }

  String operatorToken() {
    return minted.computeIfAbsent(OPERATOR, _ -> freshOperatorToken());
  }

  String freshOperatorToken() {
    return mint(OPERATOR, Role.OPERATOR);
  }

  UnpickClient.Builder connect() {
    return Clients.builder(cluster, operatorToken()).connectWithin(CONNECT_PATIENCE);
  }

  ClientGateway gateway(int threads) {
    return new ClientGateway(connect().threads(threads), this::token);
  }

  private String mint(String principal, Role role) {
    return tokens.mint(Identity.of(principal, role, TOKEN_LIFETIME));
  }
}
