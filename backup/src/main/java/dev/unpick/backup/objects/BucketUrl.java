package dev.unpick.backup.objects;

import static java.util.Objects.requireNonNullElse;

import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in an S3-compatible store.
 *
 * @param prefix empty, or ending in a slash
 */
public record BucketUrl(URI endpoint, String bucket, String prefix, String region) {
  private static final Pattern PATH = Pattern.compile("/([^/]+)/?(.*?)/?");
  private static final Pattern QUERY = Pattern.compile("region=([\\w-]+)");

  /** Plain http to any host, for a network that is trusted. */
  private static final String UNENCRYPTED = "unencrypted+";

  /** Anything else is a folder. */
  public static boolean isOne(String url) {
    return url.contains("://");
  }

  public static BucketUrl parse(String text) {
    URI url =
        URI.create(
            text.startsWith(UNENCRYPTED + "http:") ? text.substring(UNENCRYPTED.length()) : text);
    Matcher path = PATH.matcher(requireNonNullElse(url.getPath(), ""));
    Matcher query = QUERY.matcher(requireNonNullElse(url.getQuery(), "region=us-east-1"));
    if (!List.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null
        || url.getUserInfo() != null
        || url.getFragment() != null
        || !path.matches()
        || !query.matches()) {
      throw new IllegalArgumentException(
          "a backup's URL must be a folder, or http(s)://HOST/BUCKET[/PREFIX][?region=REGION] with"
              + " no password");
    }
    if (text.startsWith("http:") && !isLoopback(url.getHost())) {
      throw new IllegalArgumentException(
          "a backup at http://%s would cross the network unencrypted. Use https://, or %shttp:// if you trust that network"
              .formatted(url.getHost(), UNENCRYPTED));
    }
    return new BucketUrl(
        url.resolve("/"),
        path.group(1),
        path.group(2).isEmpty() ? "" : path.group(2) + "/",
        query.group(1));
  }

  /** Judged without a name server, so that every machine judges alike. */
  public static boolean isLoopback(String host) {
    try {
      return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
