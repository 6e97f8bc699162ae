// Turns parsed JSON into the value that its generated type promises, or throws.

import { UnreadableAnswer } from "./errors.js";
import { Decimal, digitsOf, isRecord } from "./json.js";

/** What is left of a schema at run time. A record's is given by a function, since it may contain itself. */
export type Shape =
  | ("any" | "void" | "null" | "boolean" | "string" | "number" | "bigint" | "decimal")
  | { oneOf: unknown[] }
  | { items: Shape }
  | { values: Shape }
  | { fields: [name: string, shape: Shape, required: boolean][] }
  | (() => Shape);

const WHOLE = /^-?\d+$/;
const NOT_FINITE: unknown[] = ["NaN", "Infinity", "-Infinity"];

/** It may change `value`, which can't be read again. A null fits every shape, since Java needs no leave to give one. */
export function read(value: unknown, shape: Shape, field = "the value"): unknown {
  if (value === null && shape !== "void") return null;
  const result = typeof shape === "string" ? readSingle(value, shape) : readCompound(value, shape, field);
  if (result === undefined && shape !== "void") throw new UnreadableAnswer(`lacks ${field}, or has it in another form`);
  return result;
}

function readSingle(value: unknown, shape: Shape & string): unknown {
  if (shape === "bigint" && typeof value === "number") return BigInt(value);
  const digits = digitsOf(value);
  if (digits !== undefined) return readNumber(digits, shape);
  if (shape === "number" && NOT_FINITE.includes(value)) return Number(value);
  if (shape !== "any") return typeof value === shape ? value : undefined;
  if (Array.isArray(value)) return read(value, { items: "any" });
  return isRecord(value) ? read(value, { values: "any" }) : value;
}

function readNumber(digits: string, shape: Shape): unknown {
  const number = Number(digits);
  switch (shape) {
    case "number":
      return WHOLE.test(digits) && !Number.isSafeInteger(number) ? undefined : number;
    case "bigint":
      return WHOLE.test(digits) ? BigInt(digits) : undefined;
    case "decimal":
      return new Decimal(digits);
    case "any":
      if (WHOLE.test(digits)) return Number.isSafeInteger(number) ? number : BigInt(digits);
      return new Decimal(digits);
    default:
      return undefined;
  }
}

function readCompound(value: unknown, shape: Exclude<Shape, string>, field: string): unknown {
  if (typeof shape === "function") return read(value, shape(), field);
  if ("oneOf" in shape) return shape.oneOf.includes(value) ? value : undefined;
  if ("items" in shape) return Array.isArray(value) ? value.map((item) => read(item, shape.items, field)) : undefined;
  if (!isRecord(value)) return undefined;
  // In place, since copying a large map takes longer than parsing it.
  if ("values" in shape) {
    for (const key of Object.keys(value)) value[key] = read(value[key], shape.values, field);
    return value;
  }
  return Object.fromEntries(
    shape.fields
      .filter(([name, , required]) => required || Object.hasOwn(value, name))
      .map(([name, ofField]) => [name, read(value[name], ofField, name)]),
  );
}
