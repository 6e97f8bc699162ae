/** The continuous archive: shards' batches on their way to a bucket, and back from it to a cut. */
package dev.skald.core.archive;
