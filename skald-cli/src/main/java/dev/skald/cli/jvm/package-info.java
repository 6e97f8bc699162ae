/** The class path and the command line of a node's JVM. */
package dev.skald.cli.jvm;
