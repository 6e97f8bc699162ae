/** Clients that drive one part of the application each, and check what they are told. */
package dev.skald.simulation.load;
