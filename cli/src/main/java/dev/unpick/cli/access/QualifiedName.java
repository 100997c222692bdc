package dev.unpick.cli.access;

/** A table or a handler, written {@code service.name}. */
public record QualifiedName(String service, String name) {
  public static QualifiedName parse(String text) {
    String[] parts = text.split("\\.", -1);
    if (parts.length != 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
      throw new IllegalArgumentException(
          "\"" + text + "\" must be written SERVICE.NAME. `unpick schema` lists the names");
    }
    return new QualifiedName(parts[0], parts[1]);
  }

  @Override
  public String toString() {
    return service + "." + name;
  }
}
