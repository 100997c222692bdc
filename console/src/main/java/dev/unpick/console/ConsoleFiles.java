package dev.unpick.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;

/** The console's files, for a node to serve. They hold no data, so they need no token. */
public final class ConsoleFiles {
  /** Lets the page load and call nothing but the node that served it, and nobody frame it. */
  public static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final String CHARTS = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final Map<String, String> LIBRARIES =
      Map.of("uplot.js", CHARTS + "uPlot.esm.js", "uplot.css", CHARTS + "uPlot.min.css");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private ConsoleFiles() {}

  /** A file and its {@code Content-Type}. */
  public record File(String contentType, String text) {}

  /** Finds a file by its plain name. A name with a path in it finds nothing. */
  public static Optional<File> find(String name) {
    String mediaType = MEDIA_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    if (mediaType == null || !name.matches("[a-z-]+\\.[a-z]+")) {
      return Optional.empty();
    }
    try (InputStream in =
        ConsoleFiles.class.getResourceAsStream(LIBRARIES.getOrDefault(name, name))) {
      return in == null
          ? Optional.empty()
          : Optional.of(
              new File(
                  mediaType + "; charset=utf-8",
                  new String(in.readAllBytes(), StandardCharsets.UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
