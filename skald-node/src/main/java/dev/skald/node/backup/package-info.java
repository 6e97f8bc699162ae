/**
 * Keeps backups in a folder or a bucket, and has nodes upload their own files to a bucket.
 *
 * <p>A bucket has these objects. Each is encrypted, with its path after the prefix as associated
 * data, or {@code backups/} for a list.
 *
 * <ul>
 *   <li>{@code cluster}: the cluster's id, whose decryption shows whether the key is right.
 *   <li>{@code files/HASH-CUT}: a file that backups share, and the cut that uploaded it.
 *   <li>{@code backups/NAME.json}: one backup's settings and list of files, written last.
 *   <li>{@code archive/CUT-CUT-ID}: one node's commits, from between the second time and the first.
 *   <li>{@code pending/NAME}: while it exists, that list is not a backup.
 *   <li>{@code whole/NAME}: overrules {@code pending/NAME}, which a late upload could bring back.
 * </ul>
 */
package dev.skald.node.backup;
