/**
 * Everything an application imports. An object is a record of state with its messages nested in it;
 * a {@link dev.skald.api.Saga} is a plan of steps; an {@link dev.skald.api.App} lists them.
 */
package dev.skald.api;
