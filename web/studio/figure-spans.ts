export const SERIES = ["watched", "rewound", "left"] as const;

/** A part of a lecture, with its figures (docs/studio.md). */
export type Span<Total = number> = Record<"from_s" | "to_s", number> &
  Record<(typeof SERIES)[number], Total>;
/** Null where too few students have watched. */
export type ToldSpan = Span<number | null>;

const secondsWatched = (span: ToldSpan): number => (span.watched ?? 0) * (span.to_s - span.from_s);

/** The parts of them between those seconds. */
export function clip(spans: ToldSpan[], from: number, to: number): ToldSpan[] {
  return spans
    .map((span) => ({
      ...span,
      from_s: Math.max(span.from_s, from),
      to_s: Math.min(span.to_s, to),
    }))
    .filter(({ from_s, to_s }) => from_s < to_s);
}

/** Joins neighbours, so that there are at most so many. */
export function gather(spans: ToldSpan[], most: number): Span[] {
  const each = Math.ceil(spans.length / most);
  const joined: Span[] = [];
  for (let at = 0; at < spans.length; at += each) {
    const parts = spans.slice(at, at + each);
    const sum = (value: (span: ToldSpan) => number): number =>
      parts.reduce((total, span) => total + value(span), 0);
    const [{ from_s }, { to_s }] = [parts[0]!, parts.at(-1)!];
    const told = sum((span) => (span.watched === null ? 0 : span.to_s - span.from_s));
    joined.push({
      from_s,
      to_s,
      watched: sum(secondsWatched) / (told || 1),
      rewound: sum((span) => span.rewound ?? 0),
      left: sum((span) => span.left ?? 0),
    });
  }
  return joined;
}
