/** Keeps backups in a folder or a bucket, and has nodes upload their own files to a bucket. */
package dev.skald.node.backup;
