package feedshift.host;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
  /** From the jar's manifest, which classes in a build folder lack. */
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
