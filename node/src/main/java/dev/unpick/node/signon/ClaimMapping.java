package dev.unpick.node.signon;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.node.config.OidcConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the principal, the role and the scope in a provider's claims. */
final class ClaimMapping {
  private final String groupsClaim;
  private final List<OidcConfig.Group> groups;

  ClaimMapping(OidcConfig config) {
    groupsClaim = requireNonNullElse(config.groupsClaim(), "groups");
    groups = config.groups();
    if (groups.isEmpty()) {
      throw new IllegalArgumentException("oidc.groups must give one group or more a role");
    }
    for (OidcConfig.Group group : groups) {
      try {
        var _ = member("anybody", group).labelled(labels(group, _ -> "any"));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "oidc.groups, " + group.name() + ": " + e.getMessage(), e);
      }
    }
  }

  /** Whether a claim that the settings name is missing. */
  boolean needsMoreThan(JsonNode claims) {
    return groupOf(claims)
        .map(
            group ->
                Stream.concat(
                    Stream.ofNullable(group.principalClaim()),
                    requireNonNullElse(group.labelClaims(), List.<String>of()).stream()))
        .orElseGet(() -> Stream.of(groupsClaim))
        .anyMatch(name -> claim(claims, name).isMissingNode());
  }

  boolean lacksVerification(JsonNode claims) {
    return !claims.has("email_verified")
        && groupOf(claims)
            .map(OidcConfig.Group::principalClaim)
            .filter(name -> name.matches("/?email"))
            .isPresent();
  }

  private Optional<OidcConfig.Group> groupOf(JsonNode claims) {
    JsonNode held = claim(claims, groupsClaim);
    // The claim "scope" is one text, with spaces between its words.
    List<String> names =
        held.isArray()
            ? held.valueStream().map(JsonNode::asText).toList()
            : groupsClaim.equals("scope")
                ? List.of(held.asText().split(" ", -1))
                : List.of(held.asText());
    return groups.stream().filter(each -> names.contains(each.name())).findFirst();
  }

  Identity identify(JsonNode claims, Instant expires) {
    JsonNode held = claim(claims, groupsClaim);
    OidcConfig.Group group =
        groupOf(claims)
            .orElseThrow(
                () ->
                    forbid(
                        "The token's claim %s has no group to which the cluster file gives a role. It is %.300s"
                            .formatted(groupsClaim, held.isMissingNode() ? "missing" : held)));
    String name = requireNonNullElse(group.principalClaim(), "sub");
    String principal = Identity.nameFor(text(claims, name));
    if (name.matches("/?email") && !claims.path("email_verified").asBoolean(true)) {
      throw forbid("The provider has not verified the token's email address");
    }
    List<String> labels = labels(group, label -> text(claims, label));
    try {
      return member(principal, group).labelled(labels).until(expires);
    } catch (IllegalArgumentException e) {
      throw forbid("The token's claims cannot be used. " + e.getMessage());
    }
  }

  private static List<String> labels(OidcConfig.Group group, UnaryOperator<String> valueOf) {
    return requireNonNullElse(group.labelClaims(), List.<String>of()).stream()
        .map(claim -> claim.replaceFirst(".*[/:]", "") + "=" + valueOf.apply(claim))
        .toList();
  }

  private static String text(JsonNode claims, String name) {
    JsonNode value = claim(claims, name);
    if (!value.isTextual() && !value.isIntegralNumber()) {
      throw forbid("The token needs the claim " + name + ", as text");
    }
    return value.asText();
  }

  private static Identity member(String principal, OidcConfig.Group group) {
    return Identity.of(principal, Role.parse(group.role()), Duration.ofSeconds(1))
        .withScope(group.scope() == null ? Scope.EVERYTHING : Scope.parse(group.scope()));
  }

  private static JsonNode claim(JsonNode claims, String name) {
    return name.startsWith("/") ? claims.at(name) : claims.path(name);
  }

  private static RefusedException forbid(String why) {
    return new RefusedException(Problem.FORBIDDEN, why);
  }
}
