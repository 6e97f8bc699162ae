/** The connectors of docs/kafka.md. */
@NullMarked
package dev.skald.kafka;

import org.jspecify.annotations.NullMarked;
