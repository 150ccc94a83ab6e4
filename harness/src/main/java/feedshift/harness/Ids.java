package feedshift.harness;

import java.math.BigInteger;

/** A one-to-one scramble of 63-bit numbers, which turns dense numbers into random ids and back. */
record Ids(long key) {
  private static final long MASK = Long.MAX_VALUE;
  private static final long FACTOR = 0x5851F42D4C957F2DL;
  private static final long INVERSE =
      BigInteger.valueOf(FACTOR).modInverse(BigInteger.TWO.pow(63)).longValue();

  long id(long number) {
    return fold(fold(fold((number ^ key) & MASK) * FACTOR & MASK) * FACTOR & MASK);
  }

  long number(long id) {
    return (fold(fold(fold(id) * INVERSE & MASK) * INVERSE & MASK) ^ key) & MASK;
  }

  /** Its own inverse. */
  private static long fold(long x) {
    return x ^ (x >>> 32);
  }
}
