/** An integer from 0 to 2^63-1. A number cannot hold those above 2^53, so answers have strings. */
export type Id = string | bigint | number;

export interface PostId {
  author: Id;
  id: Id;
}

/** One action of a user. Its actor and id are its identity, so sending it again changes nothing. */
export type Event = { id: Id; actor: Id; time: Date | number | string } & (
  | { type: "review"; restaurant: Id; rating: number; text: string }
  | { type: "photo"; restaurant: Id; url: string; text?: string }
  | { type: "checkin"; restaurant: Id; text?: string }
  | { type: "like" | "unlike" | "delete"; post: PostId }
  | { type: "edit" | "comment"; post: PostId; text: string }
  | { type: "hide" | "unhide"; post: PostId; by?: Id }
  | { type: "follow" | "unfollow" | "mute" | "unmute" | "block" | "unblock"; user: Id }
  | { type: "close" }
);

export interface Receipt {
  saved: number;
  duplicates: number;
  /** The positions of the events whose identity was saved before with other content. */
  conflicts: number[];
}

export interface Reactions {
  likes: number;
  unlikes: number;
  /** In a batch of counters, how many users like it now, if the session includes likes. */
  likers?: number;
}

export interface PostCounts {
  reviews: number;
  photos: number;
  checkins: number;
}

export interface UserCounts extends PostCounts, Reactions {
  edits: number;
  deletes: number;
  follows: number;
  unfollows: number;
  followed: number;
  unfollowed: number;
}

/** Counts of events, which never fall. A post's key is `author:id`. */
export interface Counters {
  users: Record<string, UserCounts>;
  restaurants: Record<string, PostCounts>;
  posts: Record<string, Reactions>;
}

/** A post as a feed shows it. It can stand wherever a {@link PostId} is wanted. */
export interface Entry {
  id: string;
  author: string;
  /** In Unix milliseconds. */
  time: number;
  type: "review" | "photo" | "checkin";
  restaurant: string;
  rating?: number;
  url?: string;
  text?: string;
  counters: { post: Reactions; author: PostCounts; restaurant: PostCounts };
  /** How many users like it now, if the session includes likes. */
  likers?: number;
  /** Whether the viewer is one of them. */
  liked?: boolean;
  /** How many comments it has, if the session includes comments. */
  comments?: number;
}

/** A comment with its current text. It can stand wherever a {@link PostId} is wanted. */
export interface Comment
  extends Pick<Entry, "id" | "author" | "time" | "likers" | "liked" | "comments"> {
  text: string;
  /** What it is about. That post's own list leaves this out. */
  post?: { author: string; id: string };
}

export interface CommentPage {
  items: Comment[];
  next: string | null;
}

/** A user in a list, with the time of their like or follow. */
export interface UserItem {
  user: string;
  time: number;
}

export interface UserPage {
  items: UserItem[];
  next: string | null;
}

/** Undeleted posts and present follows. Unlike counters, they can fall. */
export interface Totals {
  users: Record<string, PostCounts & { followers: number; following: number }>;
  restaurants: Record<string, PostCounts & { stars: number }>;
}

export interface Page {
  entries: Entry[];
  /** What a later refresh starts from. Of empty pages, only a feed's plain first page has one. */
  top?: string;
  /** The following page's cursor, or null on the last page. */
  next: string | null;
}

/** A restaurant's undeleted reviews, and the sum of their ratings. */
export interface Rating {
  reviews: number;
  stars: number;
}

/** Up to 500 subjects of counters in all. */
export interface Subjects {
  users?: readonly Id[];
  restaurants?: readonly Id[];
  posts?: readonly PostId[];
}

export interface WatchedCounters extends Counters {
  /** For how many seconds the data center has lacked the other's events, if it does. */
  behind?: number;
}

/** An event as the stream gives it. It has the fields of its type. */
export interface SavedEvent {
  id: string;
  actor: string;
  time: number;
  type: Event["type"];
  restaurant?: string;
  rating?: number;
  post?: { author: string; id: string };
  user?: string;
  url?: string;
  text?: string;
  /** A hash that stands in place of the text and the URL, once those are erased. */
  erased?: string;
  /** Who ordered a hide or an unhide, if it says so. */
  by?: string;
}

export interface StreamOptions {
  types?: readonly Event["type"][];
  /** One share of the actors, counted from 0, so that several readers can share the work. */
  part?: readonly [part: number, parts: number];
  /** The most events in a page: 1,000 by default, and up to 10,000. */
  limit?: number;
  /** How long to wait for a first event: 0 by default, and up to 30. */
  waitSeconds?: number;
}

export interface StreamPage {
  events: SavedEvent[];
  position: string;
  /** Whether further events may be there already. */
  more: boolean;
}
