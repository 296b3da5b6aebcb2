/** What the keys and the buttons can do. */
export interface Commands {
  togglePlay(): void;
  /** The repeats of a `held` key only move along the bar. */
  skip(seconds: number, held?: boolean): void;
  stepFrame(direction: 1 | -1): void;
  seekToShare(share: number): void;
  stepSpeed(direction: 1 | -1): void;
  stepVolume(direction: 1 | -1): void;
  toggleMute(): void;
  toggleCaptions(): void;
  toggleFullscreen(): void;
  toggleFloating(): void;
  toggleContents(): void;
}

const BINDINGS: Record<string, (commands: Commands, held: boolean) => void> = {
  " ": (commands) => commands.togglePlay(),
  k: (commands) => commands.togglePlay(),
  j: (commands, held) => commands.skip(-10, held),
  l: (commands, held) => commands.skip(10, held),
  arrowleft: (commands, held) => commands.skip(-5, held),
  arrowright: (commands, held) => commands.skip(5, held),
  pagedown: (commands, held) => commands.skip(-60, held),
  pageup: (commands, held) => commands.skip(60, held),
  ",": (commands) => commands.stepFrame(-1),
  ".": (commands) => commands.stepFrame(1),
  home: (commands) => commands.seekToShare(0),
  end: (commands) => commands.seekToShare(1),
  "<": (commands) => commands.stepSpeed(-1),
  ">": (commands) => commands.stepSpeed(1),
  arrowdown: (commands) => commands.stepVolume(-1),
  arrowup: (commands) => commands.stepVolume(1),
  m: (commands) => commands.toggleMute(),
  c: (commands) => commands.toggleCaptions(),
  f: (commands) => commands.toggleFullscreen(),
  p: (commands) => commands.toggleFloating(),
  t: (commands) => commands.toggleContents(),
};

/** A focused control keeps the keys that operate it. */
function belongsToControl(target: Element | null, key: string): boolean {
  if (!target) return false;
  if (target.matches("[type=search]")) return true;
  if (target.matches("button")) return key === " ";
  return target.matches("select, #volume") && (key === " " || key.length > 1);
}

export function handleKey(event: KeyboardEvent, focused: Element | null, commands: Commands): void {
  if (event.ctrlKey || event.metaKey || event.altKey || belongsToControl(focused, event.key))
    return;
  const binding = BINDINGS[event.key.toLowerCase()];
  if (binding) binding(commands, event.repeat);
  else if (/^\d$/.test(event.key)) commands.seekToShare(Number(event.key) / 10);
  else return;
  event.preventDefault();
}
