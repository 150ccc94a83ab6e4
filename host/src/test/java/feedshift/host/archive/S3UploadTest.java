package feedshift.host.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

class S3UploadTest {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Sends a byte at a time. */
  private record SlowClient(Duration perByte) implements S3Client {
    @Override
    public PutObjectResponse putObject(PutObjectRequest request, RequestBody body) {
      try (InputStream in = body.contentStreamProvider().newStream()) {
        while (in.read() >= 0) {
          Thread.sleep(perByte);
        }
        return PutObjectResponse.builder().eTag("stored").build();
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public String serviceName() {
      return SERVICE_NAME;
    }

    @Override
    public void close() {}
  }

  @Test
  void anUploadThatAdvancesMayTakeAnyTime() throws IOException {
    assertThat(send(PATIENCE.dividedBy(30)).eTag()).isEqualTo("stored");
  }

  @Test
  void oneThatStandsStillIsGivenUp() {
    assertThatThrownBy(() -> send(Duration.ofHours(1))).hasMessageContaining("stood still");
  }

  private static PutObjectResponse send(Duration perByte) throws IOException {
    return new S3Upload((_, _, _, _) -> {}, 40)
        .send(new SlowClient(perByte), PutObjectRequest.builder(), PATIENCE);
  }
}
