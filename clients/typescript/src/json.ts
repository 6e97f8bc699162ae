// JSON whose numbers stay exact. A number that a double might change passes through the built-in parser and writer as
// a string that begins with half a surrogate pair. Skald neither sends nor accepts such a string.

const MARK = "\ud800";
const ESCAPED_MARK = String.raw`\ud800`;
const NUMBER = /^-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?$/;
const MAY_BE_INEXACT = /(?:^|[:,[\s])-?(?:\d{16}|\d+[.eE])/;
const STRING_OR_INEXACT = /"[^"\\]*(?:\\.[^"\\]*)*"|-?(?:\d{16}|\d+[.eE])[\d.eE+-]*/g;
const MARKED = /"\\ud800([\d.eE+-]+)"/g;

/** A `BigDecimal`, as its digits. Pass `text` to a decimal library to compute with it. */
export class Decimal {
  constructor(readonly text: string) {
    if (!NUMBER.test(text)) throw new RangeError(`${JSON.stringify(text)} is not a number`);
  }

  toString(): string {
    return this.text;
  }

  /** Makes `+` add, where it would join two texts. It throws if a number would lose digits. */
  valueOf(): number {
    if (!fitsNumber(this)) throw new RangeError(`${this.text} has more digits than a number holds`);
    return Number(this.text);
  }
}

const significant = (digits: string) => digits.replace(/e.*|\D/gi, "").replace(/^0+|(?<!0)0+$/g, "");

function fitsNumber({ text }: Decimal): boolean {
  return Number.isFinite(Number(text)) && significant(String(Number(text))) === significant(text);
}

/** A copy with a number in place of each `Decimal` that loses no digits by it. */
export function withNumbers(value: Json): Json {
  if (value instanceof Decimal) return fitsNumber(value) ? Number(value.text) : value;
  if (Array.isArray(value)) return value.map(withNumbers);
  if (!isRecord(value)) return value;
  return Object.fromEntries(Object.entries(value).map(([field, item]) => [field, withNumbers(item)]));
}

/** A value whose type is not described. A whole number beyond 2^53 is a `bigint`, and a fraction is a `Decimal`. */
export type Json = null | boolean | number | bigint | Decimal | string | Json[] | { [field: string]: Json };

export function isRecord(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

/** Its numbers must be read with {@link digitsOf}. */
export function parse(text: string): unknown {
  const mark = (token: string) => (token.startsWith('"') ? token : `"${ESCAPED_MARK}${token}"`);
  return JSON.parse(MAY_BE_INEXACT.test(text) ? text.replace(STRING_OR_INEXACT, mark) : text);
}

/** A parsed number as it was written, or undefined for any other value. */
export function digitsOf(value: unknown): string | undefined {
  if (typeof value === "number") return String(value);
  return typeof value === "string" && value.startsWith(MARK) && !value.isWellFormed() ? value.slice(1) : undefined;
}

export function stringify(value: unknown): string {
  const text = JSON.stringify(value ?? null, exact);
  return text.includes(ESCAPED_MARK) ? text.replace(MARKED, "$1") : text;
}

function exact(field: string, value: unknown): unknown {
  if (!field.isWellFormed() || (typeof value === "string" && !value.isWellFormed())) {
    throw new RangeError(`The field ${JSON.stringify(field)} must be valid Unicode`);
  }
  if (typeof value === "bigint" && Number.isSafeInteger(Number(value))) return Number(value); // Quicker than a mark.
  if (typeof value === "bigint" || value instanceof Decimal) return MARK + value.toString();
  if (value instanceof Map || value instanceof Set) {
    throw new TypeError(`The field ${JSON.stringify(field)} must be a plain object or an array`);
  }
  if (typeof value !== "number") return value;
  if (!Number.isFinite(value)) throw new RangeError(`The field ${JSON.stringify(field)} must be a finite number`);
  if (Object.is(value, -0)) return `${MARK}-0`; // With no fraction, so that an int takes it too.
  // Such a number may have been rounded already. With an exponent, a node takes it as a double but not as a long.
  return Math.abs(value) > Number.MAX_SAFE_INTEGER ? MARK + value.toExponential() : value;
}
