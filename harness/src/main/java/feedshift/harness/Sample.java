package feedshift.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the final check reads.
 *
 * @param depth how many entries of each feed
 */
record Sample(List<Feed> feeds, List<Subject> subjects, int depth) {
  private static final int RANDOM = 1000;
  private static final int HOT = 16;
  private static final int FANS = 500;
  private static final int DEPTH = 1000;

  static Sample everything(Workload workload) {
    Scale scale = workload.scale();
    Sample sample = new Sample(new ArrayList<>(), new ArrayList<>(), Integer.MAX_VALUE);
    IntStream.range(0, workload.users()).forEach(user -> sample.addUser(user, scale));
    IntStream.range(0, scale.restaurants()).forEach(sample::addRestaurant);
    IntStream.range(0, (int) workload.count(Kind.POST)).forEach(sample::addPost);
    return sample;
  }

  /** The hot keys, and 100,000 random feeds and as many random sets of counters. */
  static Sample hotAndRandom(Workload workload, Dice dice) {
    Scale scale = workload.scale();
    Sample sample = new Sample(new ArrayList<>(), new ArrayList<>(), DEPTH);
    for (int hot = 0; hot < HOT; hot++) {
      sample.addUser(hot, scale);
      sample.addRestaurant(hot);
    }
    workload.hotPosts().forEach(sample::addPost);
    IntStream.range(scale.users(), workload.users()).forEach(user -> sample.addUser(user, scale));
    sample.addFans(workload, dice.fork(1));
    for (int i = 0; i < RANDOM; i++) {
      long roll = dice.roll(i);
      int user = (int) Dice.below(roll, scale.users());
      int active = (int) Dice.below(roll, scale.actives());
      int restaurant = (int) Dice.below(roll, scale.restaurants());
      int post = (int) Dice.below(roll, workload.count(Kind.POST));
      int tenth = i % 10;
      sample.feeds.add(
          tenth < 8
              ? new Feed(Feed.Of.HOME, user)
              : tenth < 9
                  ? new Feed(Feed.Of.AUTHOR, active)
                  : new Feed(Feed.Of.RESTAURANT, restaurant));
      sample.subjects.add(
          tenth < 4
              ? new Subject(Subject.Of.USERS, tenth < 2 ? user : active)
              : tenth < 8
                  ? new Subject(Subject.Of.POSTS, post)
                  : new Subject(Subject.Of.RESTAURANTS, restaurant));
    }
    return sample;
  }

  /** One load machine's part. */
  Sample part(Share share) {
    return new Sample(part(feeds, share), part(subjects, share), depth);
  }

  private static <T> List<T> part(List<T> all, Share share) {
    return IntStream.range(0, all.size())
        .filter(i -> i % share.count() == share.rank())
        .mapToObj(all::get)
        .toList();
  }

  /** Random feeds would seldom be of the few users who followed a prolific author. */
  private void addFans(Workload workload, Dice dice) {
    for (int side = 0; side < workload.sideStreams().size(); side++) {
      SideStream stream = workload.sideStreams().get(side);
      long follows = 2 * stream.mix().countBefore(Kind.FOLLOW, workload.sideLength(side));
      for (int i = 0; stream.name().equals(Stars.FANS) && i < Math.min(FANS, follows); i++) {
        long follow = workload.sideNumber(side, Kind.FOLLOW, Dice.below(dice.roll(i), follows));
        addUser(workload.actor(Kind.FOLLOW, follow), workload.scale());
      }
    }
  }

  private void addUser(int user, Scale scale) {
    feeds.add(new Feed(Feed.Of.HOME, user));
    if (user < scale.actives() || user >= scale.users()) {
      feeds.add(new Feed(Feed.Of.AUTHOR, user));
    }
    subjects.add(new Subject(Subject.Of.USERS, user));
  }

  private void addRestaurant(int restaurant) {
    feeds.add(new Feed(Feed.Of.RESTAURANT, restaurant));
    subjects.add(new Subject(Subject.Of.RESTAURANTS, restaurant));
  }

  private void addPost(int post) {
    subjects.add(new Subject(Subject.Of.POSTS, post));
  }
}
