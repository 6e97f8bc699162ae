/** Making a cluster's folder, and running its nodes on this machine. */
package dev.skald.cli.local;
