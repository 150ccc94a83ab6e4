package feedshift.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a nullable field at a record's end that takes no byte while it and all later fields are
 * null. So a feature that is off leaves messages and files as they were. A stored record needs
 * {@link Codec#paddedWithZeros} to read it back.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface LeftOutIfNull {}
