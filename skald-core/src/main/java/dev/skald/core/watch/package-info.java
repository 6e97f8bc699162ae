/** Holds the requests of clients that wait for one object or saga to change. */
package dev.skald.core.watch;
