// What a token says of itself. Only hints: the edge is the judge.

const TEXT_OR_NUMBER = /"(?:\\.|[^"\\])*"|[-\d][-+.\deE]*/g;

/** Numbers come as texts, as a student's or a course's may have more digits than JavaScript keeps. */
interface Claims {
  iss?: string;
  sub?: string;
  exp?: string;
  lectures?: unknown;
  courses?: unknown;
  preview?: unknown;
  teacher?: unknown;
  course_title?: string;
}

export function claimsOf(token: string): Claims {
  try {
    const bytes = atob(token.split(".")[1]?.replaceAll("-", "+").replaceAll("_", "/") ?? "");
    const text = new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
    const quoted = text.replace(TEXT_OR_NUMBER, (word) => (word[0] === '"' ? word : `"${word}"`));
    return { ...(JSON.parse(quoted) as Claims) };
  } catch {
    return {};
  }
}

/** On the wall clock. */
export function expiryOf(token: string): number {
  return 1000 * Number(claimsOf(token).exp ?? Infinity);
}

/** Undefined for a token that names nobody, which no edge accepts. */
export function studentOf(token: string): string | undefined {
  const { iss, sub } = claimsOf(token);
  return sub === undefined ? undefined : JSON.stringify([iss, sub]);
}

export function permitTheSame(one: string, other: string): boolean {
  const [first, second] = [one, other]
    .map(claimsOf)
    .map(({ lectures, courses, preview }) => JSON.stringify([lectures, courses, preview]));
  return first === second;
}
