/** A box office that sells numbered seats, paid by card with 3-D Secure. */
package dev.skald.tickets;
