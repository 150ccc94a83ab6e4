package feedshift.engine;

/** A builder that takes its tables in any order, and knows what they will take in its store. */
public interface MeasuredRunBuilder extends RunBuilder {
  /** What the cells so far add to a store that has none of their keys. */
  long storedBytes();
}
