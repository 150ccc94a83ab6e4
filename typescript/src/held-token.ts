const LOW_BITS = 0x7fffffffn;
const MARK = /^[\w-]{12,24}$/;

/**
 * A token as an app keeps it. Many users get the same text from a gateway, so a batcher adds a mark
 * that names the actor. The mark is an empty session, so any program may send it to a gateway.
 */
export class HeldToken {
  /** It has no holder if it is not from a batcher. */
  constructor(
    readonly text: string,
    readonly holder?: string,
  ) {}

  /** A mark that is damaged stays in the text, for the gateway to judge. */
  static parse(token: string): HeldToken {
    const dot = token.lastIndexOf(".");
    const held = dot > 0 && new HeldToken(token.slice(0, dot), actorIn(token.slice(dot + 1)));
    return held && held.toString() === token ? held : new HeldToken(token);
  }

  /**
   * With a newer text in the place of an older one that it includes. Any other parts stay, joined
   * with dots, until a gateway makes one token of them.
   */
  renewed(older: string, newer: string): HeldToken {
    if (this.text === older) {
      return new HeldToken(newer, this.holder);
    }
    const replaced = partsOf(older);
    const others = partsOf(this.text).filter((part) => !replaced.includes(part));
    return new HeldToken([...new Set([...others, ...partsOf(newer)])].join("."), this.holder);
  }

  get parts(): number {
    return partsOf(this.text).length;
  }

  toString(): string {
    const { text, holder } = this;
    return holder === undefined || text === "" ? text : `${text}.${markOf(BigInt(holder))}`;
  }
}

function partsOf(text: string): string[] {
  return text.split(".").filter((part) => part !== "");
}

/** The actor takes the place of the history, whose bit 31 must be clear. */
function markOf(actor: bigint): string {
  const history = BigInt.asIntN(64, ((actor >> 31n) << 32n) | (actor & LOW_BITS));
  const bytes = [1, 2];
  let rest = (history << 1n) ^ (history >> 63n);
  for (; rest > 0x7fn; rest >>= 7n) {
    bytes.push(Number(rest & 0x7fn) | 0x80);
  }
  bytes.push(Number(rest), 0, 0);
  const checksum = crc32c(bytes);
  bytes.push(...[0, 8, 16, 24].map((shift) => (checksum >>> shift) & 0xff));
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

/** Whom that part names, if it is a mark. */
function actorIn(part: string): string | undefined {
  if (!MARK.test(part) || part.length % 4 === 1) {
    return undefined;
  }
  const varint = atob(part.replaceAll("-", "+").replaceAll("_", "/")).slice(2, -6);
  const zigzag = [...varint].reduceRight(
    (high, byte) => (high << 7n) | BigInt(byte.charCodeAt(0) & 0x7f),
    0n,
  );
  const history = BigInt.asUintN(64, (zigzag >> 1n) ^ -(zigzag & 1n));
  return `${((history >> 32n) << 31n) | (history & LOW_BITS)}`;
}

function crc32c(bytes: readonly number[]): number {
  let crc = -1;
  for (const byte of bytes) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) {
      crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
    }
  }
  return ~crc;
}
