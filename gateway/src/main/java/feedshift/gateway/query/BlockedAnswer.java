package feedshift.gateway.query;

import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;

/** The answer about a post whose author is on either side of a block with the viewer. */
public record BlockedAnswer(Values values) implements Answer {
  public BlockedAnswer() {
    this(new Values(0, false));
  }

  @Override
  public Response toResponse(JsonOut json) {
    return PostAnswer.unknown().toResponse();
  }
}
