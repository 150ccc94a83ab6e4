package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class OpenApiIT {
  private final Gateway admin;
  private final JsonNode document;
  private final OpenApi api;

  OpenApiIT(Cluster cluster) {
    admin = cluster.admin("east");
    document = admin.anonymous().get("/openapi.json").ok();
    api = new OpenApi(document);
  }

  @Test
  void everyDocumentedReadExists() {
    ObjectNode post = Events.review(Events.newId(), "documented");
    Gateway author = admin.withSession(admin.save(List.of(post)).session());
    List<String> paths =
        document
            .path("paths")
            .propertyStream()
            .filter(path -> path.getValue().has("get"))
            .map(Map.Entry::getKey)
            .toList();
    assertThat(paths).contains("/v1/users/{user}/feed", "/v1/admin/export");
    for (String path : paths) {
      String filled =
          path.replace("{id}", "" + Events.id(post))
              .replace("{name}", "east-log-1")
              .replaceAll("\\{\\w+}", post.path("actor").asString());
      // This cluster has no optional view. ViewsIT makes the same reads where they get 200.
      author.read(filled).is(path.matches(".*/(likers|followers|following|totals)") ? 501 : 200);
    }
  }

  @Test
  void theSchemaOfEventsAgreesWithTheGatewayOnEveryField() {
    JsonNode schema = document.at("/components/schemas/Event");
    List<ObjectNode> events = new Town().next(300);
    events.forEach(OpenApiIT::spellIdsAsStrings);
    assertThat(
            api.errors(
                document.at(
                    "/paths/~1v1~1events/post/requestBody/content/application~1json/schema"),
                Events.json(events.toString())))
        .isEmpty();
    Collection<ObjectNode> oneOfEachType =
        events.stream()
            .collect(Collectors.toMap(event -> event.path("type"), event -> event, (a, _) -> a))
            .values();
    assertThat(oneOfEachType).hasSize(9);
    ObjectNode allFields = JsonMapper.shared().createObjectNode();
    oneOfEachType.forEach(allFields::setAll);
    for (ObjectNode event : oneOfEachType) {
      for (String field : allFields.propertyNames()) {
        ObjectNode changed = event.deepCopy().put("id", "" + Events.newId());
        if (changed.remove(field) == null) {
          changed.set(field, allFields.path(field));
        }
        Gateway.settle(() -> admin.write(changed))
            .is(api.errors(schema, changed).isEmpty() ? 200 : 400);
      }
    }
  }

  @Test
  void anAnswerThatDiffersFromTheDocumentIsCaught() {
    String path = "/v1/restaurants/1/counters";
    Answer real = admin.read(path);
    for (Answer wrong :
        List.of(
            new Answer(200, real.headers(), real.body().replace("photos", "pictures")),
            new Answer(418, real.headers(), real.body()))) {
      assertThatThrownBy(() -> api.check("GET", path, wrong)).isInstanceOf(AssertionError.class);
    }
  }

  /** The document has one spelling of an id, the one that every language can hold. */
  private static void spellIdsAsStrings(ObjectNode object) {
    for (String field : List.of("id", "actor", "restaurant", "user", "author")) {
      if (object.has(field)) {
        object.put(field, object.path(field).asString());
      }
    }
    if (object.get("post") instanceof ObjectNode post) {
      spellIdsAsStrings(post);
    }
  }
}
