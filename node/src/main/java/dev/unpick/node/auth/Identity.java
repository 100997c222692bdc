package dev.unpick.node.auth;

import static dev.unpick.model.api.Caller.DELEGATED;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.Problem;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** What a token says. No identity can name one of Unpick's own principals, which start with $. */
public record Identity(Caller caller, Role role, Scope scope, Instant expires) {
  private static final int MAX_PRINCIPAL_CHARS = 255;
  private static final int MAX_VIA = 16;

  public Identity {
    checkPrincipal(caller.principal());
    if (!caller.via().isEmpty()) {
      checkVia(caller.via(), role);
    }
    // A repair spans services, so a narrower scope would promise what the API does not enforce.
    if (role.may(Permission.INSPECT) && !scope.equals(Scope.EVERYTHING)) {
      throw new IllegalArgumentException(
          "The role " + role + " sees every service, so it takes no scope");
    }
  }

  private static void checkVia(List<String> via, Role role) {
    List<String> delegators = Labels.without(via);
    delegators.forEach(Identity::checkPrincipal);
    if (delegators.size() > MAX_VIA) {
      throw new IllegalArgumentException(
          "Authority can pass through at most " + MAX_VIA + " principals and grants");
    }
    Labels.check(Labels.among(via));
    // Most orders record only their author's name.
    if (role.may(Permission.INSPECT) && delegators.size() < via.size()) {
      throw new IllegalArgumentException("The role " + role + " takes no labels");
    }
  }

  /** A principal with its role's rights in every service. */
  public static Identity of(String principal, Role role, Duration lifetime) {
    checkUndelegated(principal);
    if (principal.startsWith(Caller.PERSON)) {
      throw new IllegalArgumentException(
          "Only a sign-on gives a name that starts with " + Caller.PERSON);
    }
    if (!lifetime.isPositive()) {
      throw new IllegalArgumentException("A token's lifetime must be above zero");
    }
    return new Identity(Caller.of(principal), role, Scope.EVERYTHING, Instant.now().plus(lifetime));
  }

  /**
   * The principal for any name that a provider gives. One that is no principal's, or could pass for
   * a delegate's, a grant's or a person's, goes by its bytes, or by their digest if those are too
   * many.
   */
  public static String nameFor(String text) {
    if (text.isEmpty()
        || (isPrincipal(text)
            && !text.contains(DELEGATED)
            && Stream.of("hex:", "sha256:", Caller.GRANT, Caller.PERSON)
                .noneMatch(text::startsWith))) {
      return text;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    String name = "hex:" + HexFormat.of().formatHex(bytes);
    return name.length() <= MAX_PRINCIPAL_CHARS ? name : digestOf(text);
  }

  private static String digestOf(String text) {
    return "sha256:" + HexFormat.of().formatHex(ExternalTokens.digest(text));
  }

  public static void checkPrincipal(String name) {
    if (!isPrincipal(name)) {
      throw new IllegalArgumentException(
          "The principal \"%.300s\" must start with a letter or digit and have at most 255 letters, digits or _.:@+/-"
              .formatted(name));
    }
  }

  /** Returns a name that an order can be about: a principal, a grant or a label. */
  public static String checkedName(String name) {
    if (Labels.isLabel(name)) {
      return Labels.checked(name);
    }
    checkPrincipal(name);
    return name;
  }

  private static boolean isPrincipal(String name) {
    int count = 0;
    for (int at = 0; at < name.length(); count++) {
      int point = name.codePointAt(at);
      if (!isLetterOrNumber(point) && (at == 0 || "_.:@+/~-".indexOf(point) < 0)) {
        return false;
      }
      at += Character.charCount(point);
    }
    return count > 0 && count <= MAX_PRINCIPAL_CHARS;
  }

  private static boolean isLetterOrNumber(int point) {
    return Character.isLetterOrDigit(point)
        || Character.getType(point) == Character.LETTER_NUMBER
        || Character.getType(point) == Character.OTHER_NUMBER;
  }

  /** Only delegation makes a name with its mark, so no delegate can share a name with another. */
  private static void checkUndelegated(String name) {
    checkPrincipal(name);
    if (name.contains(DELEGATED)) {
      throw new IllegalArgumentException(
          "The name " + name + " has a " + DELEGATED + ", which only delegation adds");
    }
  }

  public String principal() {
    return caller.principal();
  }

  /** Each is {@code KEY=VALUE}. */
  public List<String> labels() {
    return Labels.among(caller.via());
  }

  /** With more labels. Its delegates inherit them, and can neither drop nor change one. */
  public Identity labelled(List<String> more) {
    List<String> via =
        Stream.concat(caller.via().stream(), more.stream().map(Labels::checked))
            .distinct()
            .toList();
    return new Identity(new Caller(principal(), via), role, scope, expires);
  }

  /**
   * As an account that has signed on. No agent can have a person's name, but a revocation of the
   * account's name covers both, and so all that the person did before they had the prefix.
   */
  public Identity signedOnAs(String account) {
    if (role == Role.AGENT) {
      return new Identity(new Caller(account, caller.via()), role, scope, expires);
    }
    boolean fits = Caller.PERSON.length() + account.length() <= MAX_PRINCIPAL_CHARS;
    List<String> via = Stream.concat(Stream.of(account), caller.via().stream()).toList();
    return new Identity(
        new Caller(Caller.PERSON + (fits ? account : digestOf(account)), via),
        role,
        scope,
        expires);
  }

  public Identity until(Instant other) {
    return new Identity(caller, role, scope, other);
  }

  public Identity withScope(Scope other) {
    return new Identity(caller, role, other, expires);
  }

  /**
   * An agent that acts for this principal, with no more rights and no longer a life. Its name
   * starts with this one's, so that delegating cannot impersonate anybody else.
   */
  public Identity delegate(String name, String grant, Scope narrower, Instant until) {
    checkUndelegated(name);
    if (!scope.includes(narrower)) {
      throw new RefusedException(
          Problem.FORBIDDEN,
          "%s has %s, and cannot delegate %s".formatted(principal(), scope, narrower));
    }
    var via = new ArrayList<>(caller.via());
    via.add(principal());
    via.add(grant);
    return new Identity(
        new Caller(principal() + DELEGATED + name, List.copyOf(via)),
        Role.AGENT,
        narrower,
        until.isBefore(expires) ? until : expires);
  }

  public boolean may(Permission permission) {
    return role.may(permission);
  }

  public boolean may(Permission permission, String service) {
    boolean changes = permission == Permission.WRITE || permission == Permission.DECIDE_OWN;
    return may(permission) && (changes ? scope.writes(service) : scope.reads(service));
  }

  public boolean mayInvoke(String service, String handler, boolean readOnly) {
    return (may(Permission.WRITE) && scope.calls(service, handler))
        || (readOnly && may(Permission.READ, service));
  }

  public void requireToInvoke(Handler<?> handler) {
    Endpoint<?> endpoint = handler.endpoint();
    if (!mayInvoke(endpoint.service(), endpoint.name(), handler.isReadOnly())) {
      require(Permission.WRITE);
      throw new RefusedException(
          Problem.FORBIDDEN,
          "%s may not invoke %s. Its token has: %s".formatted(principal(), endpoint, scope));
    }
  }

  public void require(Permission permission) {
    if (!may(permission)) {
      throw new RefusedException(
          Problem.FORBIDDEN,
          "%s has the role %s, which may not %s".formatted(principal(), role, permission.phrase()));
    }
  }

  public void require(Permission permission, String service) {
    if (!may(permission, service)) {
      require(permission);
      throw new RefusedException(
          Problem.FORBIDDEN,
          "%s may not %s in %s. Its token has: %s"
              .formatted(
                  principal(),
                  permission == Permission.WRITE && scope.reaches(service)
                      ? "edit rows"
                      : permission.phrase(),
                  service,
                  scope));
    }
  }
}
