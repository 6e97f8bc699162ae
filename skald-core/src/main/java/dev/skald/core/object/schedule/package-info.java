/** Objects' stored schedules, and when each is next due. */
package dev.skald.core.object.schedule;
