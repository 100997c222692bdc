package dev.unpick.backup.objects;

import dev.unpick.storage.file.Folders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.commons.io.input.BoundedInputStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in a bucket. The client is told everything, so it reads no profile and asks no host but
 * the one in the URL.
 */
final class S3Store implements ObjectStore {
  static final String ACCESS_KEY = "UNPICK_BACKUP_ACCESS_KEY";
  static final String SECRET_KEY = "UNPICK_BACKUP_SECRET_KEY";

  /** A larger file goes up in parts of this size. */
  static final long PART_BYTES = 32 << 20;

  /** A socket has no time limit for writes. */
  private static final Duration ATTEMPT_LIMIT = Duration.ofMinutes(2);

  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final BucketUrl url;
  private final String bucket;
  private final Duration attemptLimit;
  final S3Client client;

  S3Store(BucketUrl url, Map<String, String> environment) {
    this(url, environment, ATTEMPT_LIMIT);
  }

  S3Store(BucketUrl url, Map<String, String> environment, Duration attemptLimit) {
    this.attemptLimit = attemptLimit;
    this.url = url;
    bucket = url.bucket();
    String access = environment.getOrDefault(ACCESS_KEY, "");
    String secret = environment.getOrDefault(SECRET_KEY, "");
    if (access.isBlank() || secret.isBlank()) {
      throw new BackupException(
          "A backup in a bucket needs the environment variables %s and %s"
              .formatted(ACCESS_KEY, SECRET_KEY));
    }
    client =
        S3Client.builder()
            .endpointOverride(url.endpoint())
            .region(Region.of(url.region()))
            .forcePathStyle(true)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(access, secret)))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(
                it ->
                    it.defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(attemptLimit))
            // Not every store takes these, and each object has a checksum of its own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .build();
  }

  @Override
  public void put(String key, byte[] bytes) {
    put(key, () -> new ByteArrayInputStream(bytes), bytes.length);
  }

  @Override
  public void put(String key, Path file) {
    if (Folders.size(file) <= PART_BYTES) {
      put(key, part(file, 0), Folders.size(file));
    } else {
      attempt(key, () -> putInParts(url.prefix() + key, file));
    }
  }

  private void put(String key, ContentStreamProvider content, long bytes) {
    attempt(
        key,
        () ->
            upload(
                content,
                bytes,
                (body, digest) ->
                    client.putObject(
                        it -> it.bucket(bucket).key(url.prefix() + key).contentMD5(digest), body)));
  }

  /**
   * The client cannot end an upload that has stalled over TLS: closing the socket waits for the
   * write. So that is left behind on its own thread, until its connection dies, and gets no content
   * for another attempt.
   *
   * @param request takes the body and its digest, which a bucket with Object Lock demands
   */
  private <T> T upload(
      ContentStreamProvider content, long bytes, BiFunction<RequestBody, String, T> request)
      throws IOException {
    String digest = Md5Utils.md5AsBase64(content.newStream());
    var result = new CompletableFuture<T>();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> {
              if (result.isDone()) {
                throw NonRetryableException.create("The upload was given up");
              }
              return content.newStream();
            },
            bytes,
            "application/octet-stream");
    try {
      return result
          .completeAsync(
              () -> request.apply(body, digest),
              Thread.ofPlatform().name("backup-put").daemon()::start)
          .orTimeout(attemptLimit.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : SdkException.create("An upload has stalled", e);
    }
  }

  private Object putInParts(String key, Path file) throws IOException {
    String upload = client.createMultipartUpload(it -> it.bucket(bucket).key(key)).uploadId();
    try {
      var parts = new ArrayList<CompletedPart>();
      for (long offset = 0; offset < Folders.size(file); offset += PART_BYTES) {
        int number = parts.size() + 1;
        String tag =
            upload(
                    part(file, offset),
                    Math.min(PART_BYTES, Folders.size(file) - offset),
                    (body, digest) ->
                        client.uploadPart(
                            it ->
                                it.bucket(bucket)
                                    .key(key)
                                    .uploadId(upload)
                                    .partNumber(number)
                                    .contentMD5(digest),
                            body))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      }
      return client.completeMultipartUpload(
          it ->
              it.bucket(bucket).key(key).uploadId(upload).multipartUpload(all -> all.parts(parts)));
    } catch (SdkException e) {
      client.abortMultipartUpload(it -> it.bucket(bucket).key(key).uploadId(upload));
      throw e;
    }
  }

  private static ContentStreamProvider part(Path file, long offset) {
    return () ->
        Folders.get(
            file,
            () ->
                BoundedInputStream.builder()
                    .setInputStream(
                        Channels.newInputStream(FileChannel.open(file).position(offset)))
                    .setMaxCount(PART_BYTES)
                    .get());
  }

  @Override
  public boolean exists(String key) {
    return attempt(
        key,
        () -> {
          try {
            client.headObject(it -> it.bucket(bucket).key(url.prefix() + key));
            return true;
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  @Override
  public void copyTo(String key, OutputStream target) {
    attempt(
        key,
        () -> {
          try (InputStream bytes =
              client.getObject(it -> it.bucket(bucket).key(url.prefix() + key))) {
            return bytes.transferTo(target);
          }
        });
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return attempt(
        key,
        () -> {
          try {
            return client
                .getObjectAsBytes(it -> it.bucket(bucket).key(url.prefix() + key).range(range))
                .asByteArrayUnsafe();
          } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
              return new byte[0];
            }
            throw e;
          }
        });
  }

  @Override
  public List<String> list(String folder) {
    String start = url.prefix() + (folder.isEmpty() ? "" : folder + "/");
    return attempt(
        folder,
        () ->
            client
                .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(start).delimiter("/"))
                .stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(start.length()).replace("/", ""))
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList());
  }

  @Override
  public void delete(String key) {
    attempt(key, () -> client.deleteObject(it -> it.bucket(bucket).key(url.prefix() + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T attempt(String key, Folders.Query<T> request) {
    try {
      return request.run();
    } catch (NoSuchKeyException _) {
      throw BackupException.missing(key);
    } catch (SdkException | IOException | UncheckedIOException e) {
      throw new BackupException("Cannot use " + url.endpoint() + bucket + ": " + e.getMessage(), e);
    }
  }
}
