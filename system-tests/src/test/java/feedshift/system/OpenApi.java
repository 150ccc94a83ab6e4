package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The document that a gateway serves. Every answer that any test gets is held against it. */
final class OpenApi {
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private final JsonNode document;
  private final Map<JsonNode, Schema> compiled = new ConcurrentHashMap<>();

  OpenApi(JsonNode document) {
    this.document = document;
  }

  void check(String method, String uri, Answer answer) {
    String path = uri.replaceFirst("\\?.*", "");
    JsonNode operation = operation(method, path);
    if (operation.isMissingNode()) {
      assertThat(answer.status())
          .as("%s %s, which is not documented", method, path)
          .isIn(401, 403, 404, 405);
      return;
    }
    String what = "the documented %d of %s %s".formatted(answer.status(), method, path);
    JsonNode response = resolved(operation.path("responses").path("" + answer.status()));
    assertThat(response.isObject()).as(what).isTrue();
    response
        .path("headers")
        .propertyStream()
        .filter(header -> resolved(header.getValue()).path("required").asBoolean(false))
        .forEach(header -> answer.header(header.getKey()));
    String type = answer.header("Content-Type").replaceFirst(";.*", "");
    assertThat(response.path("content").propertyNames()).as(what).contains(type);
    if (type.equals(Gateway.JSON) || type.equals("application/problem+json")) {
      assertThat(errors(response.path("content").path(type).path("schema"), answer.json()))
          .as(what)
          .isEmpty();
    }
  }

  /** How a value breaks one of the document's schemas. */
  List<String> errors(JsonNode schema, JsonNode value) {
    return compiled.computeIfAbsent(schema, this::compile).validate(value).stream()
        .map(Object::toString)
        .toList();
  }

  private Schema compile(JsonNode schema) {
    // The schema's references point into the document, so they move along with its schemas.
    ObjectNode whole =
        ((ObjectNode) schema.deepCopy()).set("$defs", document.at("/components/schemas"));
    return REGISTRY.getSchema(
        Events.json(whole.toString().replace("#/components/schemas/", "#/$defs/")));
  }

  private JsonNode operation(String method, String path) {
    return document
        .path("paths")
        .propertyStream()
        .filter(template -> path.matches(template.getKey().replaceAll("\\{\\w+}", "[^/]*")))
        .map(template -> template.getValue().path(method.toLowerCase(Locale.ROOT)))
        .findFirst()
        .orElse(JsonMapper.shared().missingNode());
  }

  private JsonNode resolved(JsonNode node) {
    return node.has("$ref") ? document.at(node.path("$ref").asString().substring(1)) : node;
  }
}
