package feedshift.harness;

import java.util.List;

/**
 * The heavy senders of the stars shape. Four stars have very many followers, and two prolific
 * authors have very many posts. They are numbered after the scale's users, so the main stream never
 * names them. They reach their whole size at box scale.
 */
final class Stars {
  static final int USERS = 6;
  static final String FANS = "fans";

  private static final int STARS = 4;
  private static final String OLD_POSTS = "old_posts";
  private static final String BURSTS = "star_bursts";
  private static final String CHATTER = "star_chatter";
  private static final double WHOLE_SIZE_FRACTION = 0.05;
  private static final int MOST_FOLLOWERS = 1_000_000;
  private static final int MOST_POSTS = 200_000;

  /** A prime above any count of users, so that its multiples visit each user once. */
  private static final long STRIDE = 982_451_653;

  private final Scale scale;
  private final Dice dice;
  private final double size;

  Stars(Scale scale, Dice dice) {
    this.scale = scale;
    this.dice = dice;
    size = Math.min(1, scale.fraction() / WHOLE_SIZE_FRACTION);
  }

  List<SideStream> streams() {
    Pace imports =
        new Pace(firstMs(1), dice.between(2, 60_000, 90_000), scaled(200_000), 0, 5000, 4);
    return List.of(
        followers(),
        oldPosts(),
        bursts(),
        chatter(),
        fans(),
        ImportedEvents.stream(scale, dice.fork(1), imports));
  }

  /** The stars' followers, half of them at home in each data center. */
  private SideStream followers() {
    long[] ends = new long[STARS];
    long[] followers = {
      MOST_FOLLOWERS,
      dice.between(3, 500_000, 900_000),
      dice.between(4, 150_000, 300_000),
      dice.between(5, 20_000, 100_000)
    };
    for (int star = 0; star < STARS; star++) {
      ends[star] = (star == 0 ? 0 : ends[star - 1]) + scaled(followers[star] / 2);
    }
    var rules =
        new SideStream.Rules() {
          @Override
          public int actor(Kind kind, long number) {
            return (int) (2 * (number / 2 * STRIDE % (scale.users() / 2)) + number % 2);
          }

          @Override
          public int subject(Workload workload, Kind kind, long number) {
            int star = 0;
            while (number / 2 >= ends[star]) {
              star++;
            }
            return scale.users() + star;
          }
        };
    return new SideStream(
        "star_followers", Mix.spread(0, 0, 0, 0, 0, 1, 0), ends[STARS - 1], Pace.NEVER, rules);
  }

  private SideStream oldPosts() {
    var rules =
        new SideStream.Rules() {
          @Override
          public int actor(Kind kind, long number) {
            return prolificAuthor(number);
          }

          @Override
          public int subject(Workload workload, Kind kind, long number) {
            throw new IllegalArgumentException("this stream has only posts");
          }
        };
    return new SideStream(
        OLD_POSTS, Mix.spread(1, 0, 0, 0, 0, 0, 0), scaled(MOST_POSTS), Pace.NEVER, rules);
  }

  /**
   * A star sends hundreds of posts in one request. The next one deletes most and edits the rest.
   */
  private SideStream bursts() {
    int posts = burstSize(dice.between(6, 300, 500));
    int edits = posts / 10;
    Mix mix = Mix.inBlocks(posts, 0, 0, edits, posts - edits, 0, 0);
    var rules =
        new SideStream.Rules() {
          @Override
          public int actor(Kind kind, long number) {
            long turn = number / 2 / posts;
            return (int) (scale.users() + 2 * (turn % (STARS / 2)) + number % 2);
          }

          @Override
          public int subject(Workload workload, Kind kind, long number) {
            long position = mix.positionOf(kind, number / 2);
            long post = mix.rankAt(position - posts);
            return workload.sidePost(BURSTS, 2 * post + number % 2);
          }
        };
    Pace pace = new Pace(firstMs(7), dice.between(8, 10_000, 15_000), posts, 0, posts, 1);
    return new SideStream(BURSTS, mix, 0, pace, rules);
  }

  /** For seconds on end, the two greatest stars each post and delete ten times a second. */
  private SideStream chatter() {
    long keptPosts = dice.between(9, 0, 5);
    var rules =
        new SideStream.Rules() {
          @Override
          public int actor(Kind kind, long number) {
            return (int) (scale.users() + number % 2);
          }

          @Override
          public int subject(Workload workload, Kind kind, long number) {
            return workload.sidePost(CHATTER, Math.max(number % 2, number - 2 * keptPosts));
          }
        };
    Pace pace =
        new Pace(
            firstMs(10), dice.between(11, 17_000, 25_000), dice.between(12, 100, 200), 50, 1, 1);
    return new SideStream(CHATTER, Mix.spread(1, 0, 0, 0, 1, 0, 0), 0, pace, rules);
  }

  /**
   * A crowd of active users follows the prolific authors, and in the next burst most of it leaves.
   * The authors delete a few old posts in between, and half of each crowd comes back in the next.
   */
  private SideStream fans() {
    int burst = burstSize(dice.between(13, 1000, 2000));
    int deletes = Math.ceilDiv(burst, 100);
    int crowd = burst - deletes;
    Mix mix = Mix.inBlocks(0, 0, 0, 0, deletes, crowd, burst);
    var rules =
        new SideStream.Rules() {
          @Override
          public int actor(Kind kind, long number) {
            return (int) (2 * (fan(kind, number) * STRIDE % (scale.actives() / 2)) + number % 2);
          }

          @Override
          public int subject(Workload workload, Kind kind, long number) {
            if (kind != Kind.DELETE) {
              return prolificAuthor(fan(kind, number));
            }
            // Half of the deletes hit the newest posts, which the fans' first pages show.
            long roll = dice.fork(2).roll(number);
            long posts = scaled(MOST_POSTS);
            long age = Dice.below(roll, Dice.chance(roll, 50) ? posts : Math.min(posts, 500));
            return workload.sidePost(OLD_POSTS, 2 * (posts - 1 - age) + number % 2);
          }

          // The unfollows pass over the first tenth of the crowd, who stay for good.
          private long fan(Kind kind, long number) {
            long turn = number / 2 / mix.share(kind);
            long place = number / 2 % mix.share(kind);
            return turn * crowd / 2 + (kind == Kind.FOLLOW ? place : crowd / 10 + place % crowd);
          }
        };
    int batch = (int) dice.between(14, 50, 1000);
    Pace pace = new Pace(firstMs(15), dice.between(16, 15_000, 25_000), burst, 1, batch, 1);
    return new SideStream(FANS, mix, 0, pace, rules);
  }

  private int prolificAuthor(long number) {
    return (int) (scale.users() + STARS + number % 2);
  }

  private long firstMs(int choice) {
    return dice.between(choice, 0, 10_000);
  }

  private long scaled(long whole) {
    return Math.max(1, Math.round(whole * size));
  }

  /** Bursts shrink more slowly than the data, so that a small run still has real ones. */
  private int burstSize(long whole) {
    return (int) Math.max(10, whole * Math.sqrt(size));
  }
}
