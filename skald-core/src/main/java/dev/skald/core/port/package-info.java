/** What the core needs from its surroundings. A real node and the simulation each provide it. */
package dev.skald.core.port;
