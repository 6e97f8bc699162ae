/** A small application that uses all of the API, and keeps evidence of how it was treated. */
package dev.skald.simulation.lab;
