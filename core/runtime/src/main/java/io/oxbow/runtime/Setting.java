package io.oxbow.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares the key by which a node file sets a component of a settings record. The key is part of
 * the public interface, and the component's name is not.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Setting {
  /** The complete key, such as {@code log.retention_bytes}. */
  String value();
}
