import java.util.List;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

/** An app on the generated Java client, which GeneratedClientsIT runs. */
public class App {
  public static void main(String[] args) throws Exception {
    ApiClient client = new ApiClient().setBasePath(System.getenv("GATEWAY"));
    client.setBearerToken(System.getenv("TOKEN"));
    String author = System.getenv("AUTHOR");
    long now = System.currentTimeMillis();
    Event review = new Event().id("1").actor(author).time(now).type(Event.TypeEnum.REVIEW);
    Event like = new Event().id("2").actor(author).time(now).type(Event.TypeEnum.LIKE);
    review.restaurant(author).rating(5).text("Best dosa");
    like.post(new PostId().author(author).id("1"));
    System.out.println("saved " + new WriteApi(client).saveEvents(List.of(review, like), null).getSaved());

    ReadApi reads = new ReadApi(client);
    Entry entry = reads.post(author, "1", author, null, null);
    long likes = entry.getCounters().getPost().getLikes();
    System.out.println(entry.getAuthor() + ": " + entry.getText() + ", " + likes + " like");
    Counters counters = reads.counters(List.of(author), null, null, author, null, null);
    System.out.println("reviews " + counters.getUsers().get(author).getReviews());

    // This client refuses an answer with a field that the document lacks.
    AdminApi admin = new AdminApi(client);
    admin.nodes(null);
    admin.history(null, null);
    admin.auditTrail(null, null, null);
    // These change nothing in a cluster at rest, and get 400 if the client adds fields of its own.
    admin.migrate("limit", null, new Command().percent(100));
    admin.migrate("resume", null, new Command().shards(List.of(0L)));
    System.out.println("shards " + admin.migrationStatus(null).getShards().size());
    System.exit(0);
  }
}
