export const SERIES = ["watched", "rewound", "left"] as const;

/** A part of a lecture, with its figures (docs/studio.md). */
export type Span = Record<"from_s" | "to_s" | (typeof SERIES)[number], number>;

/** Joins neighbours, so that there are at most so many. */
export function gather(spans: Span[], most: number): Span[] {
  const each = Math.ceil(spans.length / most);
  const joined: Span[] = [];
  for (let at = 0; at < spans.length; at += each) {
    const parts = spans.slice(at, at + each);
    const sum = (value: (span: Span) => number): number =>
      parts.reduce((total, span) => total + value(span), 0);
    const [{ from_s }, { to_s }] = [parts[0]!, parts.at(-1)!];
    joined.push({
      from_s,
      to_s,
      watched: sum((span) => span.watched * (span.to_s - span.from_s)) / (to_s - from_s),
      rewound: sum((span) => span.rewound),
      left: sum((span) => span.left),
    });
  }
  return joined;
}
