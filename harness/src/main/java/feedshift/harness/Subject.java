package feedshift.harness;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Something that has counters, named by its number. */
record Subject(Subject.Of of, int number) {
  enum Of {
    USERS,
    RESTAURANTS,
    POSTS;

    String field() {
      return name().toLowerCase(Locale.ROOT);
    }

    List<Counter> counters() {
      return switch (this) {
        case USERS -> Counter.ALL;
        case RESTAURANTS -> Counter.OF_POSTING;
        case POSTS -> Counter.OF_POST;
      };
    }
  }

  /** One read of the counters of all these subjects. */
  static String batchPath(Workload workload, List<Subject> subjects) {
    return "/v1/counters?"
        + subjects.stream()
            .collect(
                Collectors.groupingBy(
                    s -> s.of().field(),
                    Collectors.mapping(s -> s.key(workload), Collectors.joining(","))))
            .entrySet()
            .stream()
            .map(group -> group.getKey() + "=" + group.getValue())
            .collect(Collectors.joining("&"));
  }

  long id(Workload workload) {
    return switch (of) {
      case USERS -> workload.userId(number);
      case RESTAURANTS -> workload.restaurantId(number);
      case POSTS -> workload.eventId(Kind.POST, number);
    };
  }

  /** Its name in a read of many subjects. */
  String key(Workload workload) {
    return (of == Of.POSTS ? authorId(workload) + ":" : "") + id(workload);
  }

  String path(Workload workload) {
    return of == Of.POSTS
        ? "/v1/users/" + authorId(workload) + "/posts/" + id(workload)
        : "/v1/" + of.field() + "/" + id(workload);
  }

  private long authorId(Workload workload) {
    return workload.userId(workload.actor(Kind.POST, number));
  }
}
