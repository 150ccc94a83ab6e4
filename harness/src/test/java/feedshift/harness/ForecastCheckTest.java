package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class ForecastCheckTest {
  @Test
  void itNotesTheStagesAndWhatWasShownAtEachTenth() {
    ForecastCheck check = new ForecastCheck();
    for (int second = 0; second <= 110; second++) {
      String state =
          second < 70
              ? "backfilling"
              : second < 95 ? "verifying" : second < 100 ? "ready" : "moved";
      ObjectNode status = Json.MAPPER.createObjectNode();
      status.put("progress", second / 200.0).put("seconds_left", 200 - second);
      status.putArray("shards").addObject().put("state", state);
      check.see(status, second);
    }
    JsonNode figures = check.figures();
    assertThat(figures.path("backfilled_s").asInt()).isEqualTo(70);
    assertThat(figures.path("verified_s").asInt()).isEqualTo(95);
    assertThat(figures.path("moved_s").asInt()).isEqualTo(100);
    assertThat(figures.path("progress")).hasSize(9);
    assertThat(figures.at("/progress/4").asDouble()).isEqualTo(0.25);
    assertThat(figures.at("/shown_left_s/4").asInt()).isEqualTo(150);
    assertThat(figures.at("/true_left_s/4").asInt()).isEqualTo(50);
  }
}
