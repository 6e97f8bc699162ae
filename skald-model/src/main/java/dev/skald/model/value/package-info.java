/** Stores applications' values: a closed set of types, as JSON behind a header. */
package dev.skald.model.value;
