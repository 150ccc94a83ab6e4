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
  | { type: "edit"; post: PostId; text: string }
  | { type: "follow" | "unfollow"; user: Id }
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
