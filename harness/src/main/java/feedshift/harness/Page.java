package feedshift.harness;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A page of a feed, read into entries that the next page reuses. */
final class Page {
  static final int DEFAULT_LIMIT = 50;
  static final int MAX_LIMIT = 200;
  static final long ABSENT = -1;

  private static final Map<String, Counter> COUNTERS = new HashMap<>();

  static {
    Counter.ALL.forEach(counter -> COUNTERS.put(counter.field(), counter));
  }

  /** Counters are indexed by {@link Counter}. The strings are read only on request. */
  static final class Entry {
    final long[] ofPost = new long[Counter.COUNT];
    final long[] ofAuthor = new long[Counter.COUNT];
    final long[] ofRestaurant = new long[Counter.COUNT];
    long id;
    long author;
    long time;
    long restaurant;
    long rating;
    long likers;
    String type = "";
    String text = "";
    String url = "";

    Place place() {
      return new Place(time, id, author);
    }

    private void clear() {
      id = author = time = restaurant = rating = likers = ABSENT;
      type = text = url = "";
      Arrays.fill(ofPost, ABSENT);
      Arrays.fill(ofAuthor, ABSENT);
      Arrays.fill(ofRestaurant, ABSENT);
    }
  }

  /** A place in a feed's order. */
  record Place(long time, long id, long author) {
    static final Place TOP = new Place(Long.MAX_VALUE, 0, 0);

    boolean isAbove(Place other) {
      return time != other.time
          ? time > other.time
          : id != other.id ? id > other.id : author > other.author;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private int size;
  private @Nullable String next;

  List<Entry> entries() {
    return entries.subList(0, size);
  }

  @Nullable String next() {
    return next;
  }

  void read(Answer answer, boolean withStrings) {
    if (withStrings || !scan(answer)) {
      parse(answer, withStrings);
    }
  }

  /** Whether the quick way has read it. */
  boolean scan(Answer answer) {
    size = 0;
    next = null;
    return new PageScan(answer, this).readPage();
  }

  Entry addEntry() {
    if (size == entries.size()) {
      entries.add(new Entry());
    }
    Entry entry = entries.get(size++);
    entry.clear();
    return entry;
  }

  void setNext(String cursor) {
    next = cursor;
  }

  void parse(Answer answer, boolean withStrings) {
    size = 0;
    next = null;
    boolean sawEntries = false;
    try (JsonParser json = answer.parser()) {
      expect(json.nextToken(), JsonToken.START_OBJECT);
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        JsonToken value = json.nextToken();
        if (name.equals("entries")) {
          sawEntries = true;
          expect(value, JsonToken.START_ARRAY);
          while (json.nextToken() == JsonToken.START_OBJECT) {
            readEntry(json, withStrings);
          }
        } else if (name.equals("next") && value == JsonToken.VALUE_STRING) {
          next = json.getString();
        } else {
          json.skipChildren();
        }
      }
    }
    if (!sawEntries) {
      throw new WrongAnswer("form", "a page without entries");
    }
  }

  /** Reads the flat object of counters that the parser stands at. */
  static void readCounters(JsonParser json, long[] into) {
    expect(json.currentToken(), JsonToken.START_OBJECT);
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      json.nextToken();
      Counter counter = COUNTERS.get(name);
      if (counter == null) {
        json.skipChildren();
      } else {
        into[counter.ordinal()] = json.getLongValue();
      }
    }
  }

  private void readEntry(JsonParser json, boolean withStrings) {
    Entry entry = addEntry();
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      boolean wanted = json.nextToken() == JsonToken.VALUE_STRING && withStrings;
      switch (name) {
        case "id" -> entry.id = readId(json);
        case "author" -> entry.author = readId(json);
        case "restaurant" -> entry.restaurant = readId(json);
        case "time" -> entry.time = json.getLongValue();
        case "rating" -> entry.rating = json.getValueAsLong(ABSENT);
        case "likers" -> entry.likers = json.getLongValue();
        case "type" -> entry.type = wanted ? json.getString() : "";
        case "text" -> entry.text = wanted ? json.getString() : "";
        case "url" -> entry.url = wanted ? json.getString() : "";
        case "counters" -> readCounterSets(json, entry);
        default -> json.skipChildren();
      }
    }
  }

  private static void readCounterSets(JsonParser json, Entry entry) {
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      json.nextToken();
      switch (name) {
        case "post" -> readCounters(json, entry.ofPost);
        case "author" -> readCounters(json, entry.ofAuthor);
        case "restaurant" -> readCounters(json, entry.ofRestaurant);
        default -> json.skipChildren();
      }
    }
  }

  private static long readId(JsonParser json) {
    expect(json.currentToken(), JsonToken.VALUE_STRING);
    CharBuffer digits =
        CharBuffer.wrap(json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
    return Long.parseLong(digits, 0, digits.length(), 10);
  }

  private static void expect(@Nullable JsonToken found, JsonToken wanted) {
    if (found != wanted) {
      throw new WrongAnswer("form", found + " in place of " + wanted);
    }
  }
}
