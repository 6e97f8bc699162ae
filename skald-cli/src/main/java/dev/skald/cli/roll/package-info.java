/** The commands that restart or upgrade a cluster's nodes, in waves. */
package dev.skald.cli.roll;
