/** The commands that take backups and restore them. */
package dev.skald.cli.backup;
