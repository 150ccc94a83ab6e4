import java.util.*;
import org.openapitools.client.*;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

/**
 * Steers the move with the generated client. With "control", it first clears
 * the fields that it never set.
 */
public class Generated {
  public static void main(String[] args) {
    ApiClient client = new ApiClient().setBasePath(args[0]);
    client.setBearerToken(System.getenv("FEEDSHIFT_TOKEN"));
    List<String> results = new ArrayList<>();
    for (String action : List.of("limit", "pause", "resume", "verify",
                                 "cutover", "finish", "rollback", "start")) {
      Command command = new Command();
      if (args.length > 1) {
        command.shards(null).cutover(null).throttle(null);
      }
      switch (action) {
        case "limit" -> command.percent(30);
        case "start" -> command.cutover(false);
        default -> command.shards(List.of(0L));
      }
      try {
        new AdminApi(client).migrate(action, null, command);
        results.add(action + "=202");
      } catch (ApiException e) {
        System.err.println(action + " sent " + command.toJson() + " and got " + e.getResponseBody());
        results.add(action + "=" + e.getCode());
      }
    }
    System.out.println(String.join(" ", results));
  }
}
