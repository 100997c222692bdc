package dev.unpick.node.auth;

/** Something that a role may do. Each endpoint needs one. */
public enum Permission {
  SIGN_IN("see the schema and the routes"),
  READ("read rows"),
  WRITE("invoke handlers that write, or edit rows"),
  DELEGATE("delegate"),
  DECIDE_OWN("make decisions"),
  HISTORY("read history"),
  INSPECT("inspect repairs or the cluster"),
  BLOCK("revoke"),
  OPERATE("operate the cluster");

  private final String phrase;

  Permission(String phrase) {
    this.phrase = phrase;
  }

  /** Completes "may not ...". */
  String phrase() {
    return phrase;
  }
}
