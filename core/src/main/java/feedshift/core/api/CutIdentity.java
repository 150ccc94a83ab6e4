package feedshift.core.api;

/**
 * The events that a read means by its cut. The cut's number does not tell, since control gives it
 * out again after its disks are put back.
 *
 * @param era the data center's newest, or 0 if it has none. Positions name the same events only
 *     within one era
 * @param fingerprint see {@link Cut#fingerprint}
 */
public record CutIdentity(long era, long fingerprint) {}
