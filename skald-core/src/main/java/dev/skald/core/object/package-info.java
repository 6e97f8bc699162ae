/** Objects' turns: clients' calls, sagas' steps and undos, events, and schedules. */
package dev.skald.core.object;
