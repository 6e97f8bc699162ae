package dev.skald.s3;

import dev.skald.node.backup.BackupCipher;
import dev.skald.node.backup.BucketAccess;
import dev.skald.node.backup.ObjectStore;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Makes a client that is told everything, so that it reads no profile and never asks a metadata
 * service for credentials or a region.
 */
public final class S3Provider implements ObjectStore.Provider {
  @Override
  public ObjectStore open(BucketAccess access) {
    // The JDK otherwise closes all but five idle connections, and each then holds a port for a
    // minute.
    System.getProperties()
        .putIfAbsent("http.maxConnections", String.valueOf(ObjectStore.MOST_AT_ONCE));
    Encryption encryption = new Encryption(access.key());
    S3Client client =
        S3Client.builder()
            .endpointOverride(access.address().store())
            .region(Region.of(access.address().region()))
            .credentialsProvider(StaticCredentialsProvider.create(credentials(access)))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(
                settings ->
                    settings
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(retries())
                        .apiCallTimeout(Duration.ofMinutes(6))
                        .apiCallAttemptTimeout(Duration.ofMinutes(2)))
            .httpClient(
                new AbortableHttpClient(
                    UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(5))
                        .socketTimeout(Duration.ofSeconds(30))
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false))
                        .build()))
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .forcePathStyle(access.address().pathStyle())
            // Most compatible stores take these. Uploads carry a Content-MD5 instead.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
    return new S3Store(client, access.address(), encryption);
  }

  @Override
  public BackupCipher cipher(String key) {
    return new Encryption(key);
  }

  /** A restore makes up to a million requests, and must outlast a store that refuses some. */
  private static RetryStrategy retries() {
    BackoffStrategy pauses =
        BackoffStrategy.exponentialDelay(Duration.ofMillis(50), Duration.ofSeconds(1));
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(10)
        .circuitBreakerEnabled(false)
        .backoffStrategy(pauses)
        .throttlingBackoffStrategy(pauses)
        .retryOnException(SdkClientException.class) // Such as for a listing that breaks off.
        .build();
  }

  private static AwsCredentials credentials(BucketAccess access) {
    return access.sessionToken().isEmpty()
        ? AwsBasicCredentials.create(access.accessKeyId(), access.secretAccessKey())
        : AwsSessionCredentials.create(
            access.accessKeyId(), access.secretAccessKey(), access.sessionToken());
  }
}
